package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestDivergedReaderMakesItsPartitionUnhealthy(t *testing.T) {
	m := &Map{Encoded: &pb.ClusterMap{ReplicaCount: 1}, Configuration: &pb.Configuration{}}
	partition := &Partition{ID: 1, Replicas: []Node{{ID: 1, Address: "voter"}}, Readers: []Node{{ID: 2, Address: "reader"}}}
	descriptions := Descriptions{1: {1: {LeaderNodeId: 1, Voters: []uint64{1}}}}
	for isDiverged, lastState := range map[bool]ReplicaState{false: ReplicaLeader, true: ReplicaDiverged} {
		survey := NewSurvey(map[NodeID]*pb.GetStatusResponse{1: {}, 2: {Replicas: []*pb.ReplicaStatus{{PartitionId: 1, IsDiverged: isDiverged}}}})
		status := m.summarizeGroup(partition, descriptions, survey)
		require.Equal(t, !isDiverged, status.Healthy)
		require.EqualValues(t, lastState, status.Replicas[len(status.Replicas)-1].State)
	}
}
