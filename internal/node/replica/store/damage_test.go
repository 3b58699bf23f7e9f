package store_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const (
	damageFlushCount  = 3
	documentsPerFlush = 20
	syncedCount       = damageFlushCount * documentsPerFlush
)

func openOnDisk(directory string, onCorruption func(error)) (*store.Store, error) {
	return store.Open(store.Config{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler), OnFatalError: onCorruption})
}

// createFlushedStore returns the directory of a closed store in which each entry adds one document.
func createFlushedStore(t *testing.T) string {
	t.Chdir(t.TempDir())
	t.Run("write", func(t *testing.T) {
		writer := storetest.OpenWriter(t, vfs.Default)
		text, random := make([]byte, 200), rand.NewChaCha8([32]byte{})
		for index := range syncedCount {
			_, _ = random.Read(text) // It cannot fail.
			writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint(index), 1, base64.StdEncoding.EncodeToString(text), nil))
			if (index+1)%documentsPerFlush == 0 {
				require.NoError(t, writer.Sync())
			}
		}
	})
	return "store"
}

// readWholeStore requires every entry, since all were synced. The change log cannot replay a store
// that has gone back before a split or a destruction.
func readWholeStore(directory string) (err error) {
	var reported atomic.Pointer[error]
	opened, err := openOnDisk(directory, func(err error) { reported.Store(&err) })
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, opened.Close()); reported.Load() != nil {
			err = errors.Join(err, *reported.Load())
		}
	}()
	state, _, err := opened.GetPartition(storetest.Partition)
	if err != nil {
		return err
	}
	var count uint64
	err = opened.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
		count++
		_, err := opened.BuildPut(document)
		return err
	})
	if err == nil && (count != syncedCount || state.GetAppliedIndex() != syncedCount) {
		err = fmt.Errorf("%d documents at applied index %d, expected %d", count, state.GetAppliedIndex(), syncedCount)
	}
	return err
}

// A node rejoins by itself only after an error that IsCorruption accepts. Any other error stops it,
// or fails the same requests for good.
func TestDamagedFileIsHarmlessOrReportedAsCorruption(t *testing.T) {
	original := createFlushedStore(t)
	paths, err := filepath.Glob(filepath.Join(original, "*"))
	require.NoError(t, err)
	nestedPaths, err := filepath.Glob(filepath.Join(original, "*", "*"))
	require.NoError(t, err)
	for _, path := range append(paths, nestedPaths...) {
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			continue
		}
		variants := map[string][]byte{"removed": nil}
		for _, offset := range []int{0, len(content) / 3, len(content) / 2, len(content) * 9 / 10, len(content) * 99 / 100, len(content) - 1} {
			flipped, zeroed := slices.Clone(content), slices.Clone(content)
			flipped[offset] ^= 4
			clear(zeroed[offset:])
			variants[fmt.Sprint("flipped at ", offset)], variants[fmt.Sprint("zeroed from ", offset)] = flipped, zeroed
			variants[fmt.Sprint("truncated to ", offset)] = content[:offset]
		}
		for description, damaged := range variants {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			damagedPath := filepath.Join(directory, strings.TrimPrefix(path, original))
			require.NoError(t, os.Remove(damagedPath))
			if damaged != nil {
				require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
			}
			if err := readWholeStore(directory); err != nil && !store.IsCorruption(err) {
				t.Errorf("%s %s: %v", path, description, err)
			}
		}
	}
}

// damageNewestTable returns the path of the table's parity.
func damageNewestTable(t *testing.T, directory string) (parityPath string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	file, err := os.OpenFile(slices.Max(paths), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 10)
	require.NoError(t, errors.Join(err, file.Close()))
	return slices.Max(paths) + ".parity"
}

// openCompactedStore returns an idle store with one table, and its directory.
func openCompactedStore(t *testing.T, onCorruption func(error)) (*store.Store, string) {
	directory := createFlushedStore(t)
	opened, err := openOnDisk(directory, onCorruption)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	opened.StopBackgroundWork()
	require.NoError(t, opened.CompactTables(t.Context()))
	return opened, directory
}

