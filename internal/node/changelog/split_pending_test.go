package changelog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const nodeD, nodeE = 3, 4

func (n *testNetwork) setFilter(filter messageFilter) { n.filterMessage.Store(&filter) }

// withholdCommitIndex lets a node acknowledge the entries of the parent, but neither learn of their commit nor
// be elected. The child's messages are dropped. It lasts until the filter is replaced.
func (c *testCluster) withholdCommitIndex(nodeIndex int) {
	address := c.nodes[nodeIndex].address
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		body := message.GetProtocol()
		if isParent := GroupID(message.GroupId) == parentID; !isParent || path.to != address {
			return isParent
		} else if body == nil {
			return false
		}
		body.Commit = 0
		return raftpb.MessageType(body.Type) != raftpb.MsgPreVoteResp && raftpb.MessageType(body.Type) != raftpb.MsgTimeoutNow
	})
	// The restart ends any leadership of the node.
	c.stopNode(nodeIndex)
	c.startNode(nodeIndex)
}

// startWithUnappliedSplit commits a split that A has applied, that the stopped B holds only in its log, and
// that the stopped C lacks. The child on A is stopped, so it sends no snapshot.
func startWithUnappliedSplit(t *testing.T, nodeCount int) (c *testCluster, inherited []uint64) {
	c, inherited = startParent(t, 1, nodeCount)
	c.stopNode(nodeC)
	c.withholdCommitIndex(nodeB)
	c.waitUntil("the split is committed", c.proposeSplit)
	// A leader that remembers the log of B would send the commit index in a heartbeat.
	c.stopNode(nodeB, nodeA)
	c.network.filterMessage.Store(nil)
	c.startNode(nodeA)
	c.stopReplica(nodeA, childID)
	return c, inherited
}

func (c *testCluster) stopReplica(nodeIndex int, groupID GroupID) {
	group, _ := c.findReplica(nodeIndex, groupID)
	group.update(group.stopReplica)
}

// truncateAppliedEntries discards all entries that a replica has applied, so that a follower needs a snapshot.
func (c *testCluster) truncateAppliedEntries(group *Group) {
	index := group.GetStatus().AppliedIndex
	c.requireNoError(group.applier.syncStateMachine())
	group.update(func() { group.vacateSegments(0, index) })
}

// moveParent gives the parent, but not the child, another placement, and waits until the first node has reached it.
func (c *testCluster) moveParent(version uint64, nodeIndexes ...int) {
	nodes := c.collectNodeIDs(nodeIndexes...)
	c.waitUntil("the parent has moved", func() (hasMoved bool) {
		for nodeIndex := range c.nodes {
			if parent, _ := c.findReplica(nodeIndex, parentID); parent != nil {
				parent.SetPlacement(c.placementVersion+version, nodes)
			}
		}
		if first, _ := c.findReplica(nodeIndexes[0], parentID); first != nil {
			first.update(func() { hasMoved = first.isLeader() && first.placement.hasSettledVoters() })
		}
		return hasMoved
	})
}

func TestInitialVoterAppliesSplitEntryBeforeItAcceptsSnapshot(t *testing.T) {
	c, inherited := startWithUnappliedSplit(t, 3)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeC)
	c.appendValues(parentID, 1, 0)
	c.stopNode(nodeC)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeB)
	c.requireValues(parentID, nil, nodeB)
	c.stopNode(nodeA)
	c.startNode(nodeC)
	c.requireValues(childID, inherited, nodeB, nodeC)
}

func TestInitialVoterAppliesSplitEntryBeforeItsRemoval(t *testing.T) {
	c, inherited := startWithUnappliedSplit(t, 4)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeC)
	c.moveParent(1, nodeA, nodeC, nodeD)
	c.stopNode(nodeA)
	c.startNode(nodeB)
	c.requireValues(childID, inherited, nodeB, nodeC)
	c.waitUntil("B has removed the parent", func() bool { return c.getHost(nodeB).GetGroup(parentID) == nil })
}

// C learns of its removal from the tombstone of B.
func TestRemovedInitialVoterWithoutSplitEntryCreatesEmptyVoter(t *testing.T) {
	c, inherited := startParent(t, 1, 5)
	c.stopNode(nodeC)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.moveParent(1, nodeA, nodeB, nodeD)
	c.moveParent(2, nodeA, nodeD, nodeE)
	c.waitUntil("B has removed the parent", func() bool { return c.getHost(nodeB).GetGroup(parentID) == nil })
	c.stopNode(nodeA, nodeD, nodeE)
	c.startNode(nodeC)
	c.requireValues(childID, append(inherited, c.appendValues(childID, 1, 0)...), nodeB, nodeC)
}

