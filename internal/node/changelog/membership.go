package changelog

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const memberSuffixBits = 24

// memberID is a replica's ID in Raft: a NodeID and a suffix, which is 0 for the replicas of
// Bootstrap and otherwise random. A member that has lost its state never returns under its ID.
type memberID uint64

func newMemberID(nodeID NodeID, suffix uint64) memberID {
	return memberID(uint64(nodeID)<<memberSuffixBits | suffix)
}

func (m memberID) getNodeID() NodeID { return NodeID(m >> memberSuffixBits) }

// collectNodeIDs returns the distinct nodes of members.
func collectNodeIDs(members []uint64) (nodes []NodeID) {
	for _, member := range members {
		if nodeID := memberID(member).getNodeID(); !slices.Contains(nodes, nodeID) {
			nodes = append(nodes, nodeID)
		}
	}
	return nodes
}

// listVoterNodes returns the node of each voter, as local reports them. A member that its node has
// forgotten must pass neither for its replacement nor for nothing: it still counts in the quorum.
func listVoterNodes(voters []uint64, local memberID) (nodes []NodeID) {
	for _, voter := range voters {
		if nodeID := memberID(voter).getNodeID(); nodeID != local.getNodeID() || slices.Contains(voters, uint64(local)) {
			nodes = append(nodes, nodeID)
		}
	}
	return nodes
}

func listMembers(membership *pb.RaftMembership) []uint64 {
	return slices.Concat(membership.GetVoters(), membership.GetLearners())
}

func containsMember(membership *pb.RaftMembership, member memberID) bool {
	return slices.Contains(listMembers(membership), uint64(member))
}

// subtractMembers returns a copy of members without removed.
func subtractMembers(members []uint64, removed ...uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(members), func(member uint64) bool { return slices.Contains(removed, member) })
}

// mergeMemberships returns the newer of two committed memberships, with the recoveries
// of both. It returns current if that leaves no voter.
func mergeMemberships(current, other *pb.RaftMembership) *pb.RaftMembership {
	merged := current.CloneVT()
	if other.GetIndex() > current.Index {
		merged = other.CloneVT()
		merged.Forks = mergeForks(current.Forks, merged.Forks)
	}
	merged.Incarnations = nil
	if mergeRecoveries(merged, current, other); len(merged.Voters) == 0 {
		return current
	}
	return merged
}

// proposeMembership proposes next, which must differ from the current membership in one learner, or enter or
// leave a joint one. The entry holds all of next, so that a replica can adopt it without having applied the earlier ones.
func (g *Group) proposeMembership(next *pb.RaftMembership) {
	next.PlacementVersion = max(next.PlacementVersion, g.placement.version)
	change := buildConfChange(g.state.Membership, next)
	change.Context = encodeMessage(g.host.attachIncarnations(next))
	if g.node.ProposeConfChange(change) == nil {
		g.logger.Info("proposed membership", "voters", collectNodeIDs(next.Voters), "learners", collectNodeIDs(next.Learners), "is_joint", isJoint(next))
	}
}

// decodeMembershipChange panics with a logFailure if entry is malformed.
func decodeMembershipChange(entry *raftpb.Entry) *pb.RaftMembership {
	change, membership := &raftpb.ConfChangeV2{}, &pb.RaftMembership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = membership.UnmarshalVT(change.GetContext())
	}
	if err != nil {
		panic(logFailure{fmt.Errorf("%w: membership change at index %d: %w", ErrCorrupt, entry.GetIndex(), err)})
	}
	membership.Index = entry.GetIndex()
	return membership
}

// findCommittedMembership includes changes that are committed but not applied yet.
func (g *Group) findCommittedMembership() *pb.RaftMembership {
	return g.findMembershipAt(g.state.CommitIndex)
}

// findMembershipAt returns the last membership of the log up to index, or the adopted one if that is later.
func (g *Group) findMembershipAt(index uint64) *pb.RaftMembership {
	membership := g.state.Membership
	for _, next := range g.log.readMemberships(membership.GetIndex(), index) {
		membership = mergeMemberships(membership, next)
	}
	return membership
}

// learnMembership adopts a committed membership that a peer names. A leader needs no such help.
func (g *Group) learnMembership(membership *pb.RaftMembership) {
	if !g.isLeader() {
		g.adoptMembership(membership)
	}
}

// adoptMembership switches to a committed membership if it is newer, and removes this replica if it
// is no longer a member. The membership may be ahead of the log: a majority of it overlaps the
// majority that committed it, so this replica cannot win an election until it has that entry.
func (g *Group) adoptMembership(membership *pb.RaftMembership) {
	g.host.learnIncarnations(membership.GetIncarnations()...)
	if !g.isInitialized() || g.isStopped || g.isRemoved {
		return
	}
	merged := mergeMemberships(g.state.Membership, membership)
	switch {
	case merged.EqualVT(g.state.Membership):
	case containsMember(merged, g.memberID):
		g.configureRaft(merged)
		g.writeState(nil)
	default:
		g.removeAfterSettlingForks(merged)
	}
}

func (g *Group) configureRaft(next *pb.RaftMembership) {
	for _, change := range planConfChanges(g.state.Membership, next) {
		g.node.ApplyConfChange(change)
	}
	g.state.Membership = next
	maps.DeleteFunc(g.peers, func(member memberID, _ *peerState) bool { return !containsMember(next, member) })
}
