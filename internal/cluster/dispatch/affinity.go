package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// pagingReportLifetime outlasts the gaps between the replies of a node that has little traffic.
	pagingReportLifetime = 10 * time.Second
	// Another replica is used only if the caching replica's load exceeds the lowest by affinityLoadFactor and a margin.
	// The margin is wide if that replica would have to read from the disk.
	affinityLoadFactor = 2
	affinityLoadMargin = 2
	pagingLoadMargin   = 32
)

func (p *peer) isPaging() bool {
	until := p.pagingUntil.Load()
	return until != 0 && int64(time.Since(processStartTime)) < until
}

// chooseCachingNode returns the replica to which every router sends the reads of a target that has an OrgHash, and those of
// any target while most of its replicas are short of memory. Caches are then filled once and not three times, and the other
// replicas index edits in batches (journal/query-protocol.md). leastLoaded is the replica that would be chosen otherwise.
func (d *Dispatcher) chooseCachingNode(target Target, replicas []clustermap.Node, leastLoaded clustermap.Node) (clustermap.Node, bool) {
	pagingCount := 0
	for _, node := range replicas {
		if d.getPeer(node.ID).isPaging() {
			pagingCount++
		}
	}
	margin := float64(affinityLoadMargin)
	if 2*pagingCount > len(replicas) {
		margin = pagingLoadMargin
	} else if target.OrgHash == 0 {
		return leastLoaded, false
	}
	sorted := slices.SortedFunc(slices.Values(replicas), func(left, right clustermap.Node) int { return cmp.Compare(left.ID, right.ID) })
	maxLoad := affinityLoadFactor*d.getPeer(leastLoaded.ID).estimateLoad() + margin
	first := int((uint64(target.PartitionID) + target.OrgHash) % uint64(len(sorted)))
	for i := range sorted {
		if node := sorted[(first+i)%len(sorted)]; d.getPeer(node.ID).estimateLoad() <= maxLoad {
			return node, true
		}
	}
	return leastLoaded, false
}
