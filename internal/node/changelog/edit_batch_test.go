package changelog

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestSequentialEditsWaitForNoBatch(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		group, _ := c.findReplica(c.waitForLeader(1), 1)
		measureProposals := func(class Class) time.Duration {
			start := time.Now()
			for range 20 {
				_, err := group.ProposeUnlessRecovered(t.Context(), encodeValue(c.lastValue.Add(1), 0), class, 0)
				require.NoError(t, err)
			}
			return time.Since(start)
		}
		measureProposals(ClassEdit)
		require.Equal(t, measureProposals(ClassEdit), measureProposals(ClassBatchedEdit))
	})
}

func TestEditsBehindAStalledBatchAreAppendedTogetherAtItsDeadline(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(1)
		c.appendValues(1, 1, 0)
		group, _ := c.findReplica(leader, 1)
		var isStalled atomic.Bool
		isStalled.Store(true)
		c.network.setFilter(func(link, *pb.RaftMessage) bool { return !isStalled.Load() })
		var proposals sync.WaitGroup
		var firstIndex uint64
		group.update(func() { firstIndex = group.state.LastIndex })
		countEntriesAfter := func(delay time.Duration, classes ...Class) (count int) {
			for _, class := range classes {
				proposals.Go(func() {
					_, err := group.ProposeUnlessRecovered(t.Context(), encodeValue(c.lastValue.Add(1), 0), class, 0)
					assert.NoError(t, err)
				})
			}
			time.Sleep(delay)
			group.update(func() { count = int(group.state.LastIndex - firstIndex) })
			return count
		}
		require.Equal(t, 1, countEntriesAfter(testTickInterval/8, ClassBatchedEdit))
		require.Equal(t, 1, countEntriesAfter(testTickInterval/8, ClassBatchedEdit, ClassBatchedEdit, ClassBatchedEdit))
		require.Equal(t, 3, countEntriesAfter(testTickInterval/8, ClassEdit, ClassUrgent))
		require.Equal(t, 6, countEntriesAfter(testTickInterval/4))
		isStalled.Store(false)
		proposals.Wait()
	})
}
