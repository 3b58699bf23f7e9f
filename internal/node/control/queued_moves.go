package control

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func (p *planner) queueMoves(moves []plannedMove) {
	for _, move := range moves {
		move.group.QueuedMoves = append(move.group.QueuedMoves, &pb.ReplicaMove{SourceNodeId: move.source.Id, TargetNodeId: move.target.Id})
		move.group.replacePlannedVoter(move.source, move.target)
		move.group.Version = p.next.Version
		p.reorderNodes(move.source, move.target)
	}
}

// needsRepair reports whether a voter is missing or has to move.
func (p *planner) needsRepair(group *plannedGroup) bool {
	return len(group.NodeIds) != p.getVoterCount(group) ||
		slices.ContainsFunc(group.NodeIds, func(id uint64) bool { return !p.nodesByID[id].isAvailable() || p.isDiskFull(id) })
}

// accountForQueuedMoves adds the queued moves of group to the loads of their nodes. It cancels them from the first
// that is no longer possible, and all if the group needs a repair.
func (p *planner) accountForQueuedMoves(group *plannedGroup) {
	for i, move := range group.QueuedMoves {
		source, target := p.nodesByID[move.SourceNodeId], p.nodesByID[move.TargetNodeId]
		switch {
		case p.needsRepair(group) || target == nil:
		case move.IsReader && target.isAvailable() && target.canJoin(group) && target.freeBytes > group.diskBytes:
			continue
		case slices.Contains(group.plannedVoters, source) && group.canReplaceVoter(source, target):
			group.replacePlannedVoter(source, target)
			continue
		}
		group.QueuedMoves = group.QueuedMoves[:i]
		p.recordChange(group, "canceled a queued move", move.TargetNodeId, move.SourceNodeId)
		return
	}
}

// startQueuedMoves starts the first queued moves, for as long as their nodes are free.
func (p *planner) startQueuedMoves(group *plannedGroup) {
	for len(group.QueuedMoves) > 0 && len(group.Moves) < p.maxGroupMoveCount {
		move := group.QueuedMoves[0]
		source, target := p.nodesByID[move.SourceNodeId], p.nodesByID[move.TargetNodeId]
		if target.incomingCount >= p.movesPerNode || group.hasNode(target) ||
			!move.IsReader && (source.outgoingCount >= p.movesPerNode || !slices.Contains(group.NodeIds, source.Id)) {
			return
		}
		if group.QueuedMoves = group.QueuedMoves[1:]; move.IsReader {
			group.Moves = append(group.Moves, move)
			p.accountForMove(group, move, true)
			p.recordChange(group, "started a move to add a reader", target.Id, 0)
		} else {
			p.startMove(group, source, target, "to follow another replica")
		}
	}
}
