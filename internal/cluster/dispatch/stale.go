package dispatch

import (
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// markStale diverts the reads of one partition from the node for probeInterval, because another replica was fresher.
func (p *peer) markStale(id keyspace.PartitionID) {
	if _, isMarked := p.stalePartitions.LoadOrStore(id, nil); !isMarked {
		time.AfterFunc(probeInterval, func() { p.stalePartitions.Delete(id) })
	}
}

// omitStaleReplicas returns all replicas if only suspected ones would remain. It does not modify replicas.
func (d *Dispatcher) omitStaleReplicas(id keyspace.PartitionID, replicas []clustermap.Node) []clustermap.Node {
	isStale := func(node clustermap.Node) bool {
		_, isMarked := d.getPeer(node.ID).stalePartitions.Load(id)
		return isMarked
	}
	isUsable := func(node clustermap.Node) bool { return !d.getPeer(node.ID).suspected.Load() }
	if slices.ContainsFunc(replicas, isStale) {
		if fresh := slices.DeleteFunc(slices.Clone(replicas), isStale); slices.ContainsFunc(fresh, isUsable) {
			return fresh
		}
	}
	return replicas
}
