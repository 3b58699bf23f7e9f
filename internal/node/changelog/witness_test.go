package changelog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/witness"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// readWithWitnesses reads on one node without a barrier, and validates that with the reports of others. A replica without a report is Undecided.
func (c *testCluster) readWithWitnesses(groupID GroupID, nodeIndex int, witnessIndexes ...int) (length int, _ witness.Verdict) {
	group, machine := c.findReplica(nodeIndex, groupID)
	if group == nil {
		return 0, witness.Undecided
	}
	reader := group.DescribeReader()
	// The list of a replica that is being restored or destroyed is not a prefix of the log.
	group.applier.applyMutex.Lock()
	length, isRunning := len(machine.getValues()), group.context.Err() == nil
	if group.applier.applyMutex.Unlock(); reader == nil || !isRunning {
		return 0, witness.Undecided
	}
	var reports []*pb.ReplicaReport
	for _, index := range witnessIndexes {
		if other, _ := c.findReplica(index, groupID); other != nil {
			reports = append(reports, other.DescribeWitness())
		}
	}
	return length, witness.ValidateRead(reader, reports)
}

// startWitnessedReads makes nodes ask to be awaited, and lets a write tell all members.
func (c *testCluster) startWitnessedReads(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		c.readWithWitnesses(1, nodeIndex)
	}
	for range 3 {
		c.appendValues(1, 1, 0)
		synctest.Wait() // The member outside the fastest quorum replies before the next write.
	}
	time.Sleep(2 * testTiming.TickInterval)
	synctest.Wait()
}

func (c *testCluster) requireWitnessedRead(expectedLength, nodeIndex int, witnessIndexes ...int) {
	c.t.Helper()
	length, verdict := c.readWithWitnesses(1, nodeIndex, witnessIndexes...)
	require.Equal(c.t, witness.Valid, verdict)
	require.Equal(c.t, expectedLength, length)
}

func TestEveryMemberServesAnAcknowledgedWriteWithoutBarrier(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startCluster(t, 1, 4, 3, 1, nil)
		c.addLearner(nodeD)
		c.requireValues(1, nil, nodeD)
		c.startWitnessedReads(nodeA, nodeB, nodeC, nodeD)
		for length := 4; length < 20; length++ {
			c.appendValues(1, 1, 0)
			c.requireWitnessedRead(length, nodeA, nodeB)
			c.requireWitnessedRead(length, nodeB, nodeC)
			c.requireWitnessedRead(length, nodeC, nodeA)
			c.requireWitnessedRead(length, nodeD, nodeB, nodeC)
		}
	})
}

func TestWriteSkipsSilentMemberOnceAndItsReadsAreRefused(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.startWitnessedReads(nodeA, nodeB, nodeC)
		c.setIsolated(nodeC, true)
		for _, maxDuration := range []time.Duration{testTiming.TickInterval + 2*testTiming.HedgeInterval, 0} {
			start := time.Now()
			c.appendValues(1, 1, 0)
			require.LessOrEqual(t, time.Since(start), maxDuration)
		}
		for _, witnessIndex := range []int{nodeA, nodeB} {
			_, verdict := c.readWithWitnesses(1, nodeC, witnessIndex)
			require.Equal(t, witness.Refused, verdict)
		}
		c.requireWitnessedRead(5, nodeB, nodeA)

		c.setIsolated(nodeC, false)
		c.requireValues(1, nil, nodeC)
		time.Sleep(maxBackoffSteps * testTiming.TickInterval)
		c.startWitnessedReads(nodeC)
		c.requireWitnessedRead(8, nodeC, nodeB)
	})
}

func TestFollowerConfirmsWithoutAwaitedLeaderThatIsSilent(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.startWitnessedReads(nodeA, nodeB, nodeC)
		appliedIndex := c.getStatus(nodeA, 1).AppliedIndex
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			return path.from != c.nodes[nodeA].address || message.Digest.GetAppliedIndex() <= appliedIndex
		})
		c.appendValues(1, 1, 0)
		c.setIsolated(nodeA, true)
		start := time.Now()
		group, _ := c.findReplica(nodeB, 1)
		require.NoError(t, group.ConfirmState(t.Context(), appliedIndex+1))
		require.LessOrEqual(t, time.Since(start), testTiming.TickInterval+2*testTiming.HedgeInterval)
		c.requireWitnessedRead(4, nodeB, nodeC)
	})
}

