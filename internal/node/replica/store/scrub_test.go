package store

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Small tables give a megabyte as many levels as a store of gigabytes has.
func TestScrubRewritesTableThatSnapshotHasFilledWithDeletedKeys(t *testing.T) {
	s := &Store{failure: newFailure(func(err error) { t.Error(err) })}
	options := buildOptions(Config{Logger: slog.New(slog.DiscardHandler)}, nil, s.failure)
	options.FS, options.TargetFileSizes[0], options.LBaseMaxBytes, options.DisableAutomaticCompactions = vfs.NewMem(), 8<<10, 32<<10, true
	var err error
	s.db, err = pebble.Open("store", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.db.Close()) }()
	countStoredEntries := func() (entryCount uint64) {
		levels, err := s.db.SSTables(pebble.WithProperties())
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
		require.NoError(t, s.db.Set([]byte{tableDocuments, index}, value, pebble.NoSync))
	}
	snapshot := s.db.NewSnapshot()
	require.NoError(t, errors.Join(s.db.Delete([]byte{tableDocuments, keyCount / 2}, pebble.NoSync),
		s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), snapshot.Close()))
	require.EqualValues(t, keyCount+1, countStoredEntries())
	require.NoError(t, s.compactTables(t.Context()))
	require.EqualValues(t, keyCount-1, countStoredEntries())
}
