package generation

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildEndsBeforeItsFilesAreSynced(t *testing.T) {
	f := newReplicaSet(t, 1, 200).replicas[0]
	require.NoError(t, f.indexer.writeback.turns.Acquire(t.Context(), concurrentSyncCount))
	buildOnReplicas(false, f)
	require.Positive(t, f.indexer.GetUnsyncedBytes())
	f.indexer.writeback.turns.Release(concurrentSyncCount)
	f.waitUntil("all files are synced", func() bool { return f.indexer.GetUnsyncedBytes() == 0 })
}

func TestFilesThatAPowerLossHasTornAreIndexedAgain(t *testing.T) {
	for name, tearFile := range map[string]func([]byte) []byte{
		"empty":           func([]byte) []byte { return nil },
		"truncated":       func(data []byte) []byte { return data[:len(data)/2] },
		"unwritten end":   func(data []byte) []byte { clear(data[len(data)/2:]); return data },
		"unwritten start": func(data []byte) []byte { clear(data[:len(data)/2]); return data },
	} {
		t.Run(name, func(t *testing.T) {
			f := newReplicaSet(t, 1, 100).replicas[0]
			buildOnReplicas(false, f)
			files, _ := f.generation.files.listFiles()
			require.NotEmpty(t, files)
			for _, file := range files {
				data, err := os.ReadFile(file.path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(file.path, tearFile(data), 0o600))
			}
			f.reopenGeneration(true)
			buildOnReplicas(true, f)
			for live := range f.pinFreshView().Index.GetSegments() {
				require.NoError(t, live.Verify())
			}
		})
	}
}

func TestScanWaitsWhileTooManyBytesAreUnsynced(t *testing.T) {
	const backlogBytes = 1 << 50
	f := newReplicaSet(t, 1, 100).replicas[0]
	f.indexer.writeback.unsyncedBytes.Add(backlogBytes)
	building := newSettings(false)
	building.Ready = false
	f.generation.SetSettings(building)
	f.waitUntil("every unit is built", func() bool {
		s := f.generation.bulk
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, planned := range s.units {
			if !planned.hasFile() {
				return false
			}
		}
		return len(s.units) > 0
	})
	require.Zero(t, f.generation.files.getTotalBytes())
	f.indexer.writeback.unsyncedBytes.Add(-backlogBytes)
	buildOnReplicas(false, f)
}
