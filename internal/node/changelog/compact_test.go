package changelog

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFullDiskOnlyPostponesCompaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	process := c.nodes[nodeA].process.Load()
	var failedSyncCount atomic.Int64
	process.onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "/group-") {
			failedSyncCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})))
	values := c.appendValues(1, 200, 1<<10)
	c.waitUntil("the compaction is attempted twice", func() bool { return failedSyncCount.Load() >= 2 || t.Failed() })

	process.onDiskOperation.Store(nil)
	c.waitUntil("the log is compacted", func() bool { return c.countSegments(nodeA) <= 4 })
	c.requireValues(1, values, nodeA)
}
