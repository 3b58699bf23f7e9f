package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func ConvertToConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: slices.Clone(ListIncomingVoters(membership)), Learners: slices.Clone(membership.GetLearners()), AutoLeave: new(false)}
	if IsJoint(membership) {
		state.VotersOutgoing = slices.Clone(ListOutgoingVoters(membership))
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
	addChanges(raftpb.ConfChangeAddNode, SubtractMembers(next.Voters, current.Voters...))
	addChanges(raftpb.ConfChangeAddLearnerNode, SubtractMembers(next.Learners, current.Learners...))
	addChanges(raftpb.ConfChangeRemoveNode, SubtractMembers(ListMembers(current), ListMembers(next)...))
	return changes
}

// BuildConfChange returns the change from current to its direct successor next. A change without steps
// leaves a joint configuration.
func BuildConfChange(current, next *pb.RaftMembership) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Changes: listConfChanges(LeaveJoint(current), LeaveJoint(next))}
	if IsJoint(next) {
		// Otherwise Raft would leave by an entry of its own, which holds no membership.
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// PlanConfChanges returns the changes that lead Raft from current to next, which may skip memberships.
func PlanConfChanges(current, next *pb.RaftMembership) (changes []*raftpb.ConfChangeV2) {
	if ConvertToConfState(current).Equivalent(ConvertToConfState(next)) == nil {
		return nil
	}
	if IsJoint(current) {
		changes = append(changes, BuildConfChange(current, LeaveJoint(current)))
	}
	predecessor := &pb.RaftMembership{Voters: ListOutgoingVoters(next)}
	predecessor.Learners = SubtractMembers(ListMembers(next), predecessor.Voters...)
	for _, step := range listConfChanges(LeaveJoint(current), predecessor) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{step}})
	}
	if IsJoint(next) {
		changes = append(changes, BuildConfChange(predecessor, next))
	}
	return changes
}
