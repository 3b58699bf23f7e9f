package changelog

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// D's token names B, which has left and does not answer. D then holds the only copy of the values.
func TestReplicaKeepsItsLogWhileItsTokenHolderIsAway(t *testing.T) {
	c, acknowledged := startWithUnconfirmedRemoval(t)
	group, _ := c.findReplica(nodeD, 1)
	token := &pb.RaftShutdownToken{HolderNodeId: uint64(c.nodes[nodeB].id), Incarnation: uint64(group.host.incarnations.own), Segment: 1}
	group.update(func() { group.freshness.stopWithToken(token, raftgroup.NewMemberID(c.nodes[nodeB].id, 0)) })
	c.requireNoError(group.host.waitUntilDurable(group.host.appendRecords()))
	c.stopNode(nodeB, nodeD)
	c.network.filterMessage.Store(nil)
	c.startNode(nodeA, nodeD)
	c.requireNoService(1, nodeA, nodeD)
	if status := c.getStatus(nodeD, 1); !status.Unproven {
		t.Fatalf("the status of D is %+v, expected an unproven replica", status)
	}
	c.stopNode(nodeA)
	c.startNode(nodeB, nodeC)
	c.requireValues(1, acknowledged, nodeC, nodeD)
}

// startWithRemovedHolder stops B, whose token C holds, and then moves the replica of C to D.
func startWithRemovedHolder(t *testing.T) (c *testCluster, acknowledged []uint64) {
	t.Parallel()
	c = startCluster(t, 1, 4, 3, 1, nil)
	acknowledged = c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.stopNode(nodeA)
	c.stopWithToken()
	c.startNode(nodeA)
	c.setPlacement(nodeA, nodeB, nodeD)
	c.waitUntil("C is removed", func() bool { return !slices.Contains(c.getStatus(nodeA, 1).Voters, c.nodes[nodeC].id) })
	return c, acknowledged
}

func TestMarkProvesReplicaWhoseTokenHolderWasRemoved(t *testing.T) {
	c, acknowledged := startWithRemovedHolder(t)
	c.stopNode(nodeC, nodeD)
	c.startNode(nodeB)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeA, nodeB)
}

// B has run without C's knowledge, so C must not redeem the token for an old disk of B.
func TestRemovedHolderRedeemsNoTokenAfterReboot(t *testing.T) {
	c, _ := startWithRemovedHolder(t)
	diskWithToken := c.copyDisk(nodeB)
	c.setIsolated(nodeC, true)
	c.stopNode(nodeD)
	c.startNode(nodeB)
	acknowledged := c.appendValues(1, 1, 0)
	c.stopNode(nodeA, nodeB)
	c.setIsolated(nodeC, false)
	c.nodes[nodeB].disk = diskWithToken
	c.rebootNode(nodeB)
	group, _ := c.findReplica(nodeB, 1)
	c.waitUntil("C has answered", func() (hasAnswered bool) {
		group.update(func() { hasAnswered = group.state.ShutdownToken == nil })
		return hasAnswered
	})
	c.startNode(nodeD)
	c.requireNoService(1, nodeB, nodeD)
	c.startNode(nodeA)
	c.requireValues(1, acknowledged, nodeB, nodeD)
}

// The source B or the leader C stops during a move, while only C has appended its last membership.
func TestPlannedRebootDuringMoveNeedsNoDeadVoter(t *testing.T) {
	for name, scenario := range map[string]struct {
		stoppedIndex  int
		isMissedJoint bool
	}{
		"source before the joint membership": {nodeB, true}, "source before the final membership": {nodeB, false},
		"leader after the joint membership": {nodeC, true}, "leader after the final membership": {nodeC, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 4, 3, 1, nil)
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			c.stopNode(nodeA)
			isMissed := func(membership *pb.RaftMembership) bool {
				return hasVoterOn(c.nodes[nodeD].id)(membership) && raftgroup.IsJoint(membership) == scenario.isMissedJoint
			}
			var hasMissed atomic.Bool
			c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
				if slices.ContainsFunc(listAppendedMemberships(message), isMissed) {
					hasMissed.Store(true)
					return false
				}
				return true
			})
			c.setPlacement(nodeC, nodeA, nodeB)
			c.waitUntil("C leads", func() bool { return c.getStatus(nodeC, 1).IsLeader })
			c.setPlacement(nodeC, nodeA, nodeD)
			c.waitUntil("C has appended the membership", hasMissed.Load)
			c.network.setLinkCut(c.nodes[nodeB].address, c.nodes[nodeD].address, true)
			c.stopBesideDeadVoter(scenario.stoppedIndex, nodeA)
			c.setIsolated(nodeB, false)
			c.network.filterMessage.Store(nil)
			c.rebootNode(scenario.stoppedIndex)
			c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeC, nodeD)
		})
	}
}

// D stops as a learner, and B and C commit its promotion. The incoming half then needs D, since A is down.
func TestPlannedRebootOfMoveTargetNeedsNoDeadVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3, 1, nil)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.stopNode(nodeA)
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		return path.to != c.nodes[nodeD].address || message.GetReply() == nil && !slices.ContainsFunc(listAppendedMemberships(message), raftgroup.IsJoint)
	})
	c.setPlacement(nodeC, nodeA, nodeD)
	c.waitUntil("the promotion is committed", func() bool { return slices.Contains(c.getStatus(nodeC, 1).Voters, c.nodes[nodeD].id) })
	c.stopBesideDeadVoter(nodeD, nodeA)
	c.network.filterMessage.Store(nil)
	c.rebootNode(nodeD)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeC, nodeD)
}

func TestLeaderOfFiveVotersReplacesMemberWhoseTokenHolderIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 5, 1, nil)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeB, nodeC)
	for _, nodeIndex := range []int{nodeA, nodeD, nodeE} {
		c.network.setLinkCut(c.nodes[nodeB].address, c.nodes[nodeIndex].address, true)
	}
	group, _ := c.findReplica(nodeB, 1)
	c.waitUntil("B has a token", func() bool {
		c.getHost(nodeB).DepositShutdownTokens(t.Context())
		return group.context.Err() != nil
	})
	c.stopNode(nodeB, nodeC)
	c.setIsolated(nodeB, false)
	c.startNode(nodeB)
	placedNodes := []int{nodeA, nodeB, nodeD, nodeE, nodeE + 1}
	c.setPlacement(placedNodes...)
	c.waitUntilPlaced(placedNodes...)
	c.requireValues(1, acknowledged, nodeB)
}

func TestPlannedStopDuringSplitNeedsNoDeadVoter(t *testing.T) {
	for name, isRebooted := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c, inherited := startParent(t, 1, 3)
			c.stopNode(nodeA)
			c.withholdCommitIndex(nodeB)
			c.waitUntil("the split is committed", c.proposeSplit)
			parent, _ := c.findReplica(nodeB, parentID)
			parent.update(func() { parent.applier.isPaused = true })
			c.network.filterMessage.Store(nil)
			splitIndex := c.getStatus(nodeC, parentID).AppliedIndex
			c.waitUntil("B knows of the commit", func() bool { return parent.GetStatus().CommitIndex >= splitIndex })
			if c.stopWithToken(); isRebooted {
				c.rebootNode(nodeB)
			} else {
				c.startNode(nodeB)
			}
			c.requireValues(childID, append(inherited, c.appendValues(childID, 1, 0)...), nodeB, nodeC)
		})
	}
}
