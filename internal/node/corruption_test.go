package node

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store/kv"
)

// readFault fails the reads of some files with EIO.
type readFault struct {
	isEnded      atomic.Bool
	failureCount atomic.Int64
}

// startWithReadFault starts a stopped node on which the present files with suffix are unreadable, until it discards them.
func (n *testNode) startWithReadFault(suffix string) *readFault {
	fault := &readFault{}
	n.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && filepath.Base(operation.Path) == stateName {
			fault.isEnded.Store(true)
		}
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if !isRead || fault.isEnded.Load() || !strings.HasSuffix(operation.Path, suffix) {
			return nil
		}
		fault.failureCount.Add(1)
		return syscall.EIO
	}))
	n.startNode()
	return fault
}

// messageCounter counts the log lines that contain message.
type messageCounter struct {
	message string
	count   atomic.Int64
}

func (c *messageCounter) Write(line []byte) (int, error) {
	c.count.Add(int64(strings.Count(string(line), c.message)))
	return len(line), nil
}

func TestReadErrorsOfAMajorityDiscardNothing(t *testing.T) {
	c := startCluster(t, 3)
	var faults []*readFault
	for _, node := range c.nodes[1:] {
		node.stopNode()
	}
	var counters []*messageCounter
	for _, node := range c.nodes[1:] {
		counter := &messageCounter{message: "is_needed_for_majority=true"}
		node.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), counter), nil))
		faults, counters = append(faults, node.startWithReadFault(".wal")), append(counters, counter)
	}
	require.Eventually(t, func() bool { return counters[0].count.Load() > 0 && counters[1].count.Load() > 0 }, testTimeout, 10*time.Millisecond)
	// A node that recovers first would make the other unneeded.
	for i, node := range c.nodes[1:] {
		node.stopNode()
		faults[i].isEnded.Store(true)
	}
	for _, node := range c.nodes[1:] {
		node.startNode()
	}
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

func TestNodeWithUnreadableFileRecovers(t *testing.T) {
	for suffix, retiredCount := range map[string]int{mapFileName: 0, identityFileName: 1, ".wal": 1} {
		t.Run(suffix, func(t *testing.T) {
			c := startCluster(t, 3)
			node := c.nodes[2]
			c.waitUntil(func() error {
				_, err := os.Stat(filepath.Join(node.DataDirectory, mapFileName))
				return err
			})
			node.stopNode()
			fault := node.startWithReadFault(suffix)
			c.waitUntilHealthy(retiredCount)
			c.checkReplicas()
			require.Positive(t, fault.failureCount.Load())
		})
	}
}

func TestDamageIsUnusableOnlyIfTheMemberCannotRun(t *testing.T) {
	var history corruptionHistory
	readError := errors.Join(changelog.ErrCorrupt, syscall.EIO)
	for attempt := range 2 * maxShortRunCount {
		isConfirmed, isUnusable := history.recordFailure(readError)
		require.Equal(t, [2]bool{attempt > 0, false}, [2]bool{isConfirmed, isUnusable})
	}
	for attempt := range 2 * maxShortRunCount {
		duration := minUsefulRunDuration
		if attempt >= maxShortRunCount {
			duration = 0
		}
		history.recordRun(1, duration)
		isConfirmed, isUnusable := history.recordFailure(changelog.ErrCorrupt)
		require.Equal(t, [2]bool{true, attempt == 2*maxShortRunCount-1}, [2]bool{isConfirmed, isUnusable})
	}
	_, isUnusable := history.recordFailure(errors.Join(changelog.ErrCorrupt, kv.ErrTableRepaired))
	require.False(t, isUnusable)
}