func TestBackgroundReadersRepairTable(t *testing.T) {
	for name, read := range map[string]func(context.Context, *store.Store) error{
		"compaction": func(ctx context.Context, opened *store.Store) error {
			_ = opened.CompactTables(ctx) // The attempt that meets the damage fails.
			return opened.CompactTables(ctx)
		},
		"verifier": func(ctx context.Context, opened *store.Store) error { return opened.VerifyTables(ctx) },
		"snapshot": func(_ context.Context, opened *store.Store) error {
			snapshot := opened.NewSnapshot(1)
			_, err := snapshot.WriteTo(io.Discard)
			return errors.Join(err, snapshot.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			opened, directory := openCompactedStore(t, func(err error) { t.Error(err) })
			scanDocuments := func() error {
				return opened.ScanDocuments(keyspace.FullRange, func(store.Document) error { return nil })
			}
			if name == "snapshot" {
				require.NoError(t, scanDocuments()) // The snapshot's header then comes from the block cache.
			}
			damageNewestTable(t, directory)
			require.NoError(t, read(t.Context(), opened))
			require.NoError(t, scanDocuments())
		})
	}
}

func TestVerifierReplacesEmptyParity(t *testing.T) {
	opened, directory := openCompactedStore(t, func(err error) { t.Error(err) })
	paths, err := filepath.Glob(filepath.Join(directory, "*.parity"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(slices.Max(paths), 0))
	require.NoError(t, opened.VerifyTables(t.Context()))
	damageNewestTable(t, directory)
	require.NoError(t, opened.VerifyTables(t.Context()))
}

// A fatal error would stop a member that a majority may need.
func TestDamageThatACompactionMeetsIsLeftToTheVerifier(t *testing.T) {
	opened, directory := openCompactedStore(t, func(err error) { t.Error(err) })
	require.NoError(t, os.Remove(damageNewestTable(t, directory)))
	for _, err := range []error{opened.CompactTables(t.Context()), opened.VerifyTables(t.Context())} {
		require.True(t, store.IsCorruption(err), err)
	}
	require.NoError(t, opened.Sync())
}

func TestDamageThatAReadMeetsIsFatal(t *testing.T) {
	var isReported atomic.Bool
	opened, directory := openCompactedStore(t, func(err error) { isReported.Store(store.IsCorruption(err)) })
	damageNewestTable(t, directory)
	require.Error(t, opened.ScanDocuments(keyspace.FullRange, func(store.Document) error { return nil }))
	require.True(t, isReported.Load())
}

func TestTableThatIsTruncatedWhileOpenIsCorrupt(t *testing.T) {
	var isReported atomic.Bool
	opened, directory := openCompactedStore(t, func(err error) { isReported.Store(store.IsCorruption(err)) })
	_, _, err := opened.GetPartition(1) // That opens the table, and caches its footer.
	require.NoError(t, err)
	require.NoError(t, os.Truncate(strings.TrimSuffix(damageNewestTable(t, directory), ".parity"), 0))
	err = opened.ScanDocuments(keyspace.FullRange, func(store.Document) error { return nil })
	require.True(t, store.IsCorruption(err), err)
	require.True(t, isReported.Load())
}

func TestVerifierFindsDamagedTableBlockBehindTheCache(t *testing.T) {
	opened, directory := openCompactedStore(t, func(err error) { t.Error(err) })
	require.NoError(t, opened.ScanDocuments(keyspace.FullRange, func(store.Document) error { return nil }))
	require.NoError(t, opened.VerifyTables(t.Context()))

	require.NoError(t, os.Remove(damageNewestTable(t, directory)))
	err := opened.VerifyTables(t.Context())
	require.True(t, store.IsCorruption(err), err)

	// A snapshot finds the damage too, without a fatal error.
	snapshot := opened.NewSnapshot(1)
	_, err = snapshot.WriteTo(io.Discard)
	require.NoError(t, snapshot.Close())
	require.True(t, store.IsCorruption(err), err)
}
