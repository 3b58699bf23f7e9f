package control

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Balancing moves one replica at a time. A move must reduce, in this order of precedence, the search load above its limit, the
// weight outside its limits, or the scatter of a node that has many peers. It worsens no earlier criterion, so a cluster whose
// data does not change comes to rest. Of those moves, it takes the one that keeps replicas in the fewest copysets, because
// messages between two nodes share a frame. journal/copysets.md has the measurements.

const (
	maxSearchExcessPercent = 10
	// searchMarginDivisor keeps edits from moving a partition back and forth between two nodes that differ by its load.
	searchMarginDivisor = 64
	// The heaviest copyset sets the duration of a build. While one runs, only a large deviation is worth a move.
	maxWeightDeviationPercent      = 3
	maxBuildWeightDeviationPercent = 30
	// Nor is a deviation that the cluster outgrows in 1/growthDeviationDivisor of growthHorizon, which is about the duration of a move.
	growthDeviationDivisor = 4
	// minPartitionsPerCall partitions of any organization may share a node, so that its queries make fewer calls, unless they are costly to search.
	minPartitionsPerCall = 2
	// A node may always have costlyCallPercent of the search load of such a partition. With 100, three times as much data moved.
	costlyCallPercent = 125
	// lightCandidateCount is the number of the lightest nodes of each zone that are compared as the target of a move.
	lightCandidateCount = 4
)

// balanceLimits are the loads within which a node counts as balanced.
type balanceLimits struct {
	minWeight, maxWeight, maxSearchLoad, maxPeerCount int
	// isGrowing means that some node will gain more than maxWeightDeviationPercent of the mean within growthHorizon.
	isBuilding, isGrowing bool
}

func (p *planner) computeLimits() balanceLimits {
	var nodeCount, totalWeight, totalSearchLoad, maxCallWeight, replicaCount, totalGrowth, maxGrowth int
	for _, node := range p.nodes {
		nodeCount += convertToRank(!node.isLeaving)
		totalWeight, totalSearchLoad, replicaCount = totalWeight+node.weight, totalSearchLoad+node.searchLoad, replicaCount+len(node.partitions)
		growth := 0
		for _, group := range node.partitions {
			growth += int(group.growthBytes >> 20)
		}
		totalGrowth, maxGrowth = totalGrowth+growth, max(maxGrowth, growth)
	}
	for _, group := range p.groups {
		if group.isCostlyToSearch() {
			maxCallWeight = max(maxCallWeight, group.searchWeight*costlyCallPercent/100)
		} else {
			maxCallWeight = max(maxCallWeight, minPartitionsPerCall*group.searchWeight)
		}
	}
	nodeCount = max(nodeCount, 1)
	isBuilding, deviationPercent := slices.ContainsFunc(p.next.Configuration.Generations, isIndexingUnready), maxWeightDeviationPercent
	if isBuilding {
		deviationPercent = maxBuildWeightDeviationPercent
	}
	deviationPercent = max(deviationPercent, min(100*totalGrowth/growthDeviationDivisor/max(totalWeight, 1), maxBuildWeightDeviationPercent))
	totalDeviation := (totalWeight - replicaCount*minPartitionWeight) * deviationPercent / 100
	return balanceLimits{
		minWeight: (totalWeight - totalDeviation) / nodeCount, maxWeight: (totalWeight + totalDeviation) / nodeCount,
		maxSearchLoad: max(totalSearchLoad*(100+maxSearchExcessPercent)/(100*nodeCount), maxCallWeight),
		maxPeerCount:  2 * (int(p.next.ReplicaCount) - 1), isBuilding: isBuilding,
		isGrowing: 100*maxGrowth*nodeCount > maxWeightDeviationPercent*totalWeight,
	}
}

// computeGain returns by how much moving amount from sourceLoad to targetLoad reduces their squared distances from [minLoad, maxLoad].
func computeGain(amount, sourceLoad, targetLoad, minLoad, maxLoad int) float64 {
	computePenalty := func(load int) float64 {
		distance := float64(max(0, minLoad-load, load-maxLoad))
		return distance * distance
	}
	return computePenalty(sourceLoad) - computePenalty(sourceLoad-amount) + (computePenalty(targetLoad) - computePenalty(targetLoad+amount))
}

// candidateMove is a move that balancing allows. The one with the greatest rank is made.
type candidateMove struct {
	group  *plannedGroup
	target *plannedNode
	reason string
	rank   [5]float64
}

// balanceReplicas gives each node, heaviest first, one move in turn.
func (p *planner) balanceReplicas() {
	for _, zone := range p.zones {
		totalWeight := 0
		for _, node := range zone {
			totalWeight += node.weight
		}
		p.meanWeights = append(p.meanWeights, float64(totalWeight)/float64(len(zone)))
	}
	sources := slices.Concat(p.zones...)
	slices.SortStableFunc(sources, func(a, b *plannedNode) int { return cmp.Compare(b.weight, a.weight) })
	for len(sources) > 0 {
		sources = slices.DeleteFunc(sources, func(source *plannedNode) bool {
			return source.outgoingCount >= p.movesPerNode || !p.startBestMove(source)
		})
	}
}

