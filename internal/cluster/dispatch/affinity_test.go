package dispatch

import (
	"context"
	"testing"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestPagingReplicasShareNoPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reportPaging := func(id clustermap.NodeID) {
			_, err := CallReplicas(t.Context(), f.Dispatcher, nil, []Target{{PartitionID: 1, NodeID: id}}, nil, func(context.Context, Attempt) (Batch[int], error) {
				return Batch[int]{Replies: []int{0}, Node: &pb.NodeReport{IsPaging: true}}, nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		// listNodes returns the nodes that many reads of a partition would go to first.
		listNodes := func(id keyspace.PartitionID) map[clustermap.NodeID]bool {
			nodes := map[clustermap.NodeID]bool{}
			for range 200 {
				assignments, err := f.assignTargets([]Target{{PartitionID: id}})
				if err != nil {
					t.Fatal(err)
				}
				nodes[assignments[0].node.ID] = true
			}
			return nodes
		}
		expectOnlyNode := func(id keyspace.PartitionID, expected clustermap.NodeID) {
			t.Helper()
			if nodes := listNodes(id); len(nodes) != 1 || !nodes[expected] {
				t.Errorf("partition %d is read from %v, expected only node %d", id, nodes, expected)
			}
		}
		reportPaging(1)
		if nodes := listNodes(1); len(nodes) < 2 {
			t.Errorf("with one paging replica, reads go to %v, expected several nodes", nodes)
		}
		reportPaging(2)
		expectOnlyNode(1, 2)
		expectOnlyNode(2, 3)
		expectOnlyNode(3, 1)
		f.getPeer(2).runningCount.Store(affinityLoadMargin)
		expectOnlyNode(1, 2)
		f.getPeer(2).runningCount.Store(affinityLoadMargin + 1)
		expectOnlyNode(1, 3)
		f.getPeer(3).suspected.Store(true)
		expectOnlyNode(1, 1)
	})
}
