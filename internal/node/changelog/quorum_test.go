package changelog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/leadership"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// listAppendedMemberships returns the memberships among the entries of message.
func listAppendedMemberships(message *pb.RaftMessage) (memberships []*pb.RaftMembership) {
	if body := message.GetProtocol(); body != nil {
		for _, entry := range convertToRaftEntries(body.GetEntries()) {
			if entry.GetType() == raftpb.EntryConfChangeV2 {
				memberships = append(memberships, decodeMembershipChange(entry))
			}
		}
	}
	return memberships
}

// filterFromMembership applies filter from the first message on that carries a membership which isAwaited accepts.
func (c *testCluster) filterFromMembership(isAwaited func(*pb.RaftMembership) bool, filter messageFilter) (hasStarted func() bool) {
	var isActive atomic.Bool
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		if slices.ContainsFunc(listAppendedMemberships(message), isAwaited) {
			isActive.Store(true)
		}
		return !isActive.Load() || filter(path, message)
	})
	return isActive.Load
}

func (c *testCluster) newIsolatingFilter(nodeIndexes ...int) messageFilter {
	return func(path link, _ *pb.RaftMessage) bool {
		return !slices.ContainsFunc(nodeIndexes, func(i int) bool { return path.from == c.nodes[i].address || path.to == c.nodes[i].address })
	}
}

func hasVoterOn(nodeID NodeID) func(*pb.RaftMembership) bool {
	return func(membership *pb.RaftMembership) bool {
		return slices.Contains(raftgroup.CollectNodeIDs(membership.Voters), nodeID)
	}
}

func drawMembership(random *rand.Rand) *pb.RaftMembership {
	membership := &pb.RaftMembership{}
	for _, index := range random.Perm(7)[:1+random.IntN(5)] {
		membership.Voters = append(membership.Voters, uint64(index+1))
	}
	addedCount := random.IntN(len(membership.Voters))
	membership.AddedVoters, membership.RemovedVoters = membership.Voters[:addedCount], membership.Voters[addedCount:][:random.IntN(len(membership.Voters)-addedCount+1)]
	raftgroup.RemoveExcluded(membership)
	return raftgroup.MergeMemberships(membership, &pb.RaftMembership{Excluded: []uint64{1 + random.Uint64N(9), 1 + random.Uint64N(9)}})
}

func TestRaftReachesAnyMembershipFromAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	current := drawMembership(random)
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: &groupLog{state: &pb.RaftReplicaState{Membership: current}}, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, MaxInflightMsgs: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	actual := raftgroup.ConvertToConfState(current)
	for range 2000 {
		next := drawMembership(random)
		for _, change := range raftgroup.PlanConfChanges(current, next) {
			actual = node.ApplyConfChange(change)
		}
		if err := actual.Equivalent(raftgroup.ConvertToConfState(next)); err != nil {
			t.Fatalf("from %v to %v: %v", current, next, err)
		}
		current = next
	}
}

func TestGroupSurvivesLossOfSourceAndTargetOfMove(t *testing.T) {
	for _, source := range []int{nodeA, nodeC} {
		t.Run(fmt.Sprint("source ", source), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 4, 3, 1, nil)
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			target := c.nodes[nodeD]
			c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
				return path.to != target.address || !slices.ContainsFunc(listAppendedMemberships(message), hasVoterOn(target.id))
			})
			others := slices.DeleteFunc([]int{nodeA, nodeB, nodeC}, func(nodeIndex int) bool { return nodeIndex == source })
			c.setPlacement(others[0], others[1], nodeD)
			c.waitUntil("the promotion is committed", func() bool { return slices.Contains(c.getStatus(nodeB, 1).Voters, target.id) })
			c.stopNode(source, nodeD)
			c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), others...)
		})
	}
}

func TestRebootedLearnerIsPromotedWithoutLostVoter(t *testing.T) {
	for name, isReplaced := range map[string]bool{"replaced voter": true, "silent voter": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 4, 3, 1, func(config *Config) { config.IsNodeReplaced = func(NodeID) bool { return isReplaced } })
			acknowledged := c.appendValues(1, 3, 0)
			c.stopNode(nodeC)
			c.addLearner(nodeD)
			c.requireValues(1, acknowledged, nodeD)
			c.rebootNode(nodeD)
			c.requireNoService(1, nodeD)
			c.setPlacement(nodeA, nodeB, nodeD)
			c.waitUntilPlaced(nodeA, nodeB, nodeD)
			c.requireValues(1, acknowledged, nodeD)
		})
	}
}

func TestReplacedVoterIsRemovedBeforeItsSuccessorExists(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3, 1, func(config *Config) { config.IsNodeReplaced = func(NodeID) bool { return true } })
	acknowledged := c.appendValues(1, 3, 0)
	c.stopNode(nodeC, nodeD)
	c.setPlacement(nodeA, nodeB, nodeD)
	c.waitUntilPlaced(nodeA, nodeB)
	c.rebootNode(nodeA)
	c.requireValues(1, acknowledged, nodeA, nodeB)
}

