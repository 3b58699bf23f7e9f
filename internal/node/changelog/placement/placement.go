// Package placement decides the next step from a Raft group's members to the nodes that should hold it.
// It has no state and does no I/O.
package placement

import "slices"

// Member is one member of a group, as its leader sees it.
type Member[NodeID comparable] struct {
	ID                uint64
	Node              NodeID
	IsVoter, IsLeader bool
	// IsAbsent means that Node does not have this member.
	IsAbsent bool
	// IsLost means that the member is not expected to take part again. A member that is only silent is not lost.
	IsLost bool
	// IsHealthy means responsive and caught up, and IsStable that it has been so for a while.
	IsHealthy, IsStable bool
}

// Step is what a leader does next.
type Step[NodeID comparable] struct {
	// RemovedLearner, if not 0, is the only change.
	RemovedLearner uint64
	// IncomingVoter is a learner to promote, and OutgoingVoter a voter to remove, in one change. Either may be 0.
	IncomingVoter, OutgoingVoter uint64
	// MissingNodes need a new learner.
	MissingNodes []NodeID
	// PlacedVoters are the voters on target nodes, in the target's order. It is set if no change is possible, and
	// either all of them exist or the leader is not among them.
	PlacedVoters []uint64
	// IsReached means that the members are exactly the target.
	IsReached bool
}

func (m Member[NodeID]) isOn(nodes ...NodeID) bool {
	return !m.IsAbsent && !m.IsLost && slices.Contains(nodes, m.Node)
}

// PlanStep adds a replica as a learner, and exchanges it for another voter once it has caught up. A lost voter
// is removed first, since the proof of every other member would wait for it. Each change leaves a healthy majority.
func PlanStep[NodeID comparable](members []Member[NodeID], voterNodes, learnerNodes []NodeID) Step[NodeID] {
	for _, member := range members {
		if !member.IsVoter && !member.isOn(voterNodes...) && !member.isOn(learnerNodes...) {
			return Step[NodeID]{RemovedLearner: member.ID}
		}
	}
	var step Step[NodeID]
	if step.IncomingVoter, step.OutgoingVoter = planVoterChange(members, voterNodes); step.IncomingVoter != 0 || step.OutgoingVoter != 0 {
		return step
	}
	for _, node := range slices.Concat(voterNodes, learnerNodes) {
		if !slices.ContainsFunc(members, func(member Member[NodeID]) bool { return member.Node == node && !member.IsAbsent }) {
			step.MissingNodes = append(step.MissingNodes, node)
		}
	}
	isLeaderPlaced := false
	for _, node := range voterNodes {
		if index := slices.IndexFunc(members, func(member Member[NodeID]) bool { return member.IsVoter && member.isOn(node) }); index >= 0 {
			step.PlacedVoters, isLeaderPlaced = append(step.PlacedVoters, members[index].ID), isLeaderPlaced || members[index].IsLeader
		}
	}
	if isLeaderPlaced && len(step.PlacedVoters) < len(voterNodes) {
		step.PlacedVoters = nil
	}
	step.IsReached = len(step.MissingNodes) == 0 && len(members) == len(voterNodes)+len(learnerNodes) &&
		!slices.ContainsFunc(members, func(member Member[NodeID]) bool { return member.IsVoter != member.isOn(voterNodes...) })
	return step
}

// planVoterChange returns 0 and 0 if no change is due or possible.
func planVoterChange[NodeID comparable](members []Member[NodeID], voterNodes []NodeID) (incoming, outgoing uint64) {
	var voters, unplaced []Member[NodeID]
	for _, member := range members {
		if member.IsVoter {
			if voters = append(voters, member); !member.isOn(voterNodes...) {
				unplaced = append(unplaced, member)
			}
		}
	}
	slices.SortStableFunc(unplaced, func(a, b Member[NodeID]) int { return a.rankForRemoval() - b.rankForRemoval() })
	hasAllPlacedVoters := len(voters)-len(unplaced) >= len(voterNodes)
	for _, voter := range unplaced {
		if (voter.IsLost || hasAllPlacedVoters) && !voter.IsLeader && hasHealthyMajorityWithout(voters, voter.ID) {
			return 0, voter.ID
		}
	}
	index := slices.IndexFunc(members, func(member Member[NodeID]) bool {
		return !member.IsVoter && member.IsStable && member.isOn(voterNodes...)
	})
	if index < 0 {
		return 0, 0
	}
	if len(voters) < len(voterNodes) {
		return members[index].ID, 0
	}
	for _, voter := range unplaced {
		if hasHealthyMajorityWithout(append(voters, members[index]), voter.ID) {
			return members[index].ID, voter.ID
		}
	}
	return 0, 0
}

// rankForRemoval is lowest for the voter that the group needs least.
func (m Member[NodeID]) rankForRemoval() int {
	return slices.Index([]bool{m.IsAbsent || m.IsLost, !m.IsHealthy, !m.IsLeader, true}, true)
}

func hasHealthyMajorityWithout[NodeID comparable](voters []Member[NodeID], removedID uint64) bool {
	healthyCount := 0
	for _, voter := range voters {
		if voter.IsHealthy && voter.ID != removedID {
			healthyCount++
		}
	}
	return healthyCount > (len(voters)-1)/2
}