func TestRemoveObsoleteReplicaKeepsReplicaWithState(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	c.requireValues(parentID, inherited, nodeA)
	host := c.getHost(nodeA)
	parent := host.GetGroup(parentID)
	voters := parent.GetInitialMembers().Voters
	c.requireNoError(parent.splits.applyPendingSplits(t.Context(), []*pb.RaftSplit{{GroupId: uint32(childID), Index: 1 << 20, Voters: voters}}))
	grandchild := &pb.RaftMembership{Voters: voters, Ancestors: []uint32{uint32(childID), uint32(parentID)}}
	if _, err := host.createReplica(0, childID+1, grandchild); !apierror.HasCode(err, apierror.ReplicaNotReady) {
		t.Fatalf("createReplica returned %v beside an empty ancestor, expected ReplicaNotReady", err)
	}
	for _, group := range host.GetGroups() {
		group.RemoveObsoleteReplica()
	}
	_, err := host.createReplica(0, childID+1, grandchild)
	c.requireNoError(err)
	if host.GetGroup(parentID) != parent {
		t.Fatal("RemoveObsoleteReplica removed a replica with state")
	}
}

func TestRemovedInitialVoterIsNoSecondOldDisk(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	c.stopNode(nodeC)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireValues(childID, inherited, nodeB)
	oldDisk := c.copyDisk(nodeB)
	inherited = append(inherited, c.appendValues(childID, 1, 0)...)
	c.moveParent(1, nodeA, nodeB, nodeD)
	c.stopNode(nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.startNode(nodeB, nodeC)
	c.requireValues(childID, inherited, nodeA, nodeB, nodeC)
}

// An uncommitted entry can have the index and the voters of the committed split, but follow other values.
func TestInitialVoterIgnoresSplitEntryOfAnotherTerm(t *testing.T) {
	c, _ := startParent(t, 1, 3)
	var parent *Group
	var initial InitialMembers
	var leaderIndex int
	var splitIndex uint64
	c.waitUntil("an isolated leader has appended a split", func() bool {
		c.setIsolated(leaderIndex, false)
		c.appendValues(parentID, 1, 0)
		leaderIndex = c.waitForLeader(parentID)
		c.setIsolated(leaderIndex, true)
		parent, _ = c.findReplica(leaderIndex, parentID)
		initial = parent.GetInitialMembers()
		return apierror.HasCode(proposeSplitEntry(parent, initial), apierror.Unavailable)
	})
	parent.update(func() { splitIndex = parent.state.LastIndex })
	committed := &pb.RaftSplit{GroupId: uint32(childID), Index: splitIndex, Term: initial.Term + 1, Voters: initial.Voters}
	c.requireNoError(parent.splits.applyPendingSplits(t.Context(), []*pb.RaftSplit{committed}))
	if status, split := parent.GetStatus(), c.getStatus(leaderIndex, childID); status.CommitIndex >= splitIndex || split.ID != childID || split.AppliedIndex != 0 {
		t.Fatalf("the parent is %+v and the split %+v, expected entry %d to be uncommitted and an empty split", status, split, splitIndex)
	}
}

func TestSplitAndMembershipChangeExcludeEachOther(t *testing.T) {
	c, _ := startParent(t, 1, 3)
	var leader *Group
	// Without acknowledgements, a leader keeps its role but commits nothing.
	stallCommits := func() (isStable bool) {
		c.network.filterMessage.Store(nil)
		c.appendValues(parentID, 1, 0)
		leader = c.getHost(c.waitForLeader(parentID)).GetGroup(parentID)
		c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			return raftpb.MessageType(message.GetProtocol().GetType()) != raftpb.MsgAppResp
		})
		leader.update(func() { isStable = leader.placement.canChangeMembership() })
		return isStable
	}
	c.waitUntil("a split is pending", func() bool {
		return stallCommits() && apierror.HasCode(proposeSplitEntry(leader, leader.GetInitialMembers()), apierror.Unavailable)
	})
	leader.update(func() {
		if leader.placement.canChangeMembership() {
			t.Error("the leader would change the membership before it has applied the split")
		}
	})
	c.waitUntil("a membership is pending", func() (isPending bool) {
		return stallCommits() && leader.update(func() {
			if isPending = leader.placement.canChangeMembership() && leader.node.BasicStatus().LeadTransferee == 0; isPending {
				next := leader.state.Membership.CloneVT()
				next.Learners = []uint64{uint64(raftgroup.NewMemberID(1, 1))}
				leader.placement.proposeMembership(next)
			}
		}) && isPending
	})
	if err := proposeSplitEntry(leader, leader.GetInitialMembers()); err == nil || apierror.HasCode(err, apierror.Unavailable) {
		t.Fatalf("ProposeSplit returned %v, expected a refusal", err)
	}
}
