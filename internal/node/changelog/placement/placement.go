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
	// IsHealthy means responsive and caught up, and IsStable that it has been so for a while.
	IsHealthy, IsStable bool
}

// Change is a membership change of one member.
type Change int

// The values of Step.Change.
const (
	NoChange Change = iota
	Promote
	Remove
)

// Step is what a leader does next.
type Step[NodeID comparable] struct {
	Change   Change
	MemberID uint64
	// MissingNodes need a new learner.
	MissingNodes []NodeID
	// PlacedVoters is set once every target voter exists and no change is possible, in the target's order.
	PlacedVoters []uint64
	// IsReached means that the members are exactly the target.
	IsReached bool
}

// PlanStep adds a replica as a learner, promotes it once it has caught up, and only then removes other
// voters, if a healthy majority remains. It never removes the leader, which must yield first.
func PlanStep[NodeID comparable](members []Member[NodeID], voterNodes, learnerNodes []NodeID) (step Step[NodeID]) {
	isOn := func(member Member[NodeID], nodes ...NodeID) bool {
		return !member.IsAbsent && slices.Contains(nodes, member.Node)
	}
	for _, member := range members {
		switch {
		case member.IsVoter || isOn(member, learnerNodes...):
		case !isOn(member, voterNodes...):
			return Step[NodeID]{Change: Remove, MemberID: member.ID}
		case member.IsStable:
			return Step[NodeID]{Change: Promote, MemberID: member.ID}
		}
	}
	for _, node := range slices.Concat(voterNodes, learnerNodes) {
		if !slices.ContainsFunc(members, func(member Member[NodeID]) bool { return isOn(member, node) }) {
			step.MissingNodes = append(step.MissingNodes, node)
		}
	}
	var placedVoters []uint64
	for _, node := range voterNodes {
		index := slices.IndexFunc(members, func(member Member[NodeID]) bool { return member.IsVoter && isOn(member, node) })
		if index < 0 {
			return step
		}
		placedVoters = append(placedVoters, members[index].ID)
	}
	for _, member := range members {
		if member.IsVoter && !member.IsLeader && !isOn(member, voterNodes...) && hasHealthyMajorityWithout(members, member.ID) {
			step.Change, step.MemberID = Remove, member.ID
			return step
		}
	}
	step.PlacedVoters = placedVoters
	step.IsReached = len(step.MissingNodes) == 0 && len(members) == len(voterNodes)+len(learnerNodes) &&
		!slices.ContainsFunc(members, func(member Member[NodeID]) bool { return member.IsVoter && !isOn(member, voterNodes...) })
	return step
}

func hasHealthyMajorityWithout[NodeID comparable](members []Member[NodeID], removedID uint64) bool {
	voterCount, healthyCount := 0, 0
	for _, member := range members {
		if member.IsVoter && member.ID != removedID {
			if voterCount++; member.IsHealthy {
				healthyCount++
			}
		}
	}
	return healthyCount > voterCount/2
}
