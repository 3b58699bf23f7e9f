package kv

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/removal"
)

func TestParityRepairsAdjacentPagesOrChangesNothing(t *testing.T) {
	source, directory := rand.NewChaCha8([32]byte{1}), t.TempDir()
	random, path := rand.New(source), filepath.Join(directory, "000001.sst")
	tables := filesystem{FS: vfs.Default, logger: logger{slog.New(slog.DiscardHandler)}, removals: &removal.Retrier{}, pauseAfterWork: func(time.Duration) {}}
	for _, size := range []int{1, 100, parityPageBytes, parityBytes - 1, parityBytes, parityBytes + 1, 3 * parityBytes, 100_000, 300_001} {
		original := make([]byte, size)
		_, _ = source.Read(original) // It cannot fail.
		file, err := tables.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for part := range slices.Chunk(original, 1+random.IntN(10_000)) {
			_, err := file.Write(part)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		require.ErrorContains(t, repairTable(vfs.Default, path), "every page matches")
		repairContent := func(content []byte) ([]byte, error) {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			repairErr := repairTable(vfs.Default, path)
			repaired, err := os.ReadFile(path)
			require.NoError(t, err)
			return repaired, repairErr
		}

		for _, offset := range []int{0, random.IntN(size), size - 1} {
			damaged := slices.Clone(original)
			for i := range min(size-offset, 1+random.IntN(parityBytes-parityPageBytes)) {
				damaged[offset+i]++
			}
			repaired, err := repairContent(damaged)
			require.NoError(t, err, "size=%d offset=%d", size, offset)
			require.Equal(t, original, repaired)
		}
		if damaged := slices.Clone(original); size > parityBytes {
			damaged[0]++
			damaged[parityBytes]++
			repaired, err := repairContent(damaged)
			require.ErrorContains(t, err, "2 pages are damaged")
			require.Equal(t, damaged, repaired)
		}
		require.NoError(t, tables.Remove(path))
		names, err := tables.List(directory)
		require.NoError(t, err)
		require.Empty(t, names)
	}
}
