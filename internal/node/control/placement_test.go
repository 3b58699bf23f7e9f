package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func buildTestMap(t *testing.T, nodeCount int, layout Layout) *clustermap.Map {
	t.Helper()
	var nodes []*pb.NodeInfo
	for id := 1; id <= nodeCount; id++ {
		nodes = append(nodes, &pb.NodeInfo{Id: uint64(id), Address: fmt.Sprint("node", id)})
	}
	encoded, err := BuildFirstMap(nodes, layout)
	require.NoError(t, err)
	decoded, err := clustermap.Decode(encoded)
	require.NoError(t, err)
	return decoded
}

func TestFirstPlacementIsEven(t *testing.T) {
	for nodeCount, controlSize := range map[int]int{1: 1, 2: 2, 3: 3, 6: 3, 7: 5, 100: 5} {
		m := buildTestMap(t, nodeCount, Layout{})
		replicaCounts, leaderCounts := map[clustermap.NodeID]int{}, map[clustermap.NodeID]int{}
		for _, partition := range m.Partitions {
			leaderCounts[partition.Replicas[0].ID]++
			for _, node := range m.Nodes {
				if partition.HasReplica(node.ID) {
					replicaCounts[node.ID]++
				}
			}
		}
		for _, node := range m.Nodes {
			if leaderCounts[node.ID] != 4 || replicaCounts[node.ID] != 4*min(3, nodeCount) || len(m.Control.Replicas) != controlSize {
				t.Fatalf("%d nodes: leaders %v, replicas %v, control group %v", nodeCount, leaderCounts, replicaCounts, m.Control.Replicas)
			}
		}
	}
}

func TestSplitOrganizationsSpanExactCounts(t *testing.T) {
	splits := map[string]int{"a": 1, "b": 2, "c": 5}
	for requested, expected := range map[int]int{0: 17, 1: 6, 9: 9} {
		m := buildTestMap(t, 3, Layout{PartitionCount: requested, SplitOrgs: splits})
		if len(m.Partitions) != expected {
			t.Errorf("requested %d partitions: got %d, expected %d", requested, len(m.Partitions), expected)
		}
		for org, count := range splits {
			if actual := len(m.FindPartitions(keyspace.GetOrgRange(org))); actual != count {
				t.Errorf("organization %s spans %d partitions, expected %d", org, actual, count)
			}
		}
	}
}

func TestNewIdentityReplacesTheOneAtItsAddress(t *testing.T) {
	m := buildTestMap(t, 5, Layout{}).Encoded
	before := m.CloneVT()
	m.Version++
	registerNode(m, &pb.NodeInfo{Id: 9, Address: "node2"})
	if len(m.Nodes) != 5 || m.Nodes[1].Id != 9 || len(m.ReplacedNodes) != 1 || m.ReplacedNodes[0].Id != 2 || len(m.RetiredNodeIds) > 0 {
		t.Fatalf("members are %v, replaced are %v, retired are %v", m.Nodes, m.ReplacedNodes, m.RetiredNodeIds)
	}
	for i, expected := range getPlacements(before) {
		if j := slices.Index(expected.NodeIds, 2); j >= 0 {
			expected.NodeIds[j], expected.Version = 9, m.Version
		}
		if actual := getPlacements(m)[i]; !actual.EqualVT(expected) {
			t.Errorf("placement %d is %v, expected %v", i, actual, expected)
		}
	}
}

func TestRemovedReplicasReturnAsNodesAllow(t *testing.T) {
	m := buildTestMap(t, 4, Layout{}).Encoded
	expectMembers := func(expected ...uint64) {
		t.Helper()
		for i, placement := range getPlacements(m) {
			if !slices.Equal(slices.Sorted(slices.Values(placement.NodeIds)), expected) {
				t.Fatalf("placement %d is %v, expected the nodes %v", i, placement, expected)
			}
		}
	}
	require.NoError(t, removeNodes(m, []uint64{1}))
	expectMembers(2, 3, 4)
	require.NoError(t, removeNodes(m, []uint64{2, 3}))
	expectMembers(4)
	registerNode(m, &pb.NodeInfo{Id: 5, Address: "node1"})
	registerNode(m, &pb.NodeInfo{Id: 6, Address: "node6"})
	expectMembers(4, 5, 6)
}
