package generation

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (f *fixture) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.index.files.directory, "*"))
	require.NoError(f, err)
	return paths
}

func (f *fixture) hasFileWith(content string) bool {
	return slices.ContainsFunc(f.listFiles(), func(path string) bool {
		data, err := os.ReadFile(path)
		// A file that was renamed or deleted after the listing makes the result unknown.
		return err != nil || bytes.Contains(data, []byte(content))
	})
}

func overwriteByte(path string, offset int, value byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{value}, int64(offset))
	return errors.Join(err, file.Close())
}

// raiseSegmentVersion gives the first segment of a file a later version under a valid checksum.
func raiseSegmentVersion(path string) error {
	const fileHeaderBytes, versionOffset = 8, 4
	data, readErr := os.ReadFile(path)
	content, err := blockcache.VerifyContent(data)
	if err != nil {
		return errors.Join(readErr, err)
	}
	content[fileHeaderBytes+versionOffset] = 99
	var changed bytes.Buffer
	writer := blockcache.NewWriter(&changed)
	_, err = writer.Write(content)
	return errors.Join(err, writer.Finish(), os.WriteFile(path, changed.Bytes(), 0o600))
}

func TestFailureOtherThanDamageStopsOpenAndDeletesNothing(t *testing.T) {
	for expected, prepareFile := range map[error]func(path string) error{
		segment.ErrNewerVersion: raiseSegmentVersion,
		syscall.ELOOP:           func(path string) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) },
	} {
		f := newFixture(t)
		f.buildSmallGeneration()
		f.index.Close()
		require.NoError(t, prepareFile(f.listFiles()[0]))
		require.NoError(t, os.WriteFile(filepath.Join(f.index.files.directory, "00000000000000ff.seg.tmp"), nil, 0o600))
		paths := f.listFiles()
		_, err := f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), newSettings(false))
		if !errors.Is(err, expected) || !slices.Equal(f.listFiles(), paths) {
			t.Errorf("error = %v with files %v, expected %v with files %v", err, f.listFiles(), expected, paths)
		}
	}
}

func TestDamageAfterFirstUseIsRepairedWithoutAQuery(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string, data []byte) error{
		"flipped bit": func(path string, data []byte) error { return overwriteByte(path, len(data)/2, data[len(data)/2]^1) },
		// A read past the end of the file is handled like one that fails with EIO.
		"unreadable pages": func(path string, _ []byte) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.buildSmallGeneration()
			path := f.listFiles()[0]
			data, err := os.ReadFile(path)
			require.NoError(t, errors.Join(err, damageFile(path, data)))
			f.waitUntil("the damaged file is deleted", func() bool { return !slices.Contains(f.listFiles(), path) })
			f.requireIndexEqualsStore()
			for live := range f.pinFreshView().Index.GetSegments() {
				require.NoError(t, live.Verify())
			}
		})
	}
}

func TestTextOfAnErasedOrMovedOrganizationLeavesAllFiles(t *testing.T) {
	t.Parallel()
	const secret = "zqxjkvbw"
	removedOrg := "other"
	for keyspace.HashName(removedOrg) < keyspace.HashName(org) {
		removedOrg += "x"
	}
	erasure := &pb.Operation{Org: removedOrg, Version: 1, Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG}
	erasure.Range = keyspace.GetOrgRange(removedOrg).Encode()
	for name, removeOrg := range map[string]func(*fixture){
		"idle": func(f *fixture) { f.applyOperation(erasure) },
		"paused": func(f *fixture) {
			f.index.SetSettings(newSettings(true))
			f.applyOperation(erasure)
		},
		"restarted and paused": func(f *fixture) {
			f.index.Close()
			f.writer.ApplyOperation(erasure)
			f.reopenGeneration(true)
		},
		"moved by a split": func(f *fixture) {
			clock := keyspace.Timestamp(f.writer.State.Clock + 1)
			f.index.NotifySplit(f.catalog.RemoveSuffix(keyspace.GetHomeKey(removedOrg), clock), clock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.applyOperation(storetest.NewPut(removedOrg, secret, 1, secret, nil))
			f.buildSmallGeneration()
			if !f.hasFileWith(secret) {
				t.Fatal("no file has the text before its removal")
			}
			removeOrg(f)
			f.waitUntil("no file has the text", func() bool { return !f.hasFileWith(secret) })
			if status := f.index.GetStatus(); status.DocumentsDone != 200 || status.DocumentsTotal != 200 {
				t.Fatalf("status = %v, expected 200 of 200 documents", status)
			}
			f.reopenGeneration(true)
			if status := f.index.GetStatus(); status.DocumentsDone != 200 {
				t.Fatalf("status = %v, expected 200 documents in the files", status)
			}
		})
	}
}
