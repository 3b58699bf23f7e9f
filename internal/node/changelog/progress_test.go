package changelog

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func (c *testCluster) dropMessages(isDropped func(link, *pb.RaftProtocolMessage) bool) {
	c.network.filterMessage.Store(new(messageFilter(func(path link, message *pb.RaftMessage) bool { return !isDropped(path, message.GetProtocol()) })))
}

// blockBarriers drops the replies to the barrier requests of a node.
func (c *testCluster) blockBarriers(nodeIndex int) {
	c.network.filterMessage.Store(new(messageFilter(func(path link, message *pb.RaftMessage) bool {
		return path.to != c.nodes[nodeIndex].address || message.GetBarrierReply() == nil
	})))
}

// countTermsDuring proposes on every node for tickCount ticks, and returns the number of new terms.
func (c *testCluster) countTermsDuring(tickCount int64) int {
	firstTerm := c.getStatus(nodeA, 1).Term
	for deadline := time.Now().Add(time.Duration(tickCount) * testTickInterval); time.Now().Before(deadline); time.Sleep(testTickInterval) {
		for nodeIndex := range c.nodes {
			_, _, _ = c.proposeValue(nodeIndex, 1, 0)
		}
	}
	return int(c.getStatus(nodeA, 1).Term - firstTerm)
}

func TestLeaderThatCannotReplicateResigns(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		acknowledged := c.appendValues(1, 1, 0)
		c.dropMessages(func(path link, body *pb.RaftProtocolMessage) bool {
			return path.from == c.nodes[nodeA].address && body.GetType() == int32(raftpb.MsgApp)
		})
		c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeA, nodeB, nodeC)
		c.network.filterMessage.Store(nil)
		c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	})
}

func TestLeaderWithOverdueBarriersResignsUntilTheyPass(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.blockBarriers(nodeA)
		c.waitUntil("another node leads", func() bool {
			c.readValues(nodeA, 1)
			return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
		})
		term := c.getStatus(nodeB, 1).Term
		time.Sleep(testTiming.ConvertToDuration(4 * testTiming.MinPenaltyTicks))
		require.Equal(t, term, c.getStatus(nodeB, 1).Term)
	})
}

func TestOverdueLeaderResignsDespitePenaltiesOfItsPredecessors(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		var leaderIndexes []int
		for range c.nodes {
			leaderIndex := c.waitForLeader(1)
			leaderIndexes = append(leaderIndexes, leaderIndex)
			c.blockBarriers(leaderIndex)
			leader, _ := c.findReplica(leaderIndex, 1)
			c.waitUntil("the leader resigns", func() bool {
				leader.update(func() { leader.barrier.openReadRound() })
				return !c.getStatus(leaderIndex, 1).IsLeader
			})
			if len(leaderIndexes) == 1 {
				// Its blocked barriers extend its penalty beyond the resignation of its successor.
				time.Sleep(testTiming.ConvertToDuration(testTiming.RoundTimeoutTicks))
			}
		}
		require.ElementsMatch(t, []int{nodeA, nodeB, nodeC}, leaderIndexes, "a voter without a penalty is the preferred successor")
	})
}

func TestPartitionLeaderResignsBeforeBarrierTakesTwoElectionTimeouts(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.blockBarriers(nodeA)
		leader, _ := c.findReplica(nodeA, 1)
		leader.update(func() { leader.barrier.openReadRound() })
		time.Sleep(3 * electionTicks / 2 * testTickInterval)
		require.False(t, leader.GetStatus().IsLeader)
	})
}

func TestNewLeaderWaitsTwoElectionTimeoutsForItsFirstResponse(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.dropMessages(func(_ link, body *pb.RaftProtocolMessage) bool {
			return body.GetType() == int32(raftpb.MsgAppResp) || body.GetType() == int32(raftpb.MsgHeartbeatResp)
		})
		c.stopNode(nodeA)
		leader, _ := c.findReplica(c.waitForLeader(1), 1)
		elected := leader.GetStatus()
		time.Sleep(3 * electionTicks / 2 * testTickInterval)
		status := leader.GetStatus()
		require.True(t, status.IsLeader, "the votes count for the first quorum check")
		require.Equal(t, elected.Term, status.Term)
		require.Equal(t, elected.CommitIndex, status.CommitIndex, "a vote acknowledges no entry")
		time.Sleep(electionTicks * testTickInterval)
		require.False(t, leader.GetStatus().IsLeader, "the second quorum check needs a response")
	})
}

func TestLeaderThatCannotApplyYields(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	leaderIndex := c.waitForLeader(parentID)
	_, machine := c.findReplica(leaderIndex, parentID)
	machine.applyGate.Lock()
	defer machine.applyGate.Unlock()
	c.requireValues(parentID, append(acknowledged, c.appendValues(parentID, 1, 0)...), (leaderIndex+1)%3)
}

// delaySyncs makes each sync of the nodes take tickCount ticks, until the result is called.
func (c *testCluster) delaySyncs(tickCount int64, nodeIndexes ...int) (removeDelay func()) {
	var isRemoved atomic.Bool
	for _, nodeIndex := range nodeIndexes {
		c.nodes[nodeIndex].process.Load().onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && !isRemoved.Load() {
				time.Sleep(testTiming.ConvertToDuration(tickCount))
			}
			return nil
		})))
	}
	return func() { isRemoved.Store(true) }
}

func TestEquallySlowDisksCauseNoElection(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		defer c.delaySyncs(2*testTiming.OverdueTicks, nodeA, nodeB, nodeC)()
		require.Zero(t, c.countTermsDuring(4*testTiming.MinPenaltyTicks))
	})
}