func TestReplacedVotersThatReturnKeepTheirReplicas(t *testing.T) {
	for _, replacedCount := range []int{1, 2} {
		t.Run(fmt.Sprint(replacedCount, " of two silent voters"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 5, 3, 1, func(config *Config) { config.IsNodeReplaced = func(NodeID) bool { return true } })
			c.stopNode(nodeD, nodeE)
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			leaderIndex := c.waitForLeader(1)
			c.network.setFilter(c.newIsolatingFilter(nodeA, nodeB, nodeC))
			c.setPlacement(leaderIndex, nodeD, []int{(leaderIndex + 1) % 3, nodeE}[replacedCount-1])
			c.waitUntil("the leader steps down", func() bool { return !c.getStatus(leaderIndex, 1).IsLeader })
			group, _ := c.findReplica(leaderIndex, 1)
			group.update(func() {
				if last := group.findMembershipAt(group.state.LastIndex); raftgroup.IsJoint(last) {
					t.Errorf("the log holds the membership %v, expected no removal", last)
				}
			})
			c.setPlacement(nodeA, nodeB, nodeC)
			c.network.filterMessage.Store(nil)
			acknowledged = append(acknowledged, c.appendValues(1, 1, 0)...)
			c.stopNode(leaderIndex)
			c.requireValues(1, acknowledged, (leaderIndex+1)%3, (leaderIndex+2)%3)
		})
	}
}

// No leader proposes its own removal, but a voter that holds it can be elected.
func TestLeaderWhoseLogHoldsItsRemovalRefusesProposals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	var leaderIndex int
	c.waitUntil("the removal is appended", func() (isAppended bool) {
		leaderIndex = c.waitForLeader(1)
		leader := c.getHost(leaderIndex).GetGroup(1)
		leader.update(func() {
			if isAppended = leader.isLeader() && leader.placement.hasAppliedMemberships() && leader.node.BasicStatus().LeadTransferee == 0; isAppended {
				c.setIsolated(leaderIndex, true)
				// A planned transfer, which is not carried out, keeps the policy from starting another.
				leader.leadership.policy.PlanTransfer(leadership.Status{Progress: leadership.Progress{Tick: leader.tick}, Followers: []leadership.Follower{{ID: 1, HealthyTicks: electionTicks}}}, []uint64{1})
				leader.configureRaft(raftgroup.EnterJoint(leader.state.Membership, nil, []uint64{uint64(leader.memberID)}))
				leader.placement.proposeMembership(raftgroup.LeaveJoint(leader.state.Membership))
			}
		})
		return isAppended
	})
	if _, _, err := c.proposeValue(leaderIndex, 1, 0); !apierror.HasCode(err, apierror.NotLeader) {
		t.Fatalf("Propose returned %v, expected NotLeader", err)
	}
}

// startWithUnconfirmedRemoval moves B's replica to D while C is down. D has acknowledged the entry that removes B,
// but does not know of its commit, and A is stopped.
func startWithUnconfirmedRemoval(t *testing.T) (c *testCluster, acknowledged []uint64) {
	t.Parallel()
	c = startCluster(t, 1, 4, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 1, 0), nodeC)
	c.stopNode(nodeC)
	acknowledged = c.appendValues(1, 3, 0)
	var removalIndex atomic.Uint64
	isRemoval := func(membership *pb.RaftMembership) bool {
		if !hasVoterOn(c.nodes[nodeB].id)(membership) {
			removalIndex.CompareAndSwap(0, membership.Index)
		}
		return removalIndex.Load() != 0
	}
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		body := message.GetProtocol()
		if path.to != c.nodes[nodeD].address {
			return true
		} else if body != nil && (removalIndex.Load() != 0 || slices.ContainsFunc(listAppendedMemberships(message), isRemoval)) {
			body.Commit = min(body.Commit, removalIndex.Load()-1)
		}
		return body != nil && raftpb.MessageType(body.Type) != raftpb.MsgPreVoteResp && raftpb.MessageType(body.Type) != raftpb.MsgTimeoutNow
	})
	c.setPlacement(nodeA, nodeC, nodeD)
	c.waitUntil("B is removed", func() bool { return c.getHost(nodeB).GetGroup(1) == nil })
	c.stopNode(nodeA)
	return c, acknowledged
}

func TestLeaderSendsSnapshotBeforeItHasAppliedItsMembership(t *testing.T) {
	c, acknowledged := startWithUnconfirmedRemoval(t)
	c.stopNode(nodeD)
	c.network.filterMessage.Store(nil)
	c.startNode(nodeC, nodeD)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeC, nodeD)
}
