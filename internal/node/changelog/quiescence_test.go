package changelog

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// sumTicks returns the ticks that all running replicas have received, and whether any needs another.
func (c *testCluster) sumTicks() (tickCount int64, isAwake bool) {
	for nodeIndex := range c.nodes {
		for _, groupID := range c.groupIDs {
			if group, _ := c.findReplica(nodeIndex, groupID); group != nil {
				group.update(func() { tickCount, isAwake = tickCount+group.tick, isAwake || group.quiescence.needsTick() })
			}
		}
	}
	return tickCount, isAwake
}

// waitUntilQuiescent returns once no replica has received a tick for two election timeouts.
func (c *testCluster) waitUntilQuiescent() {
	c.t.Helper()
	c.waitUntil("all groups are quiescent", func() bool {
		before, _ := c.sumTicks()
		time.Sleep(2 * electionTicks * testTickInterval)
		after, isAwake := c.sumTicks()
		return after == before && !isAwake
	})
}

// runWithQuiescentCluster runs test on a fake clock. On a real one, a late goroutine fails a probe or starts an election.
func runWithQuiescentCluster(t *testing.T, nodeCount, groupCount int, test func(*testing.T, *testCluster)) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startCluster(t, 1, nodeCount, 3, groupCount, nil)
		c.setPlacement(0, 1, 2)
		c.waitUntilQuiescent()
		test(t, c)
	})
}

func (c *testCluster) waitUntilLedByOthers(nodeIndex int) {
	c.t.Helper()
	for _, groupID := range c.groupIDs {
		c.waitUntil("another node leads", func() bool {
			leader := c.getStatus((nodeIndex+1)%3, groupID).Leader
			return leader != 0 && leader != c.nodes[nodeIndex].id
		})
	}
}

func TestQuiescentGroupServesAndQuiescesAgain(t *testing.T) {
	runWithQuiescentCluster(t, 3, 2, func(t *testing.T, c *testCluster) {
		values := c.appendValues(1, 3, 0)
		c.waitUntilQuiescent()
		c.requireValues(1, values, 0, 1, 2)
		c.waitUntilQuiescent()
	})
}

func TestStoppedLeaderOfQuiescentGroupsIsReplacedWithoutRequest(t *testing.T) {
	runWithQuiescentCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.stopNode(0)
		c.waitUntilLedByOthers(0)
		c.startNode(0)
		c.waitUntilQuiescent()
		if !c.getStatus(0, 1).IsLeader {
			t.Error("the group quiesced before its preferred leader led again")
		}
	})
}

func TestSilentLeaderInOneGroupWakesItsOtherGroups(t *testing.T) {
	runWithQuiescentCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.setIsolated(0, true)
		c.requireValues(1, nil, 1)
		c.waitUntilLedByOthers(0)
	})
}

func TestDeposedQuiescentLeaderServesNothing(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.setIsolated(0, true)
		c.requireValues(1, nil, 1)
		c.waitUntil("the majority acknowledges a value", func() bool {
			return slices.ContainsFunc([]int{1, 2}, func(nodeIndex int) bool {
				_, _, err := c.proposeValue(nodeIndex, 1, 0)
				return err == nil
			})
		})
		c.requireNoService(1, 0)
	})
}

func TestPlacedLearnerServesReadsAndNeverVotes(t *testing.T) {
	runWithQuiescentCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
		values := c.appendValues(1, 3, 0)
		setLearners := func(version uint64, learners ...NodeID) {
			for nodeIndex := range c.nodes {
				if group, _ := c.findReplica(nodeIndex, 1); group != nil {
					group.SetPlacement(version, c.placement, learners...)
				}
			}
		}
		setLearners(10, c.nodes[3].id)
		c.requireValues(1, values, 3)
		setLearners(10, c.nodes[3].id)
		c.waitUntilQuiescent()
		if status := c.getStatus(0, 1); len(status.Voters) != 3 || !slices.Equal(status.Learners, c.collectNodeIDs(3)) {
			t.Fatalf("status is %+v, expected node 3 as a learner", status)
		}
		setLearners(11)
		c.waitUntilPlaced(0, 1, 2)
	})
}

func TestHandoverMovesEveryLeadershipAndKeepsItAway(t *testing.T) {
	runWithQuiescentCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.getHost(0).HandOverLeadership(t.Context())
		c.waitUntilLedByOthers(0)
		c.requireValues(1, c.appendValues(1, 1, 0), 0)
		time.Sleep(observationPeriod)
		c.waitUntilLedByOthers(0)
	})
}

func TestHeartbeatsAreDelayedUnlessPeerNeedsThem(t *testing.T) {
	for name, test := range map[string]struct {
		isQuiescent, isPeerQuiescent, wasQuiescent, isUnanswered bool
		expectedTick                                             int64
	}{
		"awake":             {expectedTick: heartbeatTicks},
		"quiescing":         {isQuiescent: true, wasQuiescent: true, expectedTick: heartbeatTicks},
		"unanswered":        {isUnanswered: true, expectedTick: testTiming.MaxHeartbeatTicks},
		"just woken":        {wasQuiescent: true, expectedTick: testTiming.MaxHeartbeatTicks},
		"already quiescent": {isQuiescent: true, isPeerQuiescent: true, expectedTick: testTiming.MaxHeartbeatTicks},
	} {
		g := &Group{tick: heartbeatTicks, timing: testTiming}
		g.quiescence = quiescenceTracker{group: g, isQuiescent: test.isQuiescent}
		peer := &peerState{isQuiescent: test.isPeerQuiescent, lastHeartbeat: sentHeartbeat{wasQuiescent: test.wasQuiescent, isUnanswered: test.isUnanswered}}
		for g.tick < electionTicks && !g.quiescence.recordHeartbeat(peer) {
			g.tick += heartbeatTicks
		}
		if g.tick != test.expectedTick || !peer.lastHeartbeat.isUnanswered {
			t.Errorf("%s: the heartbeat %+v was sent at tick %d, expected %d", name, peer.lastHeartbeat, g.tick, test.expectedTick)
		}
	}
}

func TestOvertakenCommitIndexLeavesFollowerQuiescent(t *testing.T) {
	for expected, body := range map[bool]*pb.RaftProtocolMessage{true: {}, false: {Entries: []*pb.RaftEntry{{}}}} {
		g := &Group{state: &pb.RaftReplicaState{Term: 2, LastIndex: 5}}
		g.quiescence = quiescenceTracker{group: g, isQuiescent: true}
		body.Type, body.Term, body.Index = int32(raftpb.MsgApp), 2, 5
		if g.quiescence.followQuiescence(&peerState{}, body); g.quiescence.isQuiescent != expected {
			t.Errorf("after an append of %d entries, isQuiescent is %t", len(body.Entries), g.quiescence.isQuiescent)
		}
	}
}
