package segment

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlippedHeaderBitIsCorruption(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, WriteFile(&file, nil))
	path := filepath.Join(t.TempDir(), "damaged.seg")
	for bit := range 8 * fileHeaderSize {
		damaged := bytes.Clone(file.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, _, err := OpenFile(path)
		_, isCorrupt := errors.AsType[*CorruptionError](err)
		require.True(t, isCorrupt, "bit=%d, error=%v", bit, err)
	}
}