func TestFollowerThatDoesNotHearFromAMemberLeavesItsSkipToTheLeader(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.startWitnessedReads(nodeA, nodeB, nodeC)
		confirmedIndex := c.getStatus(nodeA, 1).AppliedIndex
		var hasSkipped atomic.Bool
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			hasSkipped.CompareAndSwap(false, message.Digest.GetHasTimedOut())
			if message.Digest != nil {
				message.Digest.ConfirmedIndex = confirmedIndex
			}
			return path != link{c.nodes[nodeC].address, c.nodes[nodeB].address}
		})
		c.appendValues(1, 1, 0)
		group, _ := c.findReplica(nodeB, 1)
		group.RequestConfirmation(confirmedIndex + 1)
		time.Sleep(testTiming.TickInterval)
		require.Equal(t, confirmedIndex, group.GetConfirmedIndex())
		require.False(t, hasSkipped.Load())
		// The leader's confirmation may never arrive.
		require.NoError(t, group.ConfirmState(t.Context(), confirmedIndex+1))
	})
}

func TestMemberWithoutWitnessedReadsCostsNoMessages(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		var requestCount atomic.Int64
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			if message.Body == nil && message.Digest.GetRequestedIndex() != 0 {
				requestCount.Add(1)
			}
			return true
		})
		countDigestRequests := func() int64 {
			synctest.Wait()
			requestCount.Store(0)
			c.appendValues(1, 1, 0)
			synctest.Wait()
			return requestCount.Load()
		}
		c.startWitnessedReads(nodeA, nodeB, nodeC)
		require.EqualValues(t, 2, countDigestRequests())
		c.appendValues(1, maxEntriesPerWitnessedRead, 0)
		require.EqualValues(t, 1, countDigestRequests())
	})
}

func TestPeerThatIsAlwaysLateReturnsRarely(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const step = 50 * time.Millisecond
		var backoff latenessBackoff
		returnCount := 0
		for range 2000 {
			if time.Sleep(step); backoff.admitPeer(1) {
				returnCount++
				backoff.recordTimeout(1, step)
			}
		}
		require.InDelta(t, 2000/maxBackoffSteps, returnCount, 8)
		time.Sleep(maxBackoffSteps * step)
		require.True(t, backoff.admitPeer(1))
		time.Sleep((stableSteps + 1) * step)
		backoff.recordTimeout(2, step)
		require.False(t, backoff.admitPeer(1), "the peer lacks the entry of the timeout")
		require.True(t, backoff.admitPeer(2))
	})
}

func TestTailEstimatorFindsTheNinetyNinthPercentile(t *testing.T) {
	var estimator tailEstimator
	for i := range 100_000 {
		estimator.recordSample(time.Duration(1+i*7919%1000) * 100 * time.Microsecond)
	}
	require.InEpsilon(t, 99*time.Millisecond, estimator.getEstimate(), 0.13)
}

// A copy of B's disk awaits no member. Until C has stored the copy's incarnation, C accepts the original, which still awaits C, as a witness.
func TestCopyOfWitnessConfirmsNoEntryBeforeAllVotersKnowIt(t *testing.T) {
	runWithQuiescentCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
		const clone = 3
		c.startWitnessedReads(nodeA, nodeB, nodeC)
		original, machine := c.findReplica(nodeB, 1)
		c.nodes[nodeB].process.Load().isFailureExpected.Store(true)
		c.setIsolated(nodeC, true)
		c.network.blockedDials.Store(link{c.nodes[clone].address, c.nodes[nodeC].address}, true)
		c.network.blockedDials.Store(link{c.nodes[nodeC].address, c.nodes[clone].address}, true)
		proposalErr := make(chan error, 1)
		go func() {
			_, _, err := c.proposeValue(nodeA, 1, 0)
			proposalErr <- err
		}()
		// B applies the entry, and is cut off before the timeout for C.
		synctest.Wait()
		c.setIsolated(nodeB, true)
		require.Len(t, machine.getValues(), 4)
		require.NoError(t, original.applier.syncStateMachine())
		c.cloneNode(nodeB, clone, t.TempDir())
		c.startNode(clone)

		time.Sleep(testTiming.ConvertToDuration(testTiming.ElectionTicks - 2))
		isAcknowledged := len(proposalErr) > 0 && <-proposalErr == nil
		c.requireWitnessedRead(3, nodeC, nodeB)
		require.False(t, isAcknowledged, "a valid read lacks an acknowledged value")
	})
}
