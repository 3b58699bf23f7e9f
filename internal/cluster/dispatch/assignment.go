package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// maxBatchTargetCount bounds the partitions of one call, whose reply waits for the slowest.
	maxBatchTargetCount = 8
	// maxBatchCount raises that bound for a read of very many partitions, so that its calls cannot fill a node's queue.
	maxBatchCount = 8
	// A node that has a call of the read takes a further target unless its load exceeds the lowest
	// of the partition's replicas by batchLoadFactor and batchLoadMargin.
	batchLoadFactor = 1.25
	batchLoadMargin = 1
)

// assignment is one call: a node, and the indexes of the targets that it reads.
type assignment struct {
	node    clustermap.Node
	indexes []int
	isHedge bool
}

func getBatchLimit(targetCount int) int {
	return max(maxBatchTargetCount, (targetCount+maxBatchCount-1)/maxBatchCount)
}

// assignTargets covers targets with few calls. A minimal cover would send every query of an
// organization to the same nodes, so this one is greedy, from a random target on, and yields to load.
func (d *Dispatcher) assignTargets(targets []Target) ([]assignment, error) {
	assignments := make([]assignment, 0, min(len(targets), maxBatchCount))
	offset, limit := rand.IntN(max(len(targets), 1)), getBatchLimit(len(targets))
	for i := range targets {
		index := (offset + i) % len(targets)
		replicas, err := d.getReplicas(targets[index].PartitionID)
		if err != nil {
			return nil, err
		}
		node := d.chooseFirstNode(d.omitStaleReplicas(targets[index].PartitionID, replicas), targets[index], assignments, limit)
		if open := findOpenAssignment(assignments, node.ID, limit); open != nil {
			open.indexes = append(open.indexes, index)
		} else {
			assignments = append(assignments, assignment{node: node, indexes: []int{index}})
		}
	}
	for _, assigned := range assignments {
		slices.Sort(assigned.indexes)
	}
	return assignments, nil
}

func (d *Dispatcher) chooseFirstNode(replicas []clustermap.Node, target Target, assignments []assignment, limit int) clustermap.Node {
	if index := slices.IndexFunc(replicas, func(node clustermap.Node) bool { return node.ID == target.NodeID }); index >= 0 && !d.getPeer(target.NodeID).suspected.Load() {
		return replicas[index]
	}
	best, _ := d.chooseNode(replicas, nil, nil)
	best, isCaching := d.chooseCachingNode(target.PartitionID, replicas, best)
	if isCaching || len(assignments) == 0 {
		return best
	}
	maxLoad := math.Min(batchLoadFactor*d.getPeer(best.ID).estimateLoad()+batchLoadMargin, suspectedLoad)
	for _, node := range replicas {
		if findOpenAssignment(assignments, node.ID, limit) != nil {
			if load := d.getPeer(node.ID).estimateLoad(); load < maxLoad {
				best, maxLoad = node, load
			}
		}
	}
	return best
}

// findOpenAssignment returns the call to a node that can take a further target, or nil.
func findOpenAssignment(assignments []assignment, id clustermap.NodeID, limit int) *assignment {
	for i := range assignments {
		if assignments[i].node.ID == id && len(assignments[i].indexes) < limit {
			return &assignments[i]
		}
	}
	return nil
}
