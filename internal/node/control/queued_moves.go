package control

import "slices"

// accountForQueuedMoves adds the queued moves of group to the loads of their nodes. It cancels them from the first
// that is no longer possible, and all if the group needs a repair.
func (p *planner) accountForQueuedMoves(group *plannedGroup) {
	for i, move := range group.QueuedMoves {
		source, target := p.nodesByID[move.SourceNodeId], p.nodesByID[move.TargetNodeId]
		needsRepair := len(group.NodeIds) != p.getVoterCount(group) ||
			slices.ContainsFunc(group.NodeIds, func(id uint64) bool { return !p.nodesByID[id].isAvailable() || p.isDiskFull(id) })
		if needsRepair || target == nil || !slices.Contains(group.plannedVoters, source) || !group.canReplaceVoter(source, target) {
			group.QueuedMoves = group.QueuedMoves[:i]
			p.recordChange(group, "canceled a queued move", move.TargetNodeId, move.SourceNodeId)
			return
		}
		group.replacePlannedVoter(source, target)
	}
}

// startQueuedMoves starts the first queued moves, for as long as their nodes are free.
func (p *planner) startQueuedMoves(group *plannedGroup) {
	for len(group.QueuedMoves) > 0 && len(group.Moves) < p.maxGroupMoveCount {
		source, target := p.nodesByID[group.QueuedMoves[0].SourceNodeId], p.nodesByID[group.QueuedMoves[0].TargetNodeId]
		if max(source.outgoingCount, target.incomingCount) >= p.movesPerNode || !slices.Contains(group.NodeIds, source.Id) || group.hasNode(target) {
			return
		}
		group.QueuedMoves = group.QueuedMoves[1:]
		p.startMove(group, source, target, "to follow another replica")
	}
}
