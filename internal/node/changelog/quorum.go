package changelog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Every change of voters passes through a joint membership, whose quorum is a majority of the voters before
// the change and a majority of those after it. Single steps would pass through four voters, of which one machine
// or zone can hold two, or reach two voters by a step that one old disk can undo.

func isJoint(membership *pb.RaftMembership) bool {
	return len(membership.GetAddedVoters()) > 0 || len(membership.GetRemovedVoters()) > 0
}

// listIncomingVoters returns the voters after the change that is in progress, if any.
func listIncomingVoters(membership *pb.RaftMembership) []uint64 {
	if !isJoint(membership) {
		return membership.GetVoters()
	}
	return subtractMembers(membership.Voters, membership.RemovedVoters...)
}

// listOutgoingVoters returns the voters before the change that is in progress, if any.
func listOutgoingVoters(membership *pb.RaftMembership) []uint64 {
	if !isJoint(membership) {
		return membership.GetVoters()
	}
	return subtractMembers(membership.Voters, membership.AddedVoters...)
}

func isMajority(voters []uint64, isCounted func(voter uint64) bool) bool {
	count := 0
	for _, voter := range voters {
		if isCounted(voter) {
			count++
		}
	}
	return count > len(voters)/2
}

// hasMajority reports whether the voters that isCounted selects are a quorum.
func hasMajority(membership *pb.RaftMembership, isCounted func(voter uint64) bool) bool {
	return isMajority(listIncomingVoters(membership), isCounted) && (!isJoint(membership) || isMajority(listOutgoingVoters(membership), isCounted))
}

// enterJoint returns the membership that starts to promote the learners added and to remove the voters removed.
func enterJoint(current *pb.RaftMembership, added, removed []uint64) *pb.RaftMembership {
	next := current.CloneVT()
	next.AddedVoters, next.RemovedVoters = added, removed
	next.Voters, next.Learners = append(next.Voters, added...), subtractMembers(next.Learners, added...)
	return next
}

// leaveJoint returns a copy of current that has only its incoming voters.
func leaveJoint(current *pb.RaftMembership) *pb.RaftMembership {
	next := current.CloneVT()
	next.Voters = listIncomingVoters(next)
	next.AddedVoters, next.RemovedVoters = nil, nil
	return next
}

// removeExcluded modifies membership. If one half loses all its voters, the other is the whole.
func removeExcluded(membership *pb.RaftMembership) {
	for _, members := range []*[]uint64{&membership.Voters, &membership.Learners, &membership.AddedVoters, &membership.RemovedVoters} {
		*members = subtractMembers(*members, membership.Excluded...)
	}
	if len(listIncomingVoters(membership)) == 0 || len(listOutgoingVoters(membership)) == 0 {
		membership.AddedVoters, membership.RemovedVoters = nil, nil
	}
}

func convertToConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: slices.Clone(listIncomingVoters(membership)), Learners: slices.Clone(membership.GetLearners()), AutoLeave: new(false)}
	if isJoint(membership) {
		state.VotersOutgoing = slices.Clone(listOutgoingVoters(membership))
	}
	return state
}

// listConfChanges returns the steps from current to next, neither of which is joint. Additions come first, so
// that no intermediate configuration is empty.
func listConfChanges(current, next *pb.RaftMembership) (changes []*raftpb.ConfChangeSingle) {
	addChanges := func(changeType raftpb.ConfChangeType, members []uint64) {
		for _, member := range members {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(member)})
		}
	}
	addChanges(raftpb.ConfChangeAddNode, subtractMembers(next.Voters, current.Voters...))
	addChanges(raftpb.ConfChangeAddLearnerNode, subtractMembers(next.Learners, current.Learners...))
	addChanges(raftpb.ConfChangeRemoveNode, subtractMembers(listMembers(current), listMembers(next)...))
	return changes
}

// buildConfChange returns the change from current to its direct successor next. A change without steps
// leaves a joint configuration.
func buildConfChange(current, next *pb.RaftMembership) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Changes: listConfChanges(leaveJoint(current), leaveJoint(next))}
	if isJoint(next) {
		// Otherwise Raft would leave by an entry of its own, which holds no membership.
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// planConfChanges returns the changes that lead Raft from current to next, which may skip memberships.
func planConfChanges(current, next *pb.RaftMembership) (changes []*raftpb.ConfChangeV2) {
	if convertToConfState(current).Equivalent(convertToConfState(next)) == nil {
		return nil
	}
	if isJoint(current) {
		changes = append(changes, buildConfChange(current, leaveJoint(current)))
	}
	predecessor := &pb.RaftMembership{Voters: listOutgoingVoters(next)}
	predecessor.Learners = subtractMembers(listMembers(next), predecessor.Voters...)
	for _, step := range listConfChanges(leaveJoint(current), predecessor) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{step}})
	}
	if isJoint(next) {
		changes = append(changes, buildConfChange(predecessor, next))
	}
	return changes
}
