package changelog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/recovery"
)

const testRecoveryNumber = 7

func (c *testCluster) planRecovery(groupID GroupID, reachableNodes ...int) *recovery.Plan {
	var reports []*pb.RaftReplicaReport
	for _, nodeIndex := range reachableNodes {
		for _, report := range c.getHost(nodeIndex).InspectReplicas() {
			if GroupID(report.GroupId) == groupID {
				reports = append(reports, report)
			}
		}
	}
	return recovery.Planner{Number: testRecoveryNumber}.PlanGroup(reports)
}

func (c *testCluster) sendRecovery(nodeIndex int, groupID GroupID, plan *recovery.Plan) {
	c.requireNoError(c.getHost(nodeIndex).RecoverGroups(c.t.Context(), &pb.RecoverNodeRequest{
		RecoveryNumber: testRecoveryNumber, Memberships: map[uint32]*pb.RaftMembership{uint32(groupID): plan.Membership},
	}))
}

// recoverGroup returns the plan of the round in which the group has a leader.
func (c *testCluster) recoverGroup(groupID GroupID, reachableNodes ...int) (plan *recovery.Plan) {
	c.t.Helper()
	c.waitUntil("the group is recovered", func() bool {
		plan = c.planRecovery(groupID, reachableNodes...)
		for _, nodeIndex := range reachableNodes {
			if len(plan.Recipients) > 0 {
				c.sendRecovery(nodeIndex, groupID, plan)
			}
		}
		return plan.Leader != 0
	})
	return plan
}

func TestRecoveryEndsWaitForLostVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 3, 0)
	c.cutPower(nodeA, nodeB, nodeC)
	c.startNode(nodeB, nodeC)
	c.requireNoService(1, nodeB, nodeC)
	c.recoverGroup(1, nodeB, nodeC)
	c.requireValues(1, acknowledged, nodeB, nodeC)
}

func TestRecoveredLeaderRefusesProposalThatWasCheckedEarlier(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.stopNode(nodeB, nodeC)
	c.recoverGroup(1, nodeA)
	_, err := c.getHost(nodeA).GetGroup(1).ProposeUnlessRecovered(t.Context(), []byte("late"), ClassUrgent, 0)
	require.ErrorContains(t, err, "has been recovered during the request")
}

func TestRecoveryReplacesLostMajority(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		c := startCluster(t, 1, replicaCount, replicaCount, 1, nil)
		allNodes := []int{0, 1, 2, 3, 4}[:replicaCount]
		reachableNodes, lost := allNodes[:replicaCount/2], allNodes[replicaCount/2:]
		acknowledged := c.appendValues(1, 3, 0)
		c.requireValues(1, acknowledged, allNodes...)
		c.stopNode(lost...)
		c.recoverGroup(1, reachableNodes...)
		acknowledged = append(acknowledged, c.appendValues(1, 3, 0)...)
		c.stopNode(reachableNodes...)
		for _, nodeIndex := range lost {
			c.eraseDisk(nodeIndex)
		}
		c.startNode(allNodes...)
		c.setPlacement(allNodes...)
		c.waitUntilPlaced(allNodes...)
		c.requireValues(1, acknowledged, allNodes...)
	}
}

func TestRecoveryElectsNoReachableNodeThatItHasNotReached(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 5, 1, nil)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), 0, 1, 2, 3, 4)
	c.stopNode(2, 3, 4)
	c.waitUntil("both reachable nodes have lost the leader", func() bool { return len(c.planRecovery(1, 0, 1).Recipients) > 0 && c.getStatus(1, 1).Leader == 0 })
	// A replica without a leader queries its peers, and would learn of the recovery from a reply.
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		return path.to != c.nodes[1].address || message.GetReply() == nil
	})
	c.sendRecovery(0, 1, c.planRecovery(1, 0, 1))
	c.requireNoService(1, 0)
	c.sendRecovery(1, 1, c.planRecovery(1, 0, 1))
	c.network.filterMessage.Store(nil)
	c.recoverGroup(1, 0, 1)
	c.requireValues(1, acknowledged, 0, 1)
	require.Len(t, c.getStatus(1, 1).Voters, 2)
	require.EqualValues(t, testRecoveryNumber, c.getStatus(1, 1).RecoveryNumber)
}

func TestRecoveryDropsReplyOfLostVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 3, 0)
	c.cutPower(nodeA, nodeB)
	c.startNode(nodeB)
	rebooted, _ := c.findReplica(nodeB, 1)
	rebooted.update(func() {
		term := rebooted.state.Term + 100
		rebooted.freshness.receiveStateReply(raftgroup.NewMemberID(c.nodes[nodeA].id, 0), &pb.RaftStateReply{Nonce: rebooted.freshness.verifier.Nonce, Term: term, LastTerm: term, LastIndex: 100})
	})
	c.requireNoService(1, nodeB, nodeC)
	c.recoverGroup(1, nodeB, nodeC)
	c.requireValues(1, acknowledged, nodeB, nodeC)
}

func TestRecoveryExcludesVoterThatItsNodeLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 2, 1, nil)
	oldDisk := c.copyDisk(nodeC)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA)
	c.stopNode(nodeB, nodeC)
	c.nodes[nodeC].disk = oldDisk
	c.startNode(nodeC)
	c.recoverGroup(1, nodeA, nodeC)
	c.requireValues(1, acknowledged, nodeA, nodeC)
}

func TestRecoveryKeepsEntriesThatOnlyLearnerHas(t *testing.T) {
	const learner = 3
	for name, reachableNodes := range map[string][]int{"a lagging voter": {nodeC, learner}, "no voter": {learner}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 4, 3, 1, nil)
			c.addLearner(learner)
			c.stopNode(nodeC)
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), learner)
			c.stopNode(nodeA, nodeB, learner)
			c.startNode(reachableNodes...)
			c.recoverGroup(1, reachableNodes...)
			c.requireValues(1, acknowledged, reachableNodes...)
			c.cutPower(reachableNodes...)
			c.startNode(reachableNodes...)
			c.requireValues(1, acknowledged, reachableNodes...)
		})
	}
}

func TestLeaderPadsLogToIndexOfRecoveredMembership(t *testing.T) {
	t.Parallel()
	const lostEntryCount = 200_000
	c := startCluster(t, 1, 5, 3, 1, nil)
	acknowledged := c.appendValues(1, 3, 0)
	c.requireValues(1, acknowledged, nodeC)
	c.cutPower(nodeA, nodeB)
	g, _ := c.findReplica(nodeC, 1)
	g.update(func() {
		later := g.state.Membership.CloneVT()
		later.Index = g.state.LastIndex + lostEntryCount
		g.adoptMembership(later)
	})
	c.recoverGroup(1, nodeC)
	c.setPlacement(nodeC, 3, 4)
	c.waitUntilPlaced(nodeC, 3, 4)
	c.requireValues(1, acknowledged, nodeC, 3, 4)
}

func TestRecoveryKeepsEntriesThatOnlyRemovedVoterHas(t *testing.T) {
	const added = 3
	runWithQuiescentCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
		c.stopNode(nodeC)
		acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB)
		diskBeforeRemoval := c.copyDisk(nodeA)
		c.setPlacement(nodeB, nodeC, added)
		var moved *pb.RaftMembership
		c.waitUntil("the move has ended", func() bool {
			g, _ := c.findReplica(nodeB, 1)
			g.update(func() { moved = g.state.Membership })
			return !slices.Contains(raftgroup.CollectNodeIDs(raftgroup.ListMembers(moved)), c.nodes[nodeA].id)
		})
		c.stopNode(nodeA, nodeB, added)
		c.startNode(nodeC)
		lagging, _ := c.findReplica(nodeC, 1)
		lagging.update(func() { lagging.learnMembership(moved) })
		c.nodes[nodeA].disk = diskBeforeRemoval
		c.startNode(nodeA)
		c.requireNoService(1, nodeA, nodeC)
		require.NotNil(t, c.getHost(nodeA).GetGroup(1), "a member that lacks its entries has removed the replica")
		c.recoverGroup(1, nodeA, nodeC)
		c.requireValues(1, acknowledged, nodeC)
		c.setPlacement(nodeC)
		c.waitUntilPlaced(nodeC)
	})
}
