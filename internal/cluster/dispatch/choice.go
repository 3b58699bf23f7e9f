package dispatch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// usualReplicaCount sizes the buffers of a choice.
	usualReplicaCount = 8
	// pagingLoadMargin requests of each replica are ignored while most replicas are short of memory: leaving the preferred
	// one would read the partition from another disk (journal/cold-reads.md).
	pagingLoadMargin = 32
)

// getRank orders the replicas of a target, lowest first. It is a rendezvous hash, so all routers prefer the same replica, and
// only that one fills its caches and indexes single edits. The partitions of one AffinityKey prefer the same nodes, and so share calls.
func (t Target) getRank(node clustermap.Node) uint64 {
	if node.ID == t.NodeID {
		return 0
	}
	var hash rand.PCG
	hash.Seed(cmp.Or(t.AffinityKey, uint64(t.PartitionID)), uint64(node.ID))
	return hash.Uint64()
}

// chooseNode returns the first of replicas, by rank, that is neither clearly slower nor busier than another. It omits the nodes of excluded.
func (d *Dispatcher) chooseNode(target Target, replicas []clustermap.Node, excluded ...[]clustermap.Node) (_ clustermap.Node, found bool) {
	ranked := append(make([]clustermap.Node, 0, usualReplicaCount), replicas...)
	slices.SortFunc(ranked, func(left, right clustermap.Node) int { return cmp.Compare(target.getRank(left), target.getRank(right)) })
	peers, pagingCount, ignoredLoad := make([]*peer, 0, usualReplicaCount), 0, 0.0
	for i, node := range ranked {
		if peers = append(peers, d.getPeer(node.ID)); peers[i].isPaging() {
			pagingCount++
		}
	}
	if 2*pagingCount > len(ranked) {
		ignoredLoad = pagingLoadMargin
	}
	candidates := make([]balance.Candidate, 0, usualReplicaCount)
	for i, node := range ranked {
		// An excluded node has not missed a turn.
		candidate := balance.Candidate{Cost: math.Inf(1)}
		if !slices.ContainsFunc(excluded, func(nodes []clustermap.Node) bool { return slices.Contains(nodes, node) }) {
			candidate = balance.Candidate{Server: &peers[i].Server, Cost: peers[i].estimateCost(ignoredLoad)}
		}
		candidates = append(candidates, candidate)
	}
	index := balance.ChooseCandidate(candidates, 0, func(index int) { go d.measureRoundTrip(ranked[index]) })
	if index < 0 {
		return clustermap.Node{}, false
	}
	return ranked[index], true
}
