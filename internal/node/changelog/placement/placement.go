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
	// AddedVoters are the learners to promote, and RemovedVoters the voters to remove, in one change.
	AddedVoters, RemovedVoters []uint64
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
	if step.AddedVoters, step.RemovedVoters = planVoterChange(members, voterNodes); step.AddedVoters != nil || step.RemovedVoters != nil {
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

// planVoterChange returns nil and nil if no change is due or possible.
func planVoterChange[NodeID comparable](members []Member[NodeID], voterNodes []NodeID) (added, removed []uint64) {
	members = slices.SortedStableFunc(slices.Values(members), func(a, b Member[NodeID]) int { return a.rankForRemoval() - b.rankForRemoval() })
	selectIDs := func(isSelected func(Member[NodeID]) bool) (ids []uint64) {
		for _, member := range members {
			if isSelected(member) {
				ids = append(ids, member.ID)
			}
		}
		return ids
	}
	keepsHealthyMajority := func(added, removed []uint64) bool {
		willVote := func(m Member[NodeID]) bool {
			return m.IsVoter && !slices.Contains(removed, m.ID) || slices.Contains(added, m.ID)
		}
		return len(selectIDs(func(m Member[NodeID]) bool { return willVote(m) && m.IsHealthy })) > len(selectIDs(willVote))/2
	}
	voterCount := len(selectIDs(func(m Member[NodeID]) bool { return m.IsVoter }))
	unplaced := selectIDs(func(m Member[NodeID]) bool { return m.IsVoter && !m.isOn(voterNodes...) })
	removed = selectIDs(func(m Member[NodeID]) bool { return m.IsVoter && m.IsLost && !m.IsLeader })
	if voterCount-len(unplaced) >= len(voterNodes) && slices.ContainsFunc(members, func(m Member[NodeID]) bool { return m.IsLeader && m.isOn(voterNodes...) }) {
		removed = unplaced
	}
	added = selectIDs(func(m Member[NodeID]) bool { return !m.IsVoter && m.IsStable && m.isOn(voterNodes...) })
	// A removal that cannot commit stays in the log, and would take effect when the lost voters return with their data.
	canCommit := len(selectIDs(func(m Member[NodeID]) bool { return m.IsVoter && m.IsHealthy && !m.IsLost })) > voterCount/2
	switch {
	case removed != nil && canCommit && keepsHealthyMajority(nil, removed):
		return nil, removed
	case added == nil:
	case voterCount < len(voterNodes):
		// Three voters grow to five in one change: of four, two share one of three zones.
		if added = added[:min(len(added), len(voterNodes)-voterCount)]; voterCount+len(added) == 4 && len(voterNodes) > 4 {
			added = added[1:]
		}
		if len(added) > 0 {
			return added, nil
		}
	case unplaced != nil && keepsHealthyMajority(added[:1], unplaced[:1]):
		return added[:1], unplaced[:1]
	}
	return nil, nil
}

// rankForRemoval is lowest for the voter that the group needs least.
func (m Member[NodeID]) rankForRemoval() int {
	return slices.Index([]bool{m.IsAbsent || m.IsLost, !m.IsHealthy, !m.IsLeader, true}, true)
}
