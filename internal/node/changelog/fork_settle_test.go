package changelog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const nodeD, nodeE = 3, 4

func (n *testNetwork) setFilter(filter messageFilter) { n.filterMessage.Store(&filter) }

// withholdCommitIndex lets a node acknowledge the entries of the parent, but neither learn of their commit nor
// be elected. The fork's messages are dropped. It lasts until the filter is replaced.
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

// startWithUnappliedFork commits a fork that A has applied, that the stopped B holds only in its log, and
// that the stopped C lacks. The fork on A is stopped, so it sends no snapshot.
func startWithUnappliedFork(t *testing.T, nodeCount int) (c *testCluster, inherited []uint64) {
	c, inherited = startParent(t, 1, nodeCount)
	c.stopNode(nodeC)
	c.withholdCommitIndex(nodeB)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	// A leader that remembers the log of B would send the commit index in a heartbeat.
	c.stopNode(nodeB, nodeA)
	c.network.filterMessage.Store(nil)
	c.startNode(nodeA)
	c.stopReplica(nodeA, forkID)
	return c, inherited
}

func (c *testCluster) stopReplica(nodeIndex int, groupID GroupID) {
	group, _ := c.findReplica(nodeIndex, groupID)
	group.update(group.stopReplica)
}

// truncateAppliedEntries discards all entries that a replica has applied, so that a follower needs a snapshot.
func (c *testCluster) truncateAppliedEntries(group *Group) {
	index := group.GetStatus().AppliedIndex
	c.requireNoError(group.syncStateMachine(index))
	group.update(func() { group.vacateSegments(0, index) })
}

// moveParent gives the parent, but not the fork, another placement, and waits until the first node has reached it.
func (c *testCluster) moveParent(version uint64, nodeIndexes ...int) {
	nodes := c.collectNodeIDs(nodeIndexes...)
	c.waitUntil("the parent has moved", func() (hasMoved bool) {
		for nodeIndex := range c.nodes {
			if parent, _ := c.findReplica(nodeIndex, parentID); parent != nil {
				parent.SetPlacement(c.placementVersion+version, nodes)
			}
		}
		if first, _ := c.findReplica(nodeIndexes[0], parentID); first != nil {
			first.update(func() { hasMoved = first.isLeader() && first.hasSettledVoters() })
		}
		return hasMoved
	})
}

func TestFounderAppliesForkEntryBeforeItAcceptsSnapshot(t *testing.T) {
	c, inherited := startWithUnappliedFork(t, 3)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeC)
	c.appendValues(parentID, 1, 0)
	c.stopNode(nodeC)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeB)
	c.requireValues(parentID, nil, nodeB)
	c.stopNode(nodeA)
	c.startNode(nodeC)
	c.requireValues(forkID, inherited, nodeB, nodeC)
}

func TestFounderAppliesForkEntryBeforeItsRemoval(t *testing.T) {
	c, inherited := startWithUnappliedFork(t, 4)
	c.truncateAppliedEntries(c.getHost(nodeA).GetGroup(parentID))
	c.startNode(nodeC)
	c.moveParent(1, nodeA, nodeC, nodeD)
	c.stopNode(nodeA)
	c.startNode(nodeB)
	c.requireValues(forkID, inherited, nodeB, nodeC)
	c.waitUntil("B has removed the parent", func() bool { return c.getHost(nodeB).GetGroup(parentID) == nil })
}

// C learns of its removal from the tombstone of B.
func TestRemovedFounderWithoutForkEntryCreatesEmptyVoter(t *testing.T) {
	c, inherited := startParent(t, 1, 5)
	c.stopNode(nodeC)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.moveParent(1, nodeA, nodeB, nodeD)
	c.moveParent(2, nodeA, nodeD, nodeE)
	c.waitUntil("B has removed the parent", func() bool { return c.getHost(nodeB).GetGroup(parentID) == nil })
	c.stopNode(nodeA, nodeD, nodeE)
	c.startNode(nodeC)
	c.requireValues(forkID, append(inherited, c.appendValues(forkID, 1, 0)...), nodeB, nodeC)
}