// startBestMove reports whether source has a move that can start now. It queues the moves of that partition's other voters too,
// so that it ends in one copyset, and later rounds do not take the states between for an imbalance.
func (p *planner) startBestMove(source *plannedNode) bool {
	first := p.findBestMove(source, slices.DeleteFunc(slices.Clone(source.partitions), func(group *plannedGroup) bool {
		return !p.isMovable(group) || len(group.QueuedMoves) > 0
	}))
	group := first.group
	if group == nil || first.target.incomingCount >= p.movesPerNode {
		return false
	}
	p.startMove(group, source, first.target, first.reason)
	for _, voter := range slices.Clone(group.plannedVoters) {
		if voter == first.target || !voter.isAvailable() {
			continue
		}
		if next := p.findBestMove(voter, []*plannedGroup{group}); next.group != nil {
			group.QueuedMoves = append(group.QueuedMoves, &pb.ReplicaMove{SourceNodeId: voter.Id, TargetNodeId: next.target.Id})
			group.replacePlannedVoter(voter, next.target)
			p.reorderNodes(voter, next.target)
		}
	}
	p.startQueuedMoves(group)
	return true
}

// findBestMove compares, for each of groups, the least loaded nodes and the peers of its voters.
func (p *planner) findBestMove(source *plannedNode, groups []*plannedGroup) (best candidateMove) {
	meanWeight := p.meanWeights[p.zoneIndexes[source.Zone]]
	lightNodes := p.listLightNodes(source, meanWeight)
	compareTargets := func(group *plannedGroup, targets []*plannedNode) {
		for _, target := range targets {
			if move := p.evaluateMove(group, source, target, meanWeight); move.reason != "" && (best.group == nil || slices.Compare(move.rank[:], best.rank[:]) > 0) {
				best = move
			}
		}
	}
	for _, group := range groups {
		compareTargets(group, lightNodes)
		for _, voter := range group.plannedVoters {
			if voter != source {
				compareTargets(group, voter.listClosestPeers(p.limits.maxPeerCount))
			}
		}
	}
	return best
}

// listLightNodes returns, of each zone, the nodes with the least of each load of which source has too much.
func (p *planner) listLightNodes(source *plannedNode, meanWeight float64) (lightNodes []*plannedNode) {
	addFirstNodes := func(nodes []*plannedNode, isLight func(*plannedNode) bool) {
		maxCount := len(lightNodes) + lightCandidateCount
		for i := 0; i < len(nodes) && len(lightNodes) < maxCount && isLight(nodes[i]); i++ {
			if nodes[i].freeBytes > 0 {
				lightNodes = append(lightNodes, nodes[i])
			}
		}
	}
	for _, zone := range p.zones {
		addFirstNodes(zone, func(node *plannedNode) bool { return p.limits.isUneven(source, node, meanWeight) })
		if source.searchLoad > p.limits.maxSearchLoad {
			bySearchLoad := slices.SortedStableFunc(slices.Values(zone), func(a, b *plannedNode) int { return a.searchLoad - b.searchLoad })
			addFirstNodes(bySearchLoad, func(node *plannedNode) bool { return node.searchLoad < source.searchLoad })
		}
	}
	return lightNodes
}

// isUneven requires nodes on opposite sides of meanWeight, that of the zone of source, so that no replica has to move twice.
func (l balanceLimits) isUneven(source, target *plannedNode, meanWeight float64) bool {
	isSourceHeavy := float64(source.weight) > meanWeight || float64(source.weight) == meanWeight && source.weight > l.maxWeight
	return isSourceHeavy && float64(target.weight) < meanWeight &&
		(source.weight > l.maxWeight || target.weight < l.minWeight) && 2*(source.weight-target.weight) > l.maxWeight-l.minWeight
}

// evaluateMove returns a move without a reason if it is not allowed.
func (p *planner) evaluateMove(group *plannedGroup, source, target *plannedNode, meanWeight float64) (move candidateMove) {
	if !group.canReplaceVoter(source, target) || p.limits.isGrowing && slices.Contains(group.formerVoters, target.Id) {
		return move
	}
	searchGain := computeGain(group.searchWeight, source.searchLoad, target.searchLoad, 0, p.limits.maxSearchLoad)
	weightGain := computeGain(group.weight, source.weight, target.weight, p.limits.minWeight, p.limits.maxWeight)
	// This is half the increase of the sum of all squared sharedCounts.
	copysetGain := group.countSharedPartitions(target, source) - group.countSharedPartitions(source, source) + len(group.plannedVoters) - 1
	switch {
	case searchGain < 0:
	case searchGain > 0 && source.searchLoad-target.searchLoad-group.searchWeight >= group.searchWeight/searchMarginDivisor && !p.limits.isBuilding:
		move.reason = "to balance searches"
	case weightGain > 0 && p.limits.isUneven(source, target, meanWeight) && source.weight-target.weight-group.weight >= minPartitionWeight/2:
		move.reason = "to balance data"
	case p.limits.isBuilding || weightGain < 0 || float64(target.weight) >= meanWeight && target.weight+group.weight > p.limits.maxWeight:
	case copysetGain > 0 && len(source.sharedCounts) > p.limits.maxPeerCount:
		move.reason = "to reduce the peers of a node"
	}
	orgGain := 0 // The decrease of the number of nodes that hold the organization.
	if group.hasOrg {
		orgGain = convertToRank(source.orgCounts[group.org] == 1) - convertToRank(target.orgCounts[group.org] == 0)
	}
	move.group, move.target, move.rank = group, target, [5]float64{min(searchGain, 1), float64(copysetGain), float64(orgGain), searchGain, weightGain}
	return move
}
