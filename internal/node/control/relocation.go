package control

import (
	"math"
	"slices"
)

// Reasons of a relocation, in their order of precedence.
const (
	searchReason = "to balance searches"
	dataReason   = "to balance data"
	peerReason   = "to reduce the peers of a node"
)

// cohesionStepCount is the precision with which relocations are compared by how well they keep copysets together.
const cohesionStepCount = 2

// criterion is a load that balancing evens out.
type criterion struct {
	reason    string
	getAmount func(*plannedGroup) int
	getLoad   func(*plannedNode) int
}

var (
	searchCriterion = criterion{searchReason, func(g *plannedGroup) int { return g.replicaSearchWeight }, func(n *plannedNode) int { return n.searchLoad }}
	dataCriterion   = criterion{dataReason, func(g *plannedGroup) int { return g.weight }, func(n *plannedNode) int { return n.weight }}
)

type plannedMove struct {
	group          *plannedGroup
	source, target *plannedNode
}

// relocation is a set of moves that balancing judges as a whole. It has no reason if it is not allowed.
type relocation struct {
	moves  []plannedMove
	reason string
	rank   [6]float64
}

func (r *relocation) keepBetter(other relocation) {
	if other.reason != "" && (r.reason == "" || slices.Compare(other.rank[:], r.rank[:]) > 0) {
		*r = other
	}
}

// listCopysetMoves returns the move from source to target, and those that take the group's other voters to the copyset of target.
// It returns nil if the first is not allowed.
func (p *planner) listCopysetMoves(group *plannedGroup, source, target *plannedNode) []plannedMove {
	isAllowed := func(group *plannedGroup, source, target *plannedNode) bool {
		return group.canReplaceVoter(source, target) && (!p.limits.isGrowing || !slices.Contains(group.formerVoters, target.Id))
	}
	if !isAllowed(group, source, target) {
		return nil
	}
	moves, peers, trial := []plannedMove{{group, source, target}}, target.listClosestPeers(len(group.plannedVoters)-1), *group
	trial.plannedVoters = slices.Clone(group.plannedVoters)
	trial.plannedVoters[slices.Index(trial.plannedVoters, source)] = target
	for i, voter := range trial.plannedVoters {
		if !voter.isAvailable() || !group.isStayingVoter(voter) || slices.Contains(peers, voter) {
			continue
		}
		if index := slices.IndexFunc(peers, func(peer *plannedNode) bool { return isAllowed(&trial, voter, peer) }); index >= 0 {
			moves, trial.plannedVoters[i] = append(moves, plannedMove{group, voter, peers[index]}), peers[index]
		}
	}
	return moves
}

func (c criterion) computeLoadAfter(moves []plannedMove, node *plannedNode) int {
	load := c.getLoad(node)
	for _, move := range moves {
		load += c.getAmount(move.group) * (convertToRank(move.target == node) - convertToRank(move.source == node))
	}
	return load
}

// computeGain returns by how much moves reduce the squared distances of their nodes' loads from [minLoad, maxLoad].
func (c criterion) computeGain(moves []plannedMove, minLoad, maxLoad int) (gain float64) {
	computePenalty := func(load int) float64 {
		distance := float64(max(0, minLoad-load, load-maxLoad))
		return distance * distance
	}
	for i, move := range moves {
		sourceLoad, targetLoad := c.computeLoadAfter(moves[:i], move.source), c.computeLoadAfter(moves[:i], move.target)
		amount := c.getAmount(move.group)
		gain += computePenalty(sourceLoad) - computePenalty(sourceLoad-amount) + (computePenalty(targetLoad) - computePenalty(targetLoad+amount))
	}
	return gain
}

// measureCopyset sums, over the pairs of voters, the other partitions than group that both hold. cohesion has those as shares
// of the other partitions of the pair's larger node, so that it is equal for all disjoint copysets.
func (g *plannedGroup) measureCopyset(voters []*plannedNode) (sharedCount int, cohesion float64) {
	for i, a := range voters {
		for _, b := range voters[:i] {
			isOnA, isOnB := convertToRank(slices.Contains(g.plannedVoters, a)), convertToRank(slices.Contains(g.plannedVoters, b))
			count := a.sharedCounts[b] - isOnA*isOnB
			sharedCount, cohesion = sharedCount+count, cohesion+float64(count+1)/float64(max(len(a.partitions)-isOnA, len(b.partitions)-isOnB)+1)
		}
	}
	return sharedCount, cohesion
}

// isMarginal reports whether the first of moves would worsen the balance of data if its nodes' weights changed by weightMargin.
// Edits alone could then enable it in a settled layout.
func (p *planner) isMarginal(moves []plannedMove) bool {
	l, source := p.limits, moves[0].source
	sourceWeight, targetWeight := dataCriterion.computeLoadAfter(moves, source), dataCriterion.computeLoadAfter(moves, moves[0].target)
	return l.weightMargin > 0 && source.weight-targetWeight < l.weightMargin && (sourceWeight < l.minWeight+l.weightMargin || targetWeight > l.maxWeight-l.weightMargin)
}

// evaluateMoves judges copysets and organizations by the group of the first move.
func (p *planner) evaluateMoves(moves []plannedMove) (result relocation) {
	group, source, target := moves[0].group, moves[0].source, moves[0].target
	searchGain, weightGain := searchCriterion.computeGain(moves, 0, p.limits.maxSearchLoad), dataCriterion.computeGain(moves, p.limits.minWeight, p.limits.maxWeight)
	if searchGain < 0 || searchGain == 0 && weightGain < 0 || p.limits.isBusy && p.limits.moveBudget <= 0 && target.weight >= p.limits.minUrgentWeight {
		return result
	}
	voters := slices.Clone(group.plannedVoters)
	for _, move := range moves {
		if move.group == group {
			voters[slices.Index(voters, move.source)] = move.target
		}
	}
	sharedCount, cohesion := group.measureCopyset(voters)
	previousSharedCount, previousCohesion := group.measureCopyset(group.plannedVoters)
	isSourceBusy := source.searchLoad > p.limits.maxSearchLoad+p.limits.searchMargin
	switch {
	case searchGain > 0 && isSourceBusy && source.searchLoad-searchCriterion.computeLoadAfter(moves, target) >= group.replicaSearchWeight/searchMarginDivisor && !p.limits.isBuilding:
		result.reason = searchReason
	case weightGain > 0 && p.isUneven(source, target) && source.weight-dataCriterion.computeLoadAfter(moves, target) >= minPartitionWeight/2:
		result.reason = dataReason
	case p.limits.isBuilding || p.limits.isBusy || weightGain < 0 || float64(target.weight) >= p.getMeanWeight(source) && target.weight+group.weight > p.limits.maxWeight:
	case sharedCount > previousSharedCount && len(source.sharedCounts) > p.limits.maxPeerCount && !p.isMarginal(moves):
		result.reason = peerReason
	}
	orgGain := 0 // The decrease of the number of nodes that hold the organization.
	if group.hasOrg {
		orgGain = convertToRank(source.orgCounts[group.org] == 1) - convertToRank(target.orgCounts[group.org] == 0)
	}
	result.moves = moves
	result.rank = [6]float64{
		float64(convertToRank(result.reason == searchReason)), math.Round(cohesionStepCount * (cohesion - previousCohesion)),
		-float64(convertToRank(slices.Contains(group.formerVoters, target.Id))), float64(orgGain), searchGain, weightGain,
	}
	return result
}
