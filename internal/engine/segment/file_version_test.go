package segment

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

func TestDamagedHeaderByteIsCorruption(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, WriteFile(&file, nil))
	path := filepath.Join(t.TempDir(), "damaged.seg")
	for offset := range fileHeaderSize {
		for mask := range byte(0xff) {
			damaged := bytes.Clone(file.Bytes())
			damaged[offset] ^= mask + 1
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			_, _, err := OpenFile(blockcache.New(), path)
			_, isCorrupt := errors.AsType[*CorruptionError](err)
			require.True(t, isCorrupt, "header=%x, error=%v", damaged[:fileHeaderSize], err)
			require.NoError(t, os.Remove(path))
		}
	}
}
