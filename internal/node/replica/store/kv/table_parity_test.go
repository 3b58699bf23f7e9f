package kv

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

func TestParityRepairsAdjacentPagesOrChangesNothing(t *testing.T) {
	source, directory := rand.NewChaCha8([32]byte{1}), t.TempDir()
	random, path := rand.New(source), filepath.Join(directory, "000001.sst")
	tables := filesystem{FS: vfs.Default, logger: logger{slog.New(slog.DiscardHandler)}, removals: &removal.Retrier{}, pauseAfterWork: func(time.Duration) {}}
	tables.parities = newTableParities(vfs.Default, tables.logger.logger)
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

func writeTable(t *testing.T, base vfs.FS, path string, content []byte) filesystem {
	discarding := slog.New(slog.DiscardHandler)
	tables := filesystem{FS: base, logger: logger{discarding}, parities: newTableParities(base, discarding), pauseAfterWork: func(time.Duration) {}}
	file, err := tables.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.SyncData(), file.Close(), statefile.SyncDirectory(tables, "/")))
	return tables
}

func TestParityIsDurableWithItsTable(t *testing.T) {
	base := vfs.NewCrashableMem()
	writeTable(t, base, "/000001.sst", []byte("table"))
	require.ErrorIs(t, repairTable(base.CrashClone(vfs.CrashCloneCfg{}), "/000001.sst"), errTableIntact)
}

func TestReadRewritesUnreadablePage(t *testing.T) {
	const path, badOffset = "/000001.sst", 5 * parityPageBytes
	original := make([]byte, 3*parityBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original) // It cannot fail.
	isRewritten := false
	tables := writeTable(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRewritten = isRewritten || operation.Kind == errorfs.OpFileWriteAt && operation.Offset == badOffset
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset == badOffset && !isRewritten {
			return syscall.EIO
		}
		return nil
	})), path, original)
	file, err := tables.Open(path)
	require.NoError(t, err)
	page := make([]byte, parityPageBytes)
	_, err = file.ReadAt(page, badOffset)
	require.NoError(t, errors.Join(err, file.Close()))
	require.Equal(t, original[badOffset:][:parityPageBytes], page)
}