func TestStoppedDiskYieldsToSlowDisks(t *testing.T) {
	for _, syncTicks := range []int64{electionTicks / 2, 5 * electionTicks / 4} {
		runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
			defer c.delaySyncs(syncTicks, nodeB, nodeC)()
			// The test's ticks are too short for a sync to exceed half of MaxDelaySample.
			proposeToLateFollowers := func() {
				for range 32 {
					c.getHost(nodeB).delay.RecordSample(testTiming.MaxDelaySample)
					c.getHost(nodeC).delay.RecordSample(testTiming.MaxDelaySample)
				}
				_, _, _ = c.proposeValue(nodeA, 1, 0)
			}
			c.proposalTimeout = 2 * testTickInterval
			proposeToLateFollowers()
			defer c.delaySyncs(testTiming.StalledTicks, nodeA)()
			start := time.Now()
			c.waitUntil("another node leads", func() bool {
				proposeToLateFollowers()
				return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
			})
			require.Less(t, time.Since(start), testTiming.ConvertToDuration(testTiming.StalledTicks*3/4), "with syncs of %d ticks", syncTicks)
		})
	}
}

func TestVotersWithSlowDisksElectLeader(t *testing.T) {
	for _, syncTicks := range []int64{electionTicks, 5 * electionTicks / 2, 5 * electionTicks} {
		runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
			defer c.delaySyncs(syncTicks, nodeB, nodeC)()
			firstTerm := c.getStatus(nodeB, 1).Term
			c.stopNode(nodeA)
			c.waitUntil("a new leader has committed an entry", func() (hasCommitted bool) {
				leader, _ := c.findReplica(c.waitForLeader(1), 1)
				leader.update(func() { hasCommitted = leader.log.getCommitID().Term > firstTerm })
				return hasCommitted
			})
			require.Less(t, c.getStatus(nodeB, 1).Term-firstTerm, uint64(20), "with syncs of %d ticks", syncTicks)
		})
	}
}

func TestEquallyStalledLinksCauseOneElectionPerPenalty(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.dropMessages(func(_ link, body *pb.RaftProtocolMessage) bool { return body.GetType() == int32(raftpb.MsgApp) })
		require.Equal(t, 1, c.countTermsDuring(testTiming.MinPenaltyTicks))
	})
}

// The first write lasts until the followers have measured their own round trips.
func TestEquallySlowLinksCauseNoElectionAndFailNoRequest(t *testing.T) {
	for _, roundTripTicks := range []int64{electionTicks, electionTicks * 5 / 4} {
		runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
			term := c.getStatus(nodeA, 1).Term
			c.setRoundTrip(roundTripTicks)
			for range 20 {
				_, _, err := c.proposeValue(nodeA, 1, 0)
				require.NoError(t, err)
				_, isServed := c.readValues(nodeA, 1)
				require.True(t, isServed)
			}
			require.Equal(t, term, c.getStatus(nodeA, 1).Term, "with a round trip of %d ticks", roundTripTicks)
		})
	}
}

// setRoundTrip delays the frames of all links.
func (c *testCluster) setRoundTrip(tickCount int64) {
	c.network.frameDelay.Store(int64(testTiming.ConvertToDuration(tickCount) / 2))
}

func TestLeaderThatWakesJustBeforeItsQuorumCheckStays(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		term := c.getStatus(nodeA, 1).Term
		leader, _ := c.findReplica(nodeA, 1)
		for range 3 * electionTicks {
			// Each round advances the phase of the quorum check.
			c.setRoundTrip(electionTicks * 5 / 4)
			leader.WakeReplicas()
			time.Sleep(testTiming.ConvertToDuration(3 * electionTicks))
			c.setRoundTrip(0)
			c.appendValues(1, 1, 0)
			c.waitUntilQuiescent()
			require.Equal(t, term, c.getStatus(nodeA, 1).Term)
		}
	})
}

func TestSimultaneousCampaignsSplitNoVote(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		term := c.getStatus(nodeA, 1).Term
		c.setRoundTrip(electionTicks / 2)
		c.setIsolated(nodeA, true)
		time.Sleep(testTiming.ConvertToDuration(electionTicks))
		for _, nodeIndex := range []int{nodeB, nodeC} {
			group, _ := c.findReplica(nodeIndex, 1)
			group.update(func() { _ = group.node.Campaign() })
		}
		c.waitUntilLedByOthers(nodeA)
		require.Equal(t, term+1, c.getStatus(nodeB, 1).Term)
	})
}

func TestCutVoterIsListedUntilItAnswers(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		group, _ := c.findReplica(nodeA, 1)
		c.setPairCut(nodeA, nodeB, true)
		c.appendValues(1, 1, 0)
		c.waitUntil("A lists B", func() bool { return slices.Equal(group.ListUnreachableVoters(), c.collectNodeIDs(nodeB)) })
		c.setPairCut(nodeA, nodeB, false)
		c.waitUntil("A lists no voter", func() bool { return len(group.ListUnreachableVoters()) == 0 })
	})
}

func TestVoterThatIsBehindIsListedAsLagging(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		leader, _ := c.findReplica(nodeA, 1)
		require.Empty(t, leader.ListLaggingVoters())
		c.dropMessages(func(path link, body *pb.RaftProtocolMessage) bool {
			return path.to == c.nodes[nodeC].address && body.GetType() == int32(raftpb.MsgApp)
		})
		c.appendValues(1, 1, 0)
		c.waitUntil("C lags", func() bool { return slices.Equal(leader.ListLaggingVoters(), c.collectNodeIDs(nodeC)) })
		c.network.filterMessage.Store(nil)
		c.waitUntil("no voter lags", func() bool { return len(leader.ListLaggingVoters()) == 0 })
	})
}
