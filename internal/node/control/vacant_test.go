package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestPartitionIsVacantOnlyIfEveryReplicaReportsIt(t *testing.T) {
	inside := keyspace.Range{First: keyspace.Key{OrgHash: 7, DocumentHash: 10}, Last: keyspace.Key{OrgHash: 7, DocumentHash: 20}}
	vacant := &pb.ReplicaStatus{PartitionId: 2, Range: inside.Encode(), VacatingOrg: "erased"}
	beforeSplit := vacant.CloneVT()
	beforeSplit.Range.Last.OrgHash++
	for name, third := range map[string]*pb.ReplicaStatus{
		"vacant": vacant, "not purged": {PartitionId: 2, Range: inside.Encode()}, "before a split": beforeSplit, "missing": {PartitionId: 3},
	} {
		partition := &clustermap.Partition{ID: 2, Range: inside, Replicas: []clustermap.Node{{ID: 1}, {ID: 2}, {ID: 3}}}
		s := &survey{clusterMap: &clustermap.Map{Partitions: []*clustermap.Partition{partition}}, Survey: clustermap.NewSurvey(map[clustermap.NodeID]*pb.GetStatusResponse{
			1: {Replicas: []*pb.ReplicaStatus{vacant}}, 2: {Replicas: []*pb.ReplicaStatus{vacant}}, 3: {Replicas: []*pb.ReplicaStatus{third}},
		})}
		require.Equal(t, third == vacant, len(s.findVacantPartitions()["erased"]) == 1, name)
	}
}
