package dispatch

import (
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// maxBatchTargetCount bounds the partitions of one call, whose reply waits for the slowest.
	maxBatchTargetCount = 8
	// maxBatchCount raises that bound for a read of very many partitions, so that its calls cannot fill a node's queue.
	maxBatchCount = 8
	// maxCostlyBatchCount replaces maxBatchCount for a read with Read.HasCostlyCalls.
	maxCostlyBatchCount = 2
)

// assignment is one call: a node, and the indexes of the targets that it reads.
type assignment struct {
	node    clustermap.Node
	indexes []int
	isHedge bool
}

func getBatchLimit(targetCount int, hasCostlyCalls bool) int {
	batchCount := maxBatchCount
	if hasCostlyCalls {
		batchCount = maxCostlyBatchCount
	}
	return max(maxBatchTargetCount, (targetCount+batchCount-1)/batchCount)
}

// assignTargets chooses a node for each of targets. Those of one node share calls.
func (d *Dispatcher) assignTargets(targets []Target, hasCostlyCalls bool, draw float64) ([]assignment, error) {
	assignments := make([]assignment, 0, min(len(targets), maxBatchCount))
	limit := getBatchLimit(len(targets), hasCostlyCalls)
	for index, target := range targets {
		replicas, err := d.getReplicas(target.PartitionID)
		if err != nil {
			return nil, err
		}
		node, _ := d.chooseNode(target, replicas, draw)
		if open := findOpenAssignment(assignments, node.ID, limit); open != nil {
			open.indexes = append(open.indexes, index)
		} else {
			assignments = append(assignments, assignment{node: node, indexes: []int{index}})
		}
	}
	return assignments, nil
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
