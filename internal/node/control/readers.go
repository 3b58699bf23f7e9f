package control

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxReaderCount bounds the cost of a write, and of a read barrier, to the leader.
const maxReaderCount = 4

// By default, a replica is hot at hotReadsPerCoreSecond for each core of its node, and not below minHotReadsPerSecond.
const hotReadsPerCoreSecond, minHotReadsPerSecond = 400, 1000

func (p *planner) getHotReadRate(group *plannedGroup) float64 {
	var coreCount uint32
	for _, id := range group.NodeIds {
		coreCount = max(coreCount, p.nodesByID[id].coreCount)
	}
	return float64(cmp.Or(p.next.PlacementPolicy.GetHotReadsPerSecond(), max(minHotReadsPerSecond, hotReadsPerCoreSecond*coreCount)))
}

// adjustReaders gives a hot partition one more reader, and takes one away once the other replicas would
// each be under half of the threshold.
func (p *planner) adjustReaders() {
	for _, group := range p.groups[1:] {
		readers, threshold := group.ReaderNodeIds, p.getHotReadRate(group)
		servingCount := float64(len(p.listUpNodes(slices.Concat(group.NodeIds, readers))))
		isLost := func(id uint64) bool { return p.isLearnerLost(id) || slices.Contains(group.stalledReaders, id) }
		if i := slices.IndexFunc(readers, isLost); i >= 0 {
			p.removeReader(group, readers[i])
		} else if len(readers) > 0 && group.readRate >= 0 && group.readRate < (servingCount-1)*threshold/2 {
			p.removeReader(group, readers[len(readers)-1])
		} else if len(readers) < maxReaderCount && group.readRate > servingCount*threshold && group.isSettled && group.Move == nil {
			p.addReader(group)
		}
	}
}

func (p *planner) listUpNodes(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !p.nodesByID[id].isUp })
}

// addReader needs a node with under half the reads of the voters' nodes. If all nodes are as busy, a
// reader would only add a copy and its indexing.
func (p *planner) addReader(group *plannedGroup) {
	var maxRate float64
	voters := p.listUpNodes(group.NodeIds)
	for _, id := range voters {
		maxRate += p.nodesByID[id].readRate / float64(2*len(voters))
	}
	var target *plannedNode
	for _, node := range p.nodes {
		if node.isAvailable() && node.incomingCount < p.movesPerNode && node.readRate < maxRate && node.canReceive(group) {
			target, maxRate = node, node.readRate
		}
	}
	if target != nil {
		group.Move = &pb.ReplicaMove{TargetNodeId: target.Id, IsReader: true}
		target.readRate += group.readRate / float64(len(group.NodeIds)+len(group.ReaderNodeIds)+1)
		p.accountForMove(group, true)
		p.recordChange(group, "started a move to add a reader", target.Id, 0)
	}
}

func (p *planner) removeReader(group *plannedGroup, nodeID uint64) {
	dropLearners(group.Placement, p.next.Version, nodeID)
	group.readRate = -1
	p.recordChange(group, "removed a reader", nodeID, 0)
}
