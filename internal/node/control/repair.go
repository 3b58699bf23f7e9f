package control

import (
	"cmp"
	"slices"
)

// getVoterCount returns how many voters a group should have. A control group of five keeps its size
// for as long as the nodes allow.
func (p *planner) getVoterCount(group *plannedGroup) int {
	if !group.isControl() {
		return int(p.next.ReplicaCount)
	}
	nodeCount := countStayingNodes(p.next)
	if len(group.NodeIds) > getControlSize(nodeCount) && nodeCount >= maxControlSize {
		return maxControlSize
	}
	return getControlSize(nodeCount)
}

// isMovable reports whether the group can afford a step that is not a repair.
func (p *planner) isMovable(group *plannedGroup) bool {
	return group.isSettled && len(group.Moves) == 0 && !p.hasVoterDown(group)
}

func (p *planner) hasVoterDown(group *plannedGroup) bool {
	return slices.ContainsFunc(group.NodeIds, func(id uint64) bool { return !p.nodesByID[id].isUp })
}

// findLeavingVoter prefers a node that is down. It returns nil if all voters stay.
func (p *planner) findLeavingVoter(group *plannedGroup) (leaving *plannedNode) {
	for _, id := range group.NodeIds {
		if node := p.nodesByID[id]; node.isLeaving && (leaving == nil || !node.isUp) {
			leaving = node
		}
	}
	return leaving
}

// repairGroup takes one step toward the right number of voters, on nodes that stay, in distinct zones.
func (p *planner) repairGroup(group *plannedGroup) {
	if !group.hasLeader || group.hasMoves() || p.tryRestoreVoter(group) {
		return
	}
	leaving := p.findLeavingVoter(group)
	switch voterCount := p.getVoterCount(group); {
	case len(group.NodeIds) > voterCount:
		p.removeVoters(group, voterCount)
	case leaving != nil && !leaving.isUp:
		p.replaceVoter(group, leaving, "from a node that is down")
	case len(group.NodeIds) == voterCount-2 && group.isControl() && voterCount == maxControlSize:
		p.addVoterPair(group)
	case len(group.NodeIds) < voterCount:
		p.replaceVoter(group, nil, "to add a voter")
	case leaving != nil:
		if group.isSettled && leaving.outgoingCount < p.movesPerNode {
			p.replaceVoter(group, leaving, "from a draining node")
		}
	case slices.ContainsFunc(group.NodeIds, p.isDiskFull):
		p.leaveFullDisk(group)
	default:
		p.separateZones(group)
		p.separateSlowVoters(group)
	}
}

// tryRestoreVoter places a running voter again if its successor has failed before it could vote. That copies
// nothing, so it does not wait for the dead node timeout. Routers use only the placed replicas.
func (p *planner) tryRestoreVoter(group *plannedGroup) bool {
	successorIndex := slices.IndexFunc(group.NodeIds, func(id uint64) bool {
		return p.nodesByID[id].downDuration >= learnerTimeout && !slices.Contains(group.voters, id)
	})
	if successorIndex < 0 {
		return false
	}
	for _, id := range group.voters {
		if node := p.nodesByID[id]; node != nil && node.isUp && !group.hasNode(node) {
			successorID := group.NodeIds[successorIndex]
			group.NodeIds[successorIndex] = id
			p.recordChange(group, "restored a voter whose successor is down", id, successorID)
			return true
		}
	}
	return false
}

func (p *planner) isDiskFull(nodeID uint64) bool { return p.nodesByID[nodeID].isDiskFull }

// leaveFullDisk moves a voter whose node has no space for builds. A node stops giving up replicas once it
// has space again, and balancing returns only those that fit.
func (p *planner) leaveFullDisk(group *plannedGroup) {
	// A node that has yet to vote may refuse its snapshot, so its group may never settle.
	index := slices.IndexFunc(group.NodeIds, func(id uint64) bool {
		return p.isDiskFull(id) && (p.isMovable(group) || !slices.Contains(group.voters, id))
	})
	if index < 0 {
		return
	}
	source := p.nodesByID[group.NodeIds[index]]
	if source.outgoingCount >= p.movesPerNode {
		return
	}
	if target, _ := p.findTarget(group, source, true); target != nil {
		p.startMove(group, source, target, "from a full disk")
	}
}

