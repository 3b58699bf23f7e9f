package repository

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWriteFailsAfterTheDeletionOfItsTemporaryFile(t *testing.T) {
	r, directory := createTestRepository(t)
	var isDeleted atomic.Bool
	go func() {
		for !isDeleted.Load() && t.Context().Err() == nil {
			paths, _ := filepath.Glob(filepath.Join(directory, "*"+temporarySuffix))
			isDeleted.Store(len(paths) > 0 && os.Remove(paths[0]) == nil)
		}
	}()
	var err error
	for content := make([]byte, 1<<20); err == nil && !isDeleted.Load(); {
		err = r.bucket.writeObject(t.Context(), "chunk", content, false)
	}
	require.ErrorContains(t, err, "has been deleted during the write")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestDeletionSyncsItsDirectories(t *testing.T) {
	r, directory := createTestRepository(t)
	names := []string{"chunks/1/a", "chunks/1/b", "chunks/2/a"}
	for _, name := range names {
		require.NoError(t, r.bucket.writeObject(t.Context(), name, nil, false))
	}
	var syncedPaths []string
	bucket := fileBucket{directory, requestTimeout, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			syncedPaths = append(syncedPaths, operation.Path)
		}
		return nil
	}))}
	require.NoError(t, bucket.deleteObjects(t.Context(), names[1:]))
	require.Equal(t, []string{directory + "/chunks/1", directory + "/chunks/2"}, syncedPaths)
}

func TestBlockedCallsOfOneRepositoryLeaveSlotsToAnother(t *testing.T) {
	silentRoot := t.TempDir()
	for range maxRepositoryCallCount {
		release, err := acquireCallSlots(t.Context(), silentRoot)
		require.NoError(t, err)
		t.Cleanup(release)
	}
	r, _ := createTestRepository(t)
	require.NoError(t, r.bucket.writeObject(t.Context(), "object", nil, false))
}
