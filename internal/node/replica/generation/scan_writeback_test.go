package generation

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func (f *fixture) buildWithoutSyncs() (resumeSyncs func()) {
	require.NoError(f, f.indexer.writeback.turns.Acquire(f.Context(), concurrentSyncCount))
	buildOnReplicas(false, f)
	require.Positive(f, f.indexer.GetUnsyncedBytes())
	require.NotEmpty(f, f.listUnsyncedFiles())
	return func() { f.indexer.writeback.turns.Release(concurrentSyncCount) }
}

func (f *fixture) listUnsyncedFiles() []string {
	return slices.DeleteFunc(f.listFiles(), func(path string) bool { return !isUnsynced(path) })
}

func TestBuildEndsBeforeItsFilesAreSynced(t *testing.T) {
	f := newReplicaSet(t, 1, 200).replicas[0]
	f.buildWithoutSyncs()()
	f.waitUntil("all files are synced", func() bool { return f.indexer.GetUnsyncedBytes() == 0 })
	require.Empty(t, f.listUnsyncedFiles())
}

func TestFilesThatAPowerLossHasTornAreIndexedAgain(t *testing.T) {
	for name, tearFile := range map[string]func([]byte) []byte{
		"empty":           func([]byte) []byte { return nil },
		"truncated":       func(data []byte) []byte { return data[:len(data)/2] },
		"unwritten end":   func(data []byte) []byte { clear(data[len(data)/2:]); return data },
		"unwritten start": func(data []byte) []byte { clear(data[:len(data)/2]); return data },
		// Opening a file reads neither this sector nor anything that depends on it.
		"unwritten sector": func(data []byte) []byte { clear(data[len(data)/2:][:512]); return data },
	} {
		t.Run(name, func(t *testing.T) {
			f := newReplicaSet(t, 1, 100).replicas[0]
			resumeSyncs := f.buildWithoutSyncs()
			f.index.Close()
			for _, path := range f.listUnsyncedFiles() {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, tearFile(data), 0o600))
			}
			resumeSyncs()
			f.reopenGeneration(true)
			buildOnReplicas(true, f)
			for live := range f.pinFreshView().Index.GetSegments() {
				require.NoError(t, live.Verify())
			}
		})
	}
}

func TestRestartKeepsAndSyncsIntactUnsyncedFiles(t *testing.T) {
	f := newReplicaSet(t, 1, 100).replicas[0]
	resumeSyncs := f.buildWithoutSyncs()
	expected := f.listFiles()
	f.reopenGeneration(true)
	f.occupyClasses(unitClass, overdueClass, taskClass, catchUpTaskClass)
	buildOnReplicas(false, f)
	require.Equal(t, expected, f.listUnsyncedFiles())
	resumeSyncs()
	f.waitUntil("all files are synced", func() bool { return len(f.listUnsyncedFiles()) == 0 })
	require.Equal(t, expected, f.listFiles())
}

func TestFileWhoseDeferredSyncFailsIsWrittenAgain(t *testing.T) {
	f := newFixtureWithFilesystem(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, fileSuffix) {
			return syscall.EIO
		}
		return nil
	})))
	f.applyOperation(storetest.NewPut(org, "large", 1, strings.Repeat("token ", minBulkBytes), nil))
	f.reopenGeneration(true)
	resumeSyncs := f.buildWithoutSyncs()
	failedPath := f.listUnsyncedFiles()[0]
	resumeSyncs()
	f.waitUntil("the file is replaced", func() bool {
		f.index.startPersist(0)
		return !slices.Contains(f.listFiles(), failedPath)
	})
	require.Len(t, f.listFiles(), 1)
	require.Empty(t, f.listUnsyncedFiles())
	f.requireIndexEqualsStore()
}

func TestScanWaitsWhileTooManyBytesAreUnsynced(t *testing.T) {
	const backlogBytes = 1 << 50
	f := newReplicaSet(t, 1, 100).replicas[0]
	f.indexer.writeback.unsyncedBytes.Add(backlogBytes)
	building := newSettings(false)
	building.Ready = false
	f.index.SetSettings(building)
	f.waitUntil("every unit is built", func() bool {
		_, obtainedCount, unitCount := f.index.bulk.CountUnits()
		return unitCount > 0 && obtainedCount == unitCount
	})
	require.Zero(t, f.index.files.getTotalBytes())
	f.indexer.writeback.unsyncedBytes.Add(-backlogBytes)
	buildOnReplicas(false, f)
}

// A shutdown and the installation of a snapshot wait for Close.
func TestCloseInterruptsADeferredSync(t *testing.T) {
	var f *fixture
	started := make(chan struct{})
	f = newFixtureWithFilesystem(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, fileSuffix) {
			close(started)
			<-f.index.context.Done()
		}
		return nil
	})))
	f.applyOperation(storetest.NewPut(org, "large", 1, strings.Repeat("token ", minBulkBytes), nil))
	f.reopenGeneration(true)
	f.buildWithoutSyncs()()
	<-started
	f.index.Close()
	require.Len(t, f.listUnsyncedFiles(), 1)
}