// removeVoters shrinks the control group in one step, since four voters do not survive the loss of every zone.
// It removes leaving nodes first, then those that are down, and then those that share a zone. A leaving node
// stays until it is replaced if the others would lack a running majority: the group's leader would never adopt that placement.
func (p *planner) removeVoters(group *plannedGroup, voterCount int) {
	if !group.isSettled || p.findLeavingVoter(group) == nil && !p.isMovable(group) {
		return
	}
	for len(group.NodeIds) > voterCount {
		removed := p.findLeavingVoter(group)
		downIDs := slices.DeleteFunc(slices.Clone(group.NodeIds), func(id uint64) bool { return p.nodesByID[id].isUp })
		needsAllRunningVoters := len(group.NodeIds)-len(downIDs) <= voterCount/2+1
		if len(downIDs) > 0 && (removed == nil || removed.isUp && needsAllRunningVoters) {
			removed = p.nodesByID[downIDs[0]]
		}
		conflicting, _ := p.findVoterInSharedZone(group)
		removed = cmp.Or(removed, conflicting, p.nodesByID[group.NodeIds[len(group.NodeIds)-1]])
		group.NodeIds = slices.DeleteFunc(group.NodeIds, func(id uint64) bool { return id == removed.Id })
		group.removePlannedVoter(removed)
		p.reorderNodes(removed)
		p.recordChange(group, "removed a voter", removed.Id, 0)
	}
}

// addVoterPair grows the control group in one step. Its state is small, so the new voters need no move.
func (p *planner) addVoterPair(group *plannedGroup) {
	previous, previousVoters := group.NodeIds, group.plannedVoters
	for range 2 {
		target, _ := p.findTarget(group, nil, true)
		if target == nil {
			group.NodeIds, group.plannedVoters = previous, previousVoters
			return
		}
		group.NodeIds = append(group.NodeIds, target.Id)
		group.addPlannedVoter(target)
	}
	for _, id := range group.NodeIds[len(previous):] {
		p.recordChange(group, "added a voter", id, 0)
	}
}

// replaceVoter adds a voter if source is nil.
func (p *planner) replaceVoter(group *plannedGroup, source *plannedNode, reason string) {
	if target, _ := p.findTarget(group, source, source == nil || !source.isUp); target != nil {
		p.startMove(group, source, target, reason)
	} else if len(group.ReaderNodeIds) > 0 {
		p.removeReader(group, group.ReaderNodeIds[0]) // Its node may be the only one left.
	} else if len(group.stalledTargets) > 0 {
		group.stalledTargets = nil // Another attempt is better than none.
		p.replaceVoter(group, source, reason)
	}
}

// findVoterInSharedZone returns the most loaded voter of the zone that has the most, and the number of others there.
func (p *planner) findVoterInSharedZone(group *plannedGroup) (source *plannedNode, worstCount int) {
	for _, id := range group.NodeIds {
		node := p.nodesByID[id]
		if count := group.countZoneConflicts(node, node); count > worstCount || count > 0 && count == worstCount && node.weight > source.weight {
			source, worstCount = node, count
		}
	}
	return source, worstCount
}

// separateZones moves a voter that shares its zone, if another zone has fewer.
func (p *planner) separateZones(group *plannedGroup) {
	source, worstCount := p.findVoterInSharedZone(group)
	if source == nil || !p.isMovable(group) || source.outgoingCount >= p.movesPerNode {
		return
	}
	if target, conflictCount := p.findTarget(group, source, false); target != nil && conflictCount < worstCount {
		p.startMove(group, source, target, "to another zone")
	}
}
