package statefile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const testMagic Magic = "GSID"

var testIdentity = &pb.NodeIdentity{NodeId: 0x0102030405, Joined: true}

func TestVersion1LayoutIsStable(t *testing.T) {
	content, err := Encode(testMagic, testIdentity)
	if actual, expected := hex.EncodeToString(content), "4753494401000000090504030201000000100181c015af"; err != nil || actual != expected {
		t.Fatalf("content is %s (error %v), expected %s", actual, err, expected)
	}
}

func TestDecodeDetectsEveryBitFlipAndTruncation(t *testing.T) {
	content, err := Encode(testMagic, testIdentity)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(content) {
		flipped := bytes.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, content[:bit/8]} {
			if err := Decode(bytes.NewReader(damaged), testMagic, &pb.NodeIdentity{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("content %x: error is %v, expected ErrCorrupt", damaged, err)
			}
		}
	}
}

func TestWriteSurvivesLossOfUnsyncedData(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	actual := &pb.NodeIdentity{}
	if err := Read(filesystem, "/identity", testMagic, actual); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error is %v, expected fs.ErrNotExist", err)
	}
	for _, identity := range []*pb.NodeIdentity{{NodeId: 1}, testIdentity} {
		if err := Write(filesystem, "/identity", testMagic, identity); err != nil {
			t.Fatal(err)
		}
	}
	if err := Read(filesystem.CrashClone(vfs.CrashCloneCfg{}), "/identity", testMagic, actual); err != nil || !actual.EqualVT(testIdentity) {
		t.Fatalf("identity is %v (error %v), expected %v", actual, err, testIdentity)
	}
}

func TestCreatedAncestorsSurviveCrash(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	if err := CreateDirectory(filesystem, "/a/b/c"); err != nil {
		t.Fatal(err)
	}
	if _, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/c"); err != nil {
		t.Fatal(err)
	}
}
