package raftgroup

import (
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Every change of voters passes through a joint membership, whose quorum is a majority of the voters before
// the change and a majority of those after it. Single steps would pass through four voters, of which one machine
// or zone can hold two, or reach two voters by a step that one old disk can undo.

func IsJoint(membership *pb.RaftMembership) bool {
	return len(membership.GetAddedVoters()) > 0 || len(membership.GetRemovedVoters()) > 0
}

// ListIncomingVoters returns the voters after the change that is in progress, if any.
func ListIncomingVoters(membership *pb.RaftMembership) []uint64 {
	if !IsJoint(membership) {
		return membership.GetVoters()
	}
	return SubtractMembers(membership.Voters, membership.RemovedVoters...)
}

// ListOutgoingVoters returns the voters before the change that is in progress, if any.
func ListOutgoingVoters(membership *pb.RaftMembership) []uint64 {
	if !IsJoint(membership) {
		return membership.GetVoters()
	}
	return SubtractMembers(membership.Voters, membership.AddedVoters...)
}

func IsMajority(voters []uint64, isCounted func(voter uint64) bool) bool {
	count := 0
	for _, voter := range voters {
		if isCounted(voter) {
			count++
		}
	}
	return count > len(voters)/2
}

// HasMajority reports whether the voters that isCounted selects are a quorum.
func HasMajority(membership *pb.RaftMembership, isCounted func(voter uint64) bool) bool {
	return IsMajority(ListIncomingVoters(membership), isCounted) && (!IsJoint(membership) || IsMajority(ListOutgoingVoters(membership), isCounted))
}

// EnterJoint returns the membership that starts to promote the learners added and to remove the voters removed.
func EnterJoint(current *pb.RaftMembership, added, removed []uint64) *pb.RaftMembership {
	next := current.CloneVT()
	next.AddedVoters, next.RemovedVoters = added, removed
	next.Voters, next.Learners = append(next.Voters, added...), SubtractMembers(next.Learners, added...)
	return next
}

// LeaveJoint returns a copy of current that has only its incoming voters.
func LeaveJoint(current *pb.RaftMembership) *pb.RaftMembership {
	next := current.CloneVT()
	next.Voters = ListIncomingVoters(next)
	next.AddedVoters, next.RemovedVoters = nil, nil
	return next
}

// RemoveExcluded modifies membership. If one half loses all its voters, the other is the whole.
func RemoveExcluded(membership *pb.RaftMembership) {
	for _, members := range []*[]uint64{&membership.Voters, &membership.Learners, &membership.AddedVoters, &membership.RemovedVoters} {
		*members = SubtractMembers(*members, membership.Excluded...)
	}
	if len(ListIncomingVoters(membership)) == 0 || len(ListOutgoingVoters(membership)) == 0 {
		membership.AddedVoters, membership.RemovedVoters = nil, nil
	}
}
