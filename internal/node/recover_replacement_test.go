package node

import (
	"fmt"
	"strings"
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

func TestRecoveryReportsReplacedDisksThatItGivesUp(t *testing.T) {
	c := startCluster(t, 3)
	stopNodes(c.nodes[1:]...)
	replaced := c.watcher.GetMap().Encoded.CloneVT()
	replaced.Version, replaced.ReplacedNodes = replaced.Version+100, []*pb.NodeInfo{{Id: 1, Address: c.addresses[0]}}
	require.NoError(t, c.watcher.OfferMap(replaced))
	c.waitUntil(func() error {
		report, err := PreviewRecovery(t.Context(), c.newRecoverConfig(c.nodes[1:]...))
		if err == nil && !strings.Contains(report.String(), "gives up the earlier disks of "+c.addresses[0]) {
			err = fmt.Errorf("the report is %q", report)
		}
		return err
	})
}
