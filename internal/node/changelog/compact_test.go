package changelog

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/changelog/timing"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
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

func TestLogIsRetainedForAnAbsentFollowerByTimeAndFreeSpace(t *testing.T) {
	for name, test := range map[string]struct {
		freeBytes    uint64
		absence      time.Duration
		restoreCount int
	}{
		"a reboot":       {100 << 30, 2 * time.Minute, 0},
		"a long absence": {100 << 30, 6 * time.Minute, 1},
		"little space":   {513 << 20, 2 * time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.RunTest(t, func(t *testing.T) {
				c := startCluster(t, 1, 3, 3, 1, func(config *Config) {
					config.Timing, config.RetainsForAbsentFollowers, config.FS = timing.NewDefault(), true, fixedSpaceFS{config.FS, test.freeBytes}
				})
				c.waitUntilPlaced(nodeA, nodeB, nodeC)
				values := c.requireValues(1, c.appendValues(1, 1, 0), nodeC)
				c.stopNode(nodeC)
				for start := time.Now(); time.Since(start) < test.absence; time.Sleep(test.absence / 10) {
					values = append(values, c.appendValues(1, 20, 4<<10)...)
				}
				c.startNode(nodeC)
				c.requireValues(1, values, nodeC)
				_, machine := c.findReplica(nodeC, 1)
				require.Equal(t, test.restoreCount, machine.getRestoreCount())
			})
		})
	}
}

type fixedSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes, TotalBytes: f.freeBytes}, nil
}
