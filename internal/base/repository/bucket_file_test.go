package repository

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteSurvivesTheDeletionOfItsTemporaryFile(t *testing.T) {
	bucket := fileBucket{t.TempDir()}
	var deletionCount atomic.Int32
	go func() {
		for deletionCount.Load() < 3 && t.Context().Err() == nil {
			if paths, _ := filepath.Glob(filepath.Join(bucket.root, "*"+temporarySuffix)); len(paths) > 0 && os.Remove(paths[0]) == nil {
				deletionCount.Add(1)
			}
		}
	}()
	for content := make([]byte, 1<<20); deletionCount.Load() < 3; {
		require.NoError(t, bucket.writeObject(t.Context(), "chunk", content, false))
	}
}
