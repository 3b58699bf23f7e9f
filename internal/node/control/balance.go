package control

import (
	"cmp"
	"slices"
)

// Balancing relocates a partition to another copyset, moves one of its replicas, or exchanges two. That must reduce, in this order of precedence,
// the search load above its limit, the weight outside its limits, or the scatter of a node that has many peers. It worsens no earlier criterion,
// so a cluster whose data does not change comes to rest. Of those relocations, it takes one that keeps replicas in few copysets, because
// messages between two nodes share a frame. journal/copysets.md and journal/expected-load.md have the measurements.

const (
	maxSearchExcessPercent = 10
	// searchMarginDivisor keeps edits from moving a partition back and forth between two nodes that differ by its load.
	searchMarginDivisor = 64
	// The heaviest copyset sets the duration of a build. While one runs, only a node far below the mean, such as a new one, gets data.
	maxWeightDeviationPercent      = 3
	maxBuildWeightDeviationPercent = 30
	// A copy delays the requests of six nodes. So once reads take busyShare of the cores, a node may exceed the limits by busyMarginPercent,
	// and one partition moves at a time for every nodesPerBusyMove nodes.
	busyShare, busyMarginPercent, nodesPerBusyMove = 0.1, 7, 50
	// While nothing moves, that margin is restMarginPercent. Balancing leaves many nodes right at the limits, and edits would set it off again.
	restMarginPercent = 1
	// Nor is a deviation that a node outgrows in 1/growthDeviationDivisor of growthHorizon, which is about the duration of a move.
	growthDeviationDivisor = 4
	// An exchange copies two large partitions to shift their difference, so it needs exchangeDeviationFactor times the deviation.
	// That difference must exceed 1/minExchangeDivisor of the larger one.
	exchangeDeviationFactor, minExchangeDivisor = 3, 8
	// minPartitionsPerCall partitions of any organization may share a node, so that its queries make fewer calls, unless they are costly to search.
	minPartitionsPerCall = 2
	// A node may always have costlyCallPercent of the search load of such a partition, and more during a load, which otherwise moved three times as much data.
	costlyCallPercent, growingCallPercent = 105, 125
	// lightCandidateCount is the number of the lightest nodes of each zone that are compared as the target of a move.
	lightCandidateCount = 4
	// exchangeCandidateCount is the number of the largest partitions of a node that are compared for an exchange.
	exchangeCandidateCount = 4
)

// balanceLimits are the loads within which a node counts as balanced.
type balanceLimits struct {
	minWeight, maxWeight, maxSearchLoad, maxPeerCount int
	// Only a node that is outside them by these margins starts a move.
	weightMargin, searchMargin int
	// A node exchanges partitions above the search load minExchangeLoad, or above minExchangeWeight.
	minExchangeLoad, minExchangeWeight int
	// isGrowing means that some node will gain more than maxWeightDeviationPercent of the mean within growthHorizon.
	isBuilding, isGrowing bool
	// isAtRest means that no load, build or move runs. Until then, ordinary moves may yet even out the data.
	isAtRest bool
	// isBusy means that only as many partitions may start to move as moveBudget allows, unless their target is under minUrgentWeight.
	isBusy                      bool
	moveBudget, minUrgentWeight int
}

