package changelog

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheChecksumJudgesASnapshotFile(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, encodeSnapshot(&encoded, testSnapshot{1, 2}.WriteTo))
	filesystem := vfs.NewMem()
	files := &snapshotFiles{config: &Config{FS: filesystem, SnapshotFS: filesystem, Directory: "/"}, writeCount: new(atomic.Uint64)}
	for offset := range encoded.Len() {
		damaged := bytes.NewBuffer(bytes.Clone(encoded.Bytes()))
		damaged.Bytes()[offset] ^= 0x70
		err := files.writeSnapshotFile(1, func(file io.Writer) error {
			_, err := damaged.WriteTo(file)
			return err
		}, nil, func(io.Reader) error { return nil })
		if offset < len(snapshotHeader) {
			require.NoError(t, err, "offset=%d", offset)
		} else {
			require.ErrorIs(t, err, ErrCorrupt, "offset=%d", offset)
		}
	}
}
