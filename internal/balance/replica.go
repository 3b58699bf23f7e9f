package balance

import (
	"cmp"
	"math"
	"slices"
)

const (
	// UsualReplicaCount sizes the buffers of a choice.
	UsualReplicaCount = 16
	// A replica gets at most initialShare of an organization's reads, plus maxShareGrowth times its part of the recent
	// load. So a new reader fills its caches first, and the routers cannot all move to one idle replica at once.
	initialShare, maxShareGrowth = 1.0 / 16, 2
)

// Replica is a node that could serve a read of one organization in one partition.
type Replica struct {
	// Cost is proportional to the expected wait. An infinite Cost excludes the replica.
	Cost float64
	// Rank is a uniform hash of the organization and the node. All routers prefer the lowest.
	Rank uint64
	// OrgLoad is the organization's load on the node, in units of the load that justifies one further replica.
	OrgLoad float64
}

// ChooseReplica returns an index of replicas, or -1 if all are excluded. draw is uniform in [0, 1).
//
// It orders the replicas by a weighted rendezvous hash. Costs up to tolerance times the lowest have equal weights, so all routers
// agree on the order. Beyond that, a replica loses more and more organizations. An organization uses as many replicas of that
// order as the sum of its OrgLoad, and divides its reads by the inverse fourth power of their costs. No step is discontinuous,
// so routers with old reports do not all change their choice together.
func ChooseReplica(replicas []Replica, tolerance, draw float64) int {
	type rankedReplica struct {
		index         int
		score, weight float64
	}
	minCost, totalLoad := math.Inf(1), 0.0
	for _, replica := range replicas {
		minCost, totalLoad = min(minCost, replica.Cost), totalLoad+replica.OrgLoad
	}
	ranked := make([]rankedReplica, 0, UsualReplicaCount)
	for index, replica := range replicas {
		if !math.IsInf(replica.Cost, 1) {
			penalty := raiseToFourth(raiseToFourth(max(1, replica.Cost/(tolerance*minCost))))
			ranked = append(ranked, rankedReplica{index: index, score: -math.Log1p(-float64(replica.Rank>>11)/(1<<53)) * penalty})
		}
	}
	if len(ranked) == 0 {
		return -1
	}
	slices.SortFunc(ranked, func(left, right rankedReplica) int { return cmp.Compare(left.score, right.score) })
	if totalLoad <= 1 {
		return ranked[0].index
	}
	ranked = ranked[:min(len(ranked), int(math.Ceil(totalLoad)))]
	totalWeight := 0.0
	for position := range ranked {
		ranked[position].weight = min(1, totalLoad-float64(position)) * raiseToFourth(minCost/replicas[ranked[position].index].Cost)
		totalWeight += ranked[position].weight
	}
	// The reads beyond a replica's limit stay where the load is.
	excessShare, totalShare := 1.0, 0.0
	for position, entry := range ranked {
		ranked[position].weight = min(entry.weight/totalWeight, initialShare+maxShareGrowth*replicas[entry.index].OrgLoad/totalLoad)
		excessShare -= ranked[position].weight
	}
	for position, entry := range ranked {
		ranked[position].weight += excessShare * replicas[entry.index].OrgLoad / totalLoad
		totalShare += ranked[position].weight
	}
	draw *= totalShare
	for _, entry := range ranked {
		if draw -= entry.weight; draw < 0 {
			return entry.index
		}
	}
	return ranked[0].index
}

func raiseToFourth(value float64) float64 { return value * value * (value * value) }