func (p *planner) computeLimits() balanceLimits {
	var nodeCount, totalWeight, totalSearchLoad, maxCallWeight, replicaCount, maxGrowth, greatestSearchLoad, greatestWeight int
	for _, node := range p.nodes {
		nodeCount += convertToRank(!node.isLeaving)
		totalWeight, totalSearchLoad, replicaCount = totalWeight+node.weight, totalSearchLoad+node.searchLoad, replicaCount+len(node.partitions)
		growth := 0
		for _, group := range node.partitions {
			growth += int(group.growthBytes >> 20)
		}
		maxGrowth, greatestSearchLoad, greatestWeight = max(maxGrowth, growth), max(greatestSearchLoad, node.searchLoad), max(greatestWeight, node.weight)
	}
	nodeCount = max(nodeCount, 1)
	limits := balanceLimits{
		maxPeerCount: 2 * (int(p.next.ReplicaCount) - 1), moveBudget: max(1, nodeCount/nodesPerBusyMove),
		isBuilding: slices.ContainsFunc(p.next.Configuration.Generations, isIndexingUnready), isGrowing: 100*maxGrowth*nodeCount > maxWeightDeviationPercent*totalWeight,
	}
	limits.isAtRest, limits.isBusy = !limits.isGrowing && !limits.isBuilding, !limits.isGrowing && (limits.isBuilding || p.observed.isAboveShare(busyShare))
	for _, group := range p.groups {
		callPercent := 100 * minPartitionsPerCall
		if group.isCostlyToSearch() {
			callPercent = max(costlyCallPercent, growingCallPercent*convertToRank(limits.isGrowing))
		}
		maxCallWeight = max(maxCallWeight, group.replicaSearchWeight*callPercent/100)
		limits.isAtRest, limits.moveBudget = limits.isAtRest && group.isSettled && !group.hasMoves(), limits.moveBudget-convertToRank(group.hasMoves())
	}
	marginPercent := max(restMarginPercent*convertToRank(limits.isAtRest), busyMarginPercent*convertToRank(limits.isBusy && !limits.isBuilding))
	deviationPercent := max(maxWeightDeviationPercent, min(100*maxGrowth*nodeCount/growthDeviationDivisor/max(totalWeight, 1), maxBuildWeightDeviationPercent))
	if limits.isBuilding {
		deviationPercent, limits.moveBudget = maxBuildWeightDeviationPercent, 0
	}
	getWeightAt := func(percent int) int {
		return (totalWeight + (totalWeight-replicaCount*minPartitionWeight)*percent/100) / nodeCount
	}
	limits.minWeight, limits.maxWeight, limits.minUrgentWeight = getWeightAt(-deviationPercent), getWeightAt(deviationPercent), getWeightAt(-maxBuildWeightDeviationPercent)
	limits.minExchangeWeight = max(getWeightAt(exchangeDeviationFactor*deviationPercent), (getWeightAt(0)+greatestWeight)/2)
	limits.maxSearchLoad = max(totalSearchLoad*(100+maxSearchExcessPercent)/(100*nodeCount), maxCallWeight)
	limits.weightMargin, limits.searchMargin = getWeightAt(marginPercent)-getWeightAt(0), limits.maxSearchLoad*marginPercent/100
	limits.minExchangeLoad = max(limits.maxSearchLoad, (limits.maxSearchLoad+greatestSearchLoad)/2)
	return limits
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

// startBestMove reports whether source has a relocation that can start now. All its moves are stored, so that later rounds
// do not take the states between for an imbalance.
func (p *planner) startBestMove(source *plannedNode) bool {
	groups := slices.DeleteFunc(slices.Clone(source.partitions), func(group *plannedGroup) bool { return !p.isIdle(group) })
	best := p.findBestRelocation(source, groups)
	if best.reason != searchReason && source.searchLoad > p.limits.minExchangeLoad {
		best.keepBetter(p.findBestExchange(source, groups, searchCriterion))
	}
	if best.reason == "" && source.weight > p.limits.minExchangeWeight && p.limits.isAtRest && !p.limits.isBusy && len(p.events) == 0 {
		best = p.findBestExchange(source, groups, dataCriterion)
	}
	if best.reason == "" || best.moves[0].target.incomingCount >= p.movesPerNode {
		return false
	}
	group := best.moves[0].group
	p.startMove(group, source, best.moves[0].target, best.reason)
	p.queueMoves(best.moves[1:])
	// A new node has no peers to which the other voters could have followed.
	for _, voter := range slices.Clone(group.plannedVoters) {
		if voter.isAvailable() && group.isStayingVoter(voter) {
			p.queueMoves(p.findBestRelocation(voter, []*plannedGroup{group}).moves)
		}
	}
	p.startQueuedMoves(group)
	p.limits.moveBudget--
	return true
}

func (p *planner) isIdle(group *plannedGroup) bool { return p.isMovable(group) && !group.hasMoves() }

// findBestRelocation compares, for each of groups, the least loaded nodes and the peers of its voters, alone and with their copysets.
func (p *planner) findBestRelocation(source *plannedNode, groups []*plannedGroup) (best relocation) {
	lightNodes := p.listLightNodes(source)
	compareTargets := func(group *plannedGroup, targets []*plannedNode) {
		for _, target := range targets {
			moves := p.listCopysetMoves(group, source, target)
			if len(moves) > 0 {
				best.keepBetter(p.evaluateMoves(moves[:1]))
			}
			if len(moves) > 1 {
				best.keepBetter(p.evaluateMoves(moves))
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

// findBestExchange trades one of the largest of groups, by c, for a smaller partition, since no node has the capacity for all of it.
// It visits every replica of the zone, so only a node near the greatest load has it.
func (p *planner) findBestExchange(source *plannedNode, groups []*plannedGroup, c criterion) (best relocation) {
	compareMoves := func(moves []plannedMove) {
		if exchange := p.evaluateMoves(moves); exchange.reason == c.reason {
			best.keepBetter(exchange)
		}
	}
	groups = slices.SortedStableFunc(slices.Values(groups), func(a, b *plannedGroup) int { return c.getAmount(b) - c.getAmount(a) })
	for _, group := range groups[:min(len(groups), exchangeCandidateCount)] {
		for _, target := range p.zones[p.zoneIndexes[source.Zone]] {
			for _, returned := range target.partitions {
				shiftedLoad := c.getAmount(group) - c.getAmount(returned)
				if shiftedLoad <= c.getAmount(group)/minExchangeDivisor || c.getLoad(target)+shiftedLoad >= c.getLoad(source) || !p.isIdle(returned) {
					continue
				}
				if moves, returnMoves := p.listCopysetMoves(group, source, target), p.listCopysetMoves(returned, target, source); len(moves) > 0 && len(returnMoves) > 0 {
					compareMoves([]plannedMove{moves[0], returnMoves[0]})
					compareMoves(slices.Concat(moves, returnMoves))
				}
			}
		}
	}
	return best
}

// listLightNodes returns, of each zone, the nodes with the least of each load of which source has too much.
func (p *planner) listLightNodes(source *plannedNode) (lightNodes []*plannedNode) {
	addFirstNodes := func(nodes []*plannedNode, isLight func(*plannedNode) bool) {
		maxCount := len(lightNodes) + lightCandidateCount
		for i := 0; i < len(nodes) && len(lightNodes) < maxCount && isLight(nodes[i]); i++ {
			if nodes[i].freeBytes > 0 {
				lightNodes = append(lightNodes, nodes[i])
			}
		}
	}
	for _, zone := range p.zones {
		addFirstNodes(zone, func(node *plannedNode) bool { return p.isUneven(source, node) })
		if source.searchLoad > p.limits.maxSearchLoad {
			bySearchLoad := slices.SortedStableFunc(slices.Values(zone), func(a, b *plannedNode) int { return a.searchLoad - b.searchLoad })
			addFirstNodes(bySearchLoad, func(node *plannedNode) bool { return node.searchLoad < source.searchLoad })
		}
	}
	return lightNodes
}

func (p *planner) getMeanWeight(node *plannedNode) float64 {
	return p.meanWeights[p.zoneIndexes[node.Zone]]
}

// isUneven requires nodes on opposite sides of the mean weight of the zone of source, so that no replica has to move twice.
// The replicas that are leaving target can fill its disk meanwhile during a load, or if they have half of that weight.
func (p *planner) isUneven(source, target *plannedNode) bool {
	l, meanWeight := p.limits, p.getMeanWeight(source)
	isSourceHeavy := float64(source.weight) > meanWeight || float64(source.weight) == meanWeight && source.weight > l.maxWeight
	countsLeavingWeight := l.isGrowing || float64(2*target.leavingWeight) > meanWeight
	return isSourceHeavy && float64(target.weight+target.leavingWeight*convertToRank(countsLeavingWeight)) < meanWeight &&
		(source.weight > l.maxWeight+l.weightMargin || target.weight < l.minWeight-l.weightMargin) && 2*(source.weight-target.weight) > l.maxWeight-l.minWeight
}
