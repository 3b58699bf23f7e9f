package auth

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestMapIsTooOldUnlessItPrecedesTheOriginOfThePartition(t *testing.T) {
	encoded := &pb.ClusterMap{Version: 10, Branches: []*pb.MapBranch{{Id: 1}}}
	for firstVersion, expected := range map[uint64]bool{11: false, 10: true} {
		origin := &pb.MapOrigin{Version: 12, Branches: []*pb.MapBranch{{Id: 1}, {Id: 2, FirstVersion: firstVersion}}}
		require.Equal(t, expected, isTooOld(&clustermap.Map{Version: encoded.Version, Encoded: encoded}, &pb.GetRevisionResponse{Origin: origin}))
	}
}

func TestConfirmationPrefersResponsivePartitionsOnDifferentNodes(t *testing.T) {
	const partitionCount, preferredID, isolatedID = 100, 7, 60
	encoded := &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1}, {Id: 2}}, Control: &pb.Placement{NodeIds: []uint64{1}}}
	for i := range uint64(partitionCount) {
		keys := keyspace.Range{First: keyspace.Key{OrgHash: i}, Last: keyspace.Key{OrgHash: i, DocumentHash: math.MaxUint64}}
		encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: uint32(i + 1), Range: keys.Encode(), Placement: encoded.Control})
	}
	encoded.Partitions[partitionCount-1].Range.Last = keyspace.FullRange.Last.Encode()
	encoded.Partitions[isolatedID-1].Placement = &pb.Placement{NodeIds: []uint64{2}}
	current, err := clustermap.Decode(encoded)
	require.NoError(t, err)

	listChosen := func(preferredID, unresponsiveID keyspace.PartitionID) (ids []keyspace.PartitionID) {
		for partition := range choosePartitions(current, preferredID, func(partition *clustermap.Partition) bool { return partition.ID != unresponsiveID }) {
			ids = append(ids, partition.ID)
		}
		return ids
	}
	chosen := listChosen(preferredID, 0)
	require.Len(t, chosen, 2+maxAskedPartitionCount)
	require.Equal(t, []keyspace.PartitionID{preferredID, isolatedID}, chosen[:2])
	require.Equal(t, []keyspace.PartitionID{isolatedID, preferredID}, listChosen(preferredID, preferredID)[:2])
	require.NotContains(t, listChosen(clustermap.ControlGroupID, 0), clustermap.ControlGroupID)
}
