package control

import (
	"cmp"
	"slices"
)

// isGrowingFast reports whether a partition of a split organization gains minSplitBytes within growthHorizon.
func (g *plannedGroup) isGrowingFast() bool { return g.hasOrg && g.growthBytes >= minSplitBytes }

func (n *plannedNode) sumGrowthBytes() (growthBytes uint64) {
	for _, group := range n.partitions {
		growthBytes += group.growthBytes
	}
	return growthBytes
}

// separateGrowingPartitions moves one of two fast-growing partitions that share a node to the copyset that grows least. Their node
// limits the rate of both, so their sizes would justify a move only once it has become slow. Balancing then relieves the target.
// journal/late-loads.md has the measurements.
func (p *planner) separateGrowingPartitions() {
	for _, group := range p.groups {
		if !group.isGrowingFast() || !p.isIdle(group) || p.limits.isBuilding {
			continue
		}
		index := slices.IndexFunc(group.plannedVoters, func(voter *plannedNode) bool {
			return voter.isAvailable() && slices.ContainsFunc(voter.partitions, func(other *plannedGroup) bool {
				return other != group && other.isGrowingFast() && (other.weight >= group.weight || !p.isIdle(other))
			})
		})
		if index < 0 {
			continue
		}
		source := group.plannedVoters[index]
		targets := slices.DeleteFunc(slices.Clone(p.zones[p.zoneIndexes[source.Zone]]), func(node *plannedNode) bool { return !p.canTakeGrowth(group, source, node) })
		getExpectedWeight := func(node *plannedNode) int { return node.weight + node.leavingWeight + int(node.sumGrowthBytes()>>20) }
		slices.SortStableFunc(targets, func(a, b *plannedNode) int { return cmp.Compare(getExpectedWeight(a), getExpectedWeight(b)) })
		for _, target := range targets {
			moves := p.listCopysetMoves(group, source, target)
			if len(moves) == len(group.plannedVoters) && !slices.ContainsFunc(moves, func(move plannedMove) bool { return !p.canTakeGrowth(group, source, move.target) }) {
				p.queueMoves(moves)
				p.events = append(p.events, placementEvent{"queued moves to separate growing partitions", group, target.Id, source.Id})
				break
			}
		}
	}
}

// canTakeGrowth also requires that the move would not be undone to balance searches.
func (p *planner) canTakeGrowth(group *plannedGroup, source, target *plannedNode) bool {
	return !target.isLate && !slices.ContainsFunc(target.partitions, (*plannedGroup).isGrowingFast) &&
		target.sumGrowthBytes()+group.growthBytes < source.sumGrowthBytes() && target.searchLoad+group.replicaSearchWeight <= p.limits.maxSearchLoad
}