func TestRemoveEmptyReplicaKeepsReplicaWithState(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	c.requireValues(parentID, inherited, nodeA)
	host := c.getHost(nodeA)
	parent := host.GetGroup(parentID)
	voters := parent.GetForkFounders().Voters
	c.requireNoError(parent.settleForks(t.Context(), []*pb.RaftFork{{GroupId: uint32(forkID), Index: 1 << 20, Voters: voters}}))
	grandchild := &pb.RaftMembership{Voters: voters, Ancestors: []uint32{uint32(forkID), uint32(parentID)}}
	if _, err := host.createReplica(forkID+1, grandchild); !apierror.HasCode(err, apierror.ReplicaNotReady) {
		t.Fatalf("createReplica returned %v beside an empty ancestor, expected ReplicaNotReady", err)
	}
	for _, group := range host.GetGroups() {
		group.RemoveEmptyReplica()
	}
	_, err := host.createReplica(forkID+1, grandchild)
	c.requireNoError(err)
	if host.GetGroup(parentID) != parent {
		t.Fatal("RemoveEmptyReplica removed a replica with state")
	}
}

func TestRemovedFounderIsNoSecondOldDisk(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	c.stopNode(nodeC)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.requireValues(forkID, inherited, nodeB)
	oldDisk := c.copyDisk(nodeB)
	inherited = append(inherited, c.appendValues(forkID, 1, 0)...)
	c.moveParent(1, nodeA, nodeB, nodeD)
	c.stopNode(nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.startNode(nodeB, nodeC)
	c.requireValues(forkID, inherited, nodeA, nodeB, nodeC)
}

// An uncommitted entry can have the index and the voters of the committed fork, but follow other values.
func TestFounderIgnoresForkEntryOfAnotherTerm(t *testing.T) {
	c, _ := startParent(t, 1, 3)
	var parent *Group
	var founders ForkFounders
	var leaderIndex int
	var forkIndex uint64
	c.waitUntil("an isolated leader has appended a fork", func() bool {
		c.setIsolated(leaderIndex, false)
		c.appendValues(parentID, 1, 0)
		leaderIndex = c.waitForLeader(parentID)
		c.setIsolated(leaderIndex, true)
		parent, _ = c.findReplica(leaderIndex, parentID)
		founders = parent.GetForkFounders()
		return apierror.HasCode(proposeForkEntry(parent, founders), apierror.Unavailable)
	})
	parent.update(func() { forkIndex = parent.state.LastIndex })
	committed := &pb.RaftFork{GroupId: uint32(forkID), Index: forkIndex, Term: founders.Term + 1, Voters: founders.Voters}
	c.requireNoError(parent.settleForks(t.Context(), []*pb.RaftFork{committed}))
	if status, fork := parent.GetStatus(), c.getStatus(leaderIndex, forkID); status.CommitIndex >= forkIndex || fork.ID != forkID || fork.AppliedIndex != 0 {
		t.Fatalf("the parent is %+v and the fork %+v, expected entry %d to be uncommitted and an empty fork", status, fork, forkIndex)
	}
}

func TestForkAndMembershipChangeExcludeEachOther(t *testing.T) {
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
		leader.update(func() { isStable = leader.canChangeMembership() })
		return isStable
	}
	c.waitUntil("a fork is pending", func() bool {
		return stallCommits() && apierror.HasCode(proposeForkEntry(leader, leader.GetForkFounders()), apierror.Unavailable)
	})
	leader.update(func() {
		if leader.canChangeMembership() {
			t.Error("the leader would change the membership before it has applied the fork")
		}
	})
	c.waitUntil("a membership is pending", func() (isPending bool) {
		return stallCommits() && leader.update(func() {
			if isPending = leader.canChangeMembership() && leader.node.BasicStatus().LeadTransferee == 0; isPending {
				next := leader.state.Membership.CloneVT()
				next.Learners = []uint64{uint64(newMemberID(1, 1))}
				leader.proposeMembership(next)
			}
		}) && isPending
	})
	if err := proposeForkEntry(leader, leader.GetForkFounders()); err == nil || apierror.HasCode(err, apierror.Unavailable) {
		t.Fatalf("ProposeFork returned %v, expected a refusal", err)
	}
}
