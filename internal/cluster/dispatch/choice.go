package dispatch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// A replica's cost is its delay, times these factors at a utilization of 1 and at a loss rate of 1. That rate is
	// cubed, since every replica loses to some hedges.
	busyCostFactor, losingCostFactor = 5, 65
	// A replica keeps its organizations up to costTolerance times the lowest cost.
	costTolerance = 2
	// While most replicas are short of memory, their searches mostly wait for the disk, and so count for 1/pagingLoadDivisor.
	// Leaving the preferred one would read the partition from another disk (journal/cold-reads.md).
	pagingLoadDivisor, pagingCostTolerance = 4, 4
)

// getRank orders the replicas of a target, lowest first. It is a rendezvous hash, so all routers prefer the same replica, and
// only that one fills its caches and indexes single edits. The partitions of one AffinityKey prefer the same nodes, and so share calls.
func (t Target) getRank(node clustermap.Node) uint64 {
	var hash rand.PCG
	hash.Seed(cmp.Or(t.AffinityKey, uint64(t.PartitionID)), uint64(node.ID))
	return hash.Uint64()
}

// replicaEstimate is what a Dispatcher expects of one replica.
type replicaEstimate struct {
	loadEstimate
	peer   *peer
	health health
	delay  time.Duration
}

// computeWaitCost returns the expected wait for the replica, in nanoseconds.
func (e replicaEstimate) computeWaitCost() float64 {
	return float64(e.delay) * (1 + (busyCostFactor-1)*e.utilization)
}

func (e replicaEstimate) computeCost() float64 {
	return e.computeWaitCost() * (1 + (losingCostFactor-1)*e.lossRate*e.lossRate*e.lossRate)
}

func (d *Dispatcher) estimateReplica(target Target, node clustermap.Node, now time.Time) replicaEstimate {
	peer := d.getPeer(node.ID)
	return replicaEstimate{peer.estimateLoad(target, now), peer, peer.getHealth(), peer.EstimateDelay(now)}
}

// estimateReplicas appends an estimate for each of replicas. It also returns the tolerance of their costs.
func (d *Dispatcher) estimateReplicas(estimates []replicaEstimate, target Target, replicas []clustermap.Node) (_ []replicaEstimate, tolerance float64) {
	now, pagingCount := time.Now(), 0
	for i, node := range replicas {
		if estimates = append(estimates, d.estimateReplica(target, node, now)); estimates[i].isPaging {
			pagingCount++
		}
	}
	if 2*pagingCount <= len(replicas) {
		return estimates, costTolerance
	}
	for i := range estimates {
		estimates[i].utilization /= pagingLoadDivisor
		estimates[i].orgUtilization /= pagingLoadDivisor
	}
	return estimates, pagingCostTolerance
}

// chooseNode returns the replica for a read of target, among the healthiest that are not in excluded. draw is uniform in [0, 1).
// It may probe a replica that is avoided for its delay.
func (d *Dispatcher) chooseNode(target Target, replicas []clustermap.Node, draw float64, excluded ...[]clustermap.Node) (_ clustermap.Node, found bool) {
	estimates, tolerance := d.estimateReplicas(make([]replicaEstimate, 0, balance.UsualReplicaCount), target, replicas)
	bestHealth := unready
	for i, node := range replicas {
		if slices.ContainsFunc(excluded, func(nodes []clustermap.Node) bool { return slices.Contains(nodes, node) }) {
			estimates[i].health = unready + 1
		} else if node.ID == target.NodeID && estimates[i].health == responsive {
			return node, true
		}
		bestHealth = min(bestHealth, estimates[i].health)
	}
	candidates := make([]balance.Replica, 0, balance.UsualReplicaCount)
	for i, estimate := range estimates {
		candidates = append(candidates, balance.Replica{Cost: estimate.computeCost(), Rank: target.getRank(replicas[i]), OrgLoad: estimate.orgUtilization / spreadUtilization})
		if estimate.health != bestHealth {
			candidates[i].Cost = math.Inf(1)
		}
	}
	index := balance.ChooseReplica(candidates, tolerance, draw)
	if index < 0 {
		return clustermap.Node{}, false
	}
	// In an overload, a probe for each avoided replica would multiply the calls.
	if other := rand.IntN(len(replicas)); estimates[other].health == responsive && estimates[other].delay > estimates[index].delay*3/2 && estimates[other].peer.AdmitProbe(false) {
		go d.measureRoundTrip(replicas[other])
	}
	return replicas[index], true
}
