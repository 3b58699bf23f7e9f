package changelog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// requireFastRead checks that a read has expected, and takes far less than an election timeout of the fake clock.
func (c *testCluster) requireFastRead(nodeIndex int, expected []uint64) {
	c.t.Helper()
	start := time.Now()
	values, isServed := c.readValues(nodeIndex, 1)
	require.True(c.t, isServed)
	require.Subset(c.t, values, expected)
	require.LessOrEqual(c.t, time.Since(start), 4*testTiming.HedgeInterval)
}

func getCommitIndex(message *pb.RaftMessage) uint64 {
	return max(message.CommitIndex, message.GetProtocol().GetCommit())
}

func TestAnyTwoVotersReadWithoutThirdAndWithoutElection(t *testing.T) {
	for silent := range 3 {
		runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
			acknowledged := c.appendValues(1, 1, 0)
			synctest.Wait()
			c.setIsolated(silent, true)
			c.requireFastRead((silent+2)%3, acknowledged)
			c.requireFastRead((silent+1)%3, acknowledged)
		})
	}
}

func TestLeaderOfTwoSlowVotersWaitsOnlyForTheFirstToResume(t *testing.T) {
	for _, silent := range []int{nodeB, nodeC} {
		runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
			for _, id := range c.collectNodeIDs(nodeB, nodeC) {
				c.getHost(nodeA).roundTrips.getMeter(id).estimate.Store(int64(4 * testTiming.SlowDelay))
			}
			c.setIsolated(silent, true)
			start := time.Now()
			c.requireFastRead(nodeA, nil)
			require.Zero(c.t, time.Since(start))
		})
	}
}

func TestFollowerLearnsCommitFromOtherFollower(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		commitIndex := c.getStatus(nodeC, 1).CommitIndex
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			return path != link{c.nodes[nodeA].address, c.nodes[nodeC].address} || getCommitIndex(message) == commitIndex
		})
		acknowledged := c.appendValues(1, 1, 0)
		synctest.Wait()
		require.Equal(t, commitIndex, c.getStatus(nodeC, 1).CommitIndex)
		c.requireFastRead(nodeC, acknowledged)
	})
}

func TestVoterThatLacksAcknowledgedEntryServesNothing(t *testing.T) {
	for _, restartsOtherVoter := range []bool{false, true} {
		runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
			c.dropMessages(func(path link, body *pb.RaftProtocolMessage) bool {
				return body != nil && path.to == c.nodes[nodeC].address
			})
			acknowledged := c.appendValues(1, 1, 0)
			commitIndex := c.getStatus(nodeA, 1).CommitIndex
			if c.setIsolated(nodeA, true); restartsOtherVoter {
				c.stopNode(nodeB)
				c.startNode(nodeB)
				require.Less(t, c.getStatus(nodeB, 1).CommitIndex, commitIndex, "the restart loses the commit index")
			}
			_, isServed := c.readValues(nodeC, 1)
			require.False(t, isServed, "restartsOtherVoter=%t", restartsOtherVoter)
			c.network.filterMessage.Store(nil)
			c.requireValues(1, acknowledged, nodeC)
		})
	}
}

func TestReplicaWithoutBoundSendsNoReply(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		oldDisk := c.copyDisk(nodeB)
		c.requireValues(1, c.appendValues(1, 1, 0), nodeA, nodeB, nodeC)
		appliedIndex := c.getStatus(nodeB, 1).AppliedIndex
		c.stopNode(nodeB)
		var replyCount atomic.Int64
		var allowsProof atomic.Bool
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			if reply := message.GetBarrierReply(); reply != nil && path.from == c.nodes[nodeB].address {
				replyCount.Add(1)
				assert.GreaterOrEqual(t, reply.BoundIndex, appliedIndex)
			}
			// B learns of no commit, so only its log can supply the bound.
			if path.to == c.nodes[nodeB].address {
				if message.CommitTerm, message.CommitIndex = 0, 0; message.GetProtocol() != nil {
					message.GetProtocol().Commit = 0
				}
			}
			return message.GetReply() == nil || allowsProof.Load()
		})
		c.nodes[nodeB].disk = oldDisk
		c.startNode(nodeB)
		asker, asked := c.getHost(nodeC).GetGroup(1), c.getHost(nodeB).GetGroup(1)
		isAnswered := func() bool {
			time.Sleep(2 * testTickInterval)
			replyCount.Store(0)
			asker.update(func() { asker.barrier.sendRequests([]memberID{asked.memberID}) })
			synctest.Wait()
			return replyCount.Load() > 0
		}
		require.False(t, isAnswered(), "before the proof")
		allowsProof.Store(true)
		c.waitUntil("the proven replica replies", isAnswered)
		replyCount.Store(0)
		asked.update(func() {
			defer func(lastIndex uint64) { asked.state.LastIndex = lastIndex }(asked.state.LastIndex)
			asked.state.LastIndex = 0
			asked.barrier.answerRequest(asker.memberID, &pb.RaftBarrierRequest{})
		})
		synctest.Wait()
		require.Zero(t, replyCount.Load(), "without state")
	})
}

