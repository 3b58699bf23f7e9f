package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestLostAddressMayHaveReplacementThatLacksNoReplica(t *testing.T) {
	replacement := &pb.NodeInfo{Id: 2, Address: "b"}
	current, err := clustermap.Decode(&pb.ClusterMap{
		Nodes: []*pb.NodeInfo{{Id: 1, Address: "a"}, replacement}, Control: &pb.Placement{NodeIds: []uint64{1}}, Configuration: &pb.Configuration{},
		Partitions: []*pb.PartitionInfo{{Id: 1, Range: keyspace.FullRange.Encode(), Placement: &pb.Placement{NodeIds: []uint64{1}}}},
	})
	require.NoError(t, err)
	survey := &recoverySurvey{clusterMap: current, nodes: map[clustermap.NodeID]*reachableNode{2: {InspectNodeResponse: &pb.InspectNodeResponse{Node: replacement}}}}
	_, err = survey.findLostNodes([]string{"b"})
	require.ErrorContains(t, err, "has its data")

	current.Encoded.ReplacedNodes = []*pb.NodeInfo{{Id: 3, Address: "b"}}
	lostMembers, err := survey.findLostNodes([]string{"b"})
	require.NoError(t, err)
	require.Empty(t, lostMembers)
}
