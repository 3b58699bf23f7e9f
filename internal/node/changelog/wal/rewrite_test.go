package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRewriteEditsIntactRecordsAndKeepsDamagedOnes(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		filesystem, path := vfs.NewMem(), getTestSegmentPath(1)
		log, err := tryOpenLog(filesystem, 1<<20)
		require.NoError(t, err)
		for _, payload := range []string{"first", "secret", "kept", "secret, interrupted"} {
			log.appendPayload(payload)
		}
		require.NoError(t, log.Close())
		data, _, _ := bytes.Cut(readFile(t, filesystem, path), []byte("interrupted"))
		if isDamaged {
			data = bytes.Replace(data, []byte("first"), []byte("f1rst"), 1)
		}
		writeFile(t, filesystem, path, data)

		require.NoError(t, RewriteRecords(filesystem, testDirectory, func(payload []byte) {
			copy(payload, bytes.ReplaceAll(payload, []byte("secret"), []byte("------")))
		}))
		rewritten := string(readFile(t, filesystem, path))
		require.NotContains(t, rewritten, "secret")
		if isDamaged {
			require.Contains(t, rewritten, "f1rst")
			_, err := tryOpenLog(filesystem, 1<<20)
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Equal(t, "first ------ kept", string(bytes.Join(openLog(t, filesystem, 1<<20).payloads, []byte(" "))))
		}
	}
}
