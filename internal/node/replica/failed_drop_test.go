package replica

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

type failingRemovalFS struct {
	vfs.FS
	isFailing atomic.Bool
}

func (f *failingRemovalFS) RemoveAll(path string) error {
	if f.isFailing.Load() {
		return syscall.EIO
	}
	return f.FS.RemoveAll(path)
}

func TestFailedDropIsRetriedUnlessTheGenerationReturns(t *testing.T) {
	directory, filesystem := t.TempDir(), &failingRemovalFS{FS: vfs.Default}
	n := openSplitNodeWithFilesystem(t, filesystem, directory)
	r := n.loadParent(100)
	setFurtherGenerations := func(ids ...uint64) {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision++
		configuration.LastGenerationId, configuration.Generations = 3, configuration.Generations[:1]
		for _, id := range ids {
			configuration.Generations = append(configuration.Generations, &pb.Generation{Id: id, Scheme: []byte(analysis.InitialSchemeJSON)})
		}
		n.applyRecord(r, &pb.Record{Configuration: configuration})
		r.drops.Wait()
		for _, g := range r.state.Load().generations {
			require.Eventually(t, func() bool { return g.GetStatus().Built }, time.Minute, time.Millisecond)
		}
	}
	setFurtherGenerations(2, 3)
	filesystem.isFailing.Store(true)
	setFurtherGenerations()
	setFurtherGenerations(2)
	droppedDirectory := filepath.Join(directory, "segments", "1", "3")
	require.DirExists(t, droppedDirectory)

	filesystem.isFailing.Store(false)
	require.Eventually(t, func() bool {
		_, err := os.Stat(droppedDirectory)
		return os.IsNotExist(err)
	}, time.Minute, time.Millisecond)
	require.NoError(t, n.Close())
	require.DirExists(t, filepath.Join(directory, "segments", "1", "2"))
}
