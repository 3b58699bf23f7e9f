package control

import (
	"cmp"
	"maps"
	"slices"
)

// Balancing improves, in this order of precedence: the zones of each group, the number of partitions
// on each node, the spread of each organization, the estimated search load, and the bytes. No step worsens
// an earlier criterion, so a cluster whose data does not change reaches a state in which nothing moves.

const (
	// A node gives up search load if it exceeds the mean of its zone by maxLoadExcess and by minExcessLoad.
	maxLoadExcess = 0.1
	minExcessLoad = 4
	// A node gives up bytes if it exceeds the mean of its zone by maxByteExcess and by minExcessBytes.
	maxByteExcess  = 0.2
	minExcessBytes = 1 << 30
	// minByteGain keeps partitions of nearly equal size from being exchanged.
	minByteGain = minExcessBytes * minExcessBytes / 16
)

// gain is the decrease of the sums of squares of the nodes' loads.
type gain struct {
	org, search int
	bytes       float64
}

func (g gain) compareTo(other gain) int {
	return cmp.Or(cmp.Compare(g.org, other.org), cmp.Compare(g.search, other.search), cmp.Compare(g.bytes, other.bytes))
}

func computeOrgGain(group *plannedGroup, source, target *plannedNode) int {
	if !group.hasOrg {
		return 0
	}
	return source.orgCounts[group.org] - target.orgCounts[group.org] - 1
}

func computeSearchGain(movedWeight int, source, target *plannedNode) int {
	return movedWeight * (source.searchLoad - target.searchLoad - movedWeight)
}

func computeByteGain(movedBytes float64, source, target *plannedNode) float64 {
	return movedBytes * (source.textBytes - target.textBytes - movedBytes)
}

// balanceCounts moves partitions from the nodes at or above the mean of their zone to nodes that have
// at least two fewer.
func (p *planner) balanceCounts() {
	var sources []*plannedNode
	for _, zone := range p.zones {
		sources = append(sources, zone...)
	}
	slices.SortStableFunc(sources, func(a, b *plannedNode) int { return comparePartitionCounts(b, a) })
	meanCounts := make([]float64, len(p.zones))
	for i, zone := range p.zones {
		meanCounts[i] = computeMean(zone, func(node *plannedNode) float64 { return float64(len(node.partitions)) })
	}
	for isMoving := true; isMoving; {
		isMoving = false
		for _, source := range sources {
			if source.outgoingCount < p.movesPerNode && float64(len(source.partitions)) >= meanCounts[p.zoneIndexes[source.Zone]] {
				isMoving = p.shedPartition(source) || isMoving
			}
		}
	}
}

func computeMean(nodes []*plannedNode, getLoad func(*plannedNode) float64) float64 {
	var total float64
	for _, node := range nodes {
		total += getLoad(node)
	}
	return total / float64(len(nodes))
}

// hasLighterNode reports whether a node with at least two partitions fewer could take one now.
func (p *planner) hasLighterNode(source *plannedNode) bool {
	for _, zone := range p.zones {
		for _, node := range zone {
			if len(node.partitions)+2 > len(source.partitions) {
				break
			}
			if node.incomingCount < p.movesPerNode && node.freeBytes > 0 {
				return true
			}
		}
	}
	return false
}

// shedPartition starts the best move that evens the counts, and reports whether there was one.
func (p *planner) shedPartition(source *plannedNode) bool {
	if !p.hasLighterNode(source) {
		return false
	}
	var bestGroup *plannedGroup
	var bestTarget *plannedNode
	var bestGain gain
	for _, group := range source.partitions {
		if !p.isMovable(group) {
			continue
		}
		target, conflictCount := p.findTarget(group, source, false)
		if target == nil || len(target.partitions)+2 > len(source.partitions) || conflictCount > p.countZoneConflicts(group, source, source) {
			continue
		}
		// The bytes to move are the mean of those that evening the counts has yet to move.
		idealBytes := (source.textBytes - target.textBytes) / float64(len(source.partitions)-len(target.partitions))
		deviation := float64(group.textBytes) - idealBytes
		candidate := gain{computeOrgGain(group, source, target), computeSearchGain(group.searchWeight, source, target), -deviation * deviation}
		if bestGroup == nil || cmp.Or(comparePartitionCounts(bestTarget, target), candidate.compareTo(bestGain)) > 0 {
			bestGroup, bestTarget, bestGain = group, target, candidate
		}
	}
	if bestGroup != nil {
		p.startMove(bestGroup, source, bestTarget, "to balance the number of replicas")
	}
	return bestGroup != nil
}

