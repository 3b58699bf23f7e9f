package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// pagingReportLifetime outlasts the gaps between the replies of a node that has little traffic.
	pagingReportLifetime = 10 * time.Second
	// Another replica would read the partition from the disk, so it is used only if the caching
	// replica's load exceeds the lowest by affinityLoadFactor and affinityLoadMargin.
	affinityLoadFactor = 2
	affinityLoadMargin = 32
)

func (p *peer) isPaging() bool {
	until := p.pagingUntil.Load()
	return until != 0 && int64(time.Since(processStartTime)) < until
}

// chooseCachingNode returns the replica to which every router sends a partition's reads while most
// of its replicas are short of memory. Each page of the partition is then cached once and not three
// times (journal/cold-reads.md). leastLoaded is the replica that would be chosen otherwise.
func (d *Dispatcher) chooseCachingNode(id keyspace.PartitionID, replicas []clustermap.Node, leastLoaded clustermap.Node) (_ clustermap.Node, found bool) {
	pagingCount := 0
	for _, node := range replicas {
		if d.getPeer(node.ID).isPaging() {
			pagingCount++
		}
	}
	if 2*pagingCount <= len(replicas) {
		return leastLoaded, false
	}
	sorted := slices.SortedFunc(slices.Values(replicas), func(left, right clustermap.Node) int { return cmp.Compare(left.ID, right.ID) })
	maxLoad := affinityLoadFactor*d.getPeer(leastLoaded.ID).estimateLoad() + affinityLoadMargin
	for i := range sorted {
		if node := sorted[(int(id)+i)%len(sorted)]; d.getPeer(node.ID).estimateLoad() <= maxLoad {
			return node, true
		}
	}
	return leastLoaded, false
}
