package kv

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type fixedUsageFS struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 1 << 30}, nil
}

func TestScrubRewritesTableThatSnapshotHasFilledWithDeletedKeys(t *testing.T) {
	checkTableScrub(t, 1<<30)
}

func TestScrubRewritesTablesThatExceedTheFreeSpace(t *testing.T) { checkTableScrub(t, 600<<10) }

// Small tables give a megabyte as many levels as a store of gigabytes has.
func checkTableScrub(t *testing.T, availableBytes uint64) {
	d := &DB{config: Config{Logger: slog.New(slog.DiscardHandler)}, failure: newFailure(func(err error) { t.Error(err) })}
	options := d.buildOptions()
	options.FS, options.TargetFileSizes[0], options.LBaseMaxBytes, options.DisableAutomaticCompactions = vfs.NewMem(), 8<<10, 32<<10, true
	d.config.FS = fixedUsageFS{options.FS, availableBytes}
	var hasExceededSpace atomic.Bool
	options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
		var outputBytes uint64
		for _, table := range info.Output.Tables {
			outputBytes += table.Size
		}
		hasExceededSpace.CompareAndSwap(false, outputBytes > availableBytes)
	}
	var err error
	d.database, err = pebble.Open("store", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, d.database.Close()) }()
	countStoredEntries := func() (entryCount uint64) {
		levels, err := d.database.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		for _, table := range slices.Concat(levels...) {
			entryCount += table.Properties.NumEntries + table.Properties.NumRangeKeyDels
		}
		return entryCount
	}

	const keyCount = 250
	value, random := make([]byte, 4<<10), rand.NewChaCha8([32]byte{})
	for index := range byte(keyCount) {
		_, _ = random.Read(value) // It cannot fail.
		require.NoError(t, d.Set([]byte{'d', index}, value, pebble.NoSync))
	}
	snapshot := d.NewSnapshot()
	require.NoError(t, errors.Join(d.Delete([]byte{'d', keyCount / 2}, pebble.NoSync),
		d.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false), snapshot.Close()))
	require.EqualValues(t, keyCount+1, countStoredEntries())
	hasExceededSpace.Store(false)
	require.NoError(t, d.CompactTables(t.Context()))
	require.False(t, hasExceededSpace.Load())
	require.EqualValues(t, keyCount-1, countStoredEntries())
}