// balanceBySwaps exchanges partitions inside each zone, which changes neither counts nor zones.
func (p *planner) balanceBySwaps() {
	for _, zone := range p.zones {
		zone = slices.Clone(zone)
		unevenOrgs := map[uint64]bool{}
		for _, node := range zone {
			for org, count := range node.orgCounts {
				if count > 1 {
					unevenOrgs[org] = true
				}
			}
		}
		for _, org := range slices.Sorted(maps.Keys(unevenOrgs)) {
			p.swapBetweenExtremes(zone, func(node *plannedNode) float64 { return float64(node.orgCounts[org]) },
				func(heavy, light float64) bool { return heavy-light >= 2 })
		}
		getSearchLoad := func(node *plannedNode) float64 { return float64(node.searchLoad) }
		meanLoad := computeMean(zone, getSearchLoad)
		p.swapBetweenExtremes(zone, getSearchLoad, func(heavy, _ float64) bool { return heavy-meanLoad > max(maxLoadExcess*meanLoad, minExcessLoad) })
		getBytes := func(node *plannedNode) float64 { return node.textBytes }
		meanBytes := computeMean(zone, getBytes)
		p.swapBetweenExtremes(zone, getBytes, func(heavy, _ float64) bool { return heavy-meanBytes > max(maxByteExcess*meanBytes, minExcessBytes) })
	}
}

// swapBetweenExtremes sorts nodes, and pairs each of the most loaded with one of the least loaded.
func (p *planner) swapBetweenExtremes(nodes []*plannedNode, getLoad func(*plannedNode) float64, isUneven func(heavy, light float64) bool) {
	slices.SortStableFunc(nodes, func(a, b *plannedNode) int { return cmp.Compare(getLoad(a), getLoad(b)) })
	for light, heavy := 0, len(nodes)-1; light < heavy && isUneven(getLoad(nodes[heavy]), getLoad(nodes[light])); heavy-- {
		// Two nodes with the same partitions have nothing to exchange, so a few others are tried.
		for i := light; i < min(heavy, light+maxCandidateCount) && isUneven(getLoad(nodes[heavy]), getLoad(nodes[i])); i++ {
			if p.swapPartitions(nodes[heavy], nodes[i]) {
				nodes[light], nodes[i] = nodes[i], nodes[light]
				light++
				break
			}
		}
	}
}

// swapPartitions starts the exchange with the greatest gain, and reports whether one was worth its cost.
func (p *planner) swapPartitions(heavy, light *plannedNode) bool {
	if max(heavy.incomingCount, heavy.outgoingCount, light.incomingCount, light.outgoingCount) >= p.movesPerNode {
		return false
	}
	listMovable := func(source, target *plannedNode) []*plannedGroup {
		return slices.DeleteFunc(slices.Clone(source.partitions), func(group *plannedGroup) bool { return !target.canReceive(group) || !p.isMovable(group) })
	}
	var bestOutgoing, bestIncoming *plannedGroup
	bestGain := gain{bytes: minByteGain}
	incomingGroups := listMovable(light, heavy)
	for _, outgoing := range listMovable(heavy, light) {
		outgoingGain := computeOrgGain(outgoing, heavy, light)
		for _, incoming := range incomingGroups {
			candidate := gain{
				search: computeSearchGain(outgoing.searchWeight-incoming.searchWeight, heavy, light),
				bytes:  computeByteGain(float64(outgoing.textBytes)-float64(incoming.textBytes), heavy, light),
			}
			if outgoing.hasOrg != incoming.hasOrg || outgoing.org != incoming.org {
				candidate.org = outgoingGain + computeOrgGain(incoming, light, heavy)
			}
			if candidate.compareTo(bestGain) > 0 {
				bestOutgoing, bestIncoming, bestGain = outgoing, incoming, candidate
			}
		}
	}
	if bestOutgoing == nil {
		return false
	}
	reason := "to balance bytes"
	if bestGain.org > 0 {
		reason = "to spread an organization"
	} else if bestGain.search > 0 {
		reason = "to balance searches"
	}
	p.startMove(bestOutgoing, heavy, light, reason)
	p.startMove(bestIncoming, light, heavy, reason)
	return true
}