func TestLearnerCountsNoReplyOfCopyThatOnlyVotersKnowAsFenced(t *testing.T) {
	runWithQuiescentCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
		c.getHost(nodeA).GetGroup(1).SetPlacement(10, c.placement, c.nodes[3].id)
		acknowledged := c.requireValues(1, c.appendValues(1, 1, 0), nodeB, nodeC, 3)
		c.setIsolated(nodeA, true)
		c.setPairCut(nodeB, nodeC, true)
		c.requireFastRead(3, acknowledged)
		later := c.getHost(nodeB).describeIncarnation()
		later.Value = uint64(incarnation(later.Value).GetSuccessor(1))
		c.nodes[nodeB].process.Load().isFailureExpected.Store(true)
		c.getHost(nodeC).learnIncarnations(later)
		_, isServed := c.readValues(3, 1)
		require.False(t, isServed)
	})
}

func TestStateThatOtherBarriersMissIsNotConfirmed(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		leader := c.getHost(nodeA).GetGroup(1)
		commitIndex := leader.GetStatus().CommitIndex
		require.NoError(t, leader.WaitForReadBarrier(t.Context()))
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool { return getCommitIndex(message) == commitIndex })
		c.proposalTimeout = testTickInterval
		_, _, err := c.proposeValue(nodeA, 1, 0)
		require.Error(t, err)
		require.Equal(t, commitIndex+1, leader.GetStatus().AppliedIndex)
		require.Empty(t, c.requireValues(1, nil, nodeB))
		var passed PassedBarrier
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			message.CommitIndex = min(message.CommitIndex, commitIndex)
			return getCommitIndex(message) == commitIndex
		})
		require.NoError(t, WaitForReadBarriers(t.Context(), []*Group{leader}, func(barrier PassedBarrier) { passed = barrier }))
		require.Equal(t, commitIndex+1, passed.AppliedIndex, "the read may start, but must confirm the entry")
		require.Error(t, leader.ConfirmState(t.Context(), commitIndex+1))
	})
}

func TestBarrierAlsoRequestsTheDigestsOfUncommittedEntries(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		// Both followers log an entry, whose commit lacks their acknowledgements.
		var requestedIndex atomic.Uint64
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			if message.GetBarrierRequest() != nil {
				requestedIndex.Store(message.Digest.GetRequestedIndex())
			}
			return message.GetProtocol().GetType() != int32(raftpb.MsgAppResp)
		})
		leader := c.waitForLeader(1)
		follower := c.getHost((leader + 1) % 3).GetGroup(1)
		commitIndex := follower.GetStatus().CommitIndex
		c.proposalTimeout = testTickInterval
		_, _, err := c.proposeValue(leader, 1, 0)
		require.Error(t, err)
		require.NoError(t, follower.WaitForReadBarrier(t.Context()))
		require.Equal(t, commitIndex, follower.GetStatus().CommitIndex)
		require.Equal(t, commitIndex+1, requestedIndex.Load())
	})
}

func TestRoundIsSentWhileEarlierOneWaits(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			return message.GetBarrierRequest() == nil
		})
		group, _ := c.findReplica(nodeB, 1)
		start, firstResult := time.Now(), make(chan error)
		go func() { firstResult <- group.WaitForReadBarrier(t.Context()) }()
		synctest.Wait()
		c.network.filterMessage.Store(nil)
		require.NoError(t, group.WaitForReadBarrier(t.Context()))
		require.NoError(t, <-firstResult)
		require.Zero(t, time.Since(start))
	})
}

func TestRoundsAreSentBeyondTheLimitWhileNoVoterReplies(t *testing.T) {
	const readCount = 2 * maxRequestedRounds
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool { return message.GetBarrierRequest() == nil })
		group, _ := c.findReplica(nodeA, 1)
		results := make(chan error, readCount)
		for range readCount {
			go func() { results <- group.WaitForReadBarrier(t.Context()) }()
			time.Sleep(testTiming.HedgeInterval)
		}
		group.update(func() { assert.Len(t, group.barrier.requested, readCount) })
		c.network.filterMessage.Store(nil)
		for range readCount {
			require.NoError(t, <-results)
		}
	})
}

func TestControlGroupReadsWaitForUnconfirmedEntries(t *testing.T) {
	runWithQuiescentCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		for nodeIndex := range c.nodes {
			require.NoError(t, c.getHost(nodeIndex).Bootstrap(map[GroupID][]NodeID{ControlGroupID: c.placement}))
		}
		c.requireValues(ControlGroupID, c.appendValues(ControlGroupID, 1, 0), nodeA, nodeB, nodeC)
		leader := c.waitForLeader(ControlGroupID)
		commitIndex := c.getStatus(leader, ControlGroupID).CommitIndex
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			return path.from != c.nodes[leader].address || getCommitIndex(message) == commitIndex
		})
		c.proposalTimeout = testTickInterval
		value, _, err := c.proposeValue(leader, ControlGroupID, 0)
		require.Error(t, err)
		require.Greater(t, c.getStatus(leader, ControlGroupID).AppliedIndex, commitIndex)
		c.requireValues(ControlGroupID, []uint64{value}, (leader+1)%3)
	})
}

func TestReadTakesTwoMessagesAndWriteAsksOneFollowerForItsDigest(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		var messageCount atomic.Int64
		c.dropMessages(func(_ link, body *pb.RaftProtocolMessage) bool {
			if body.GetType() != int32(raftpb.MsgApp) && body.GetType() != int32(raftpb.MsgAppResp) {
				messageCount.Add(1)
			}
			return false
		})
		for nodeIndex := range c.nodes {
			c.requireFastRead(nodeIndex, nil)
			synctest.Wait()
			require.EqualValues(t, 2, messageCount.Swap(0), "a read on node %d", nodeIndex)
		}
		c.appendValues(1, 1, 0)
		synctest.Wait()
		require.EqualValues(t, 2, messageCount.Load())
	})
}
