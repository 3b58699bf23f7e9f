package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestGroupIsHealthyOnlyWithAllVotersCaughtUp(t *testing.T) {
	for name, c := range map[string]struct {
		voters, laggingVoters, unreachableVoters []uint64
		isHealthy                                bool
		lastState                                ReplicaState
	}{
		"complete":  {[]uint64{1, 2, 3}, nil, nil, true, ReplicaFollower},
		"lagging":   {[]uint64{1, 2, 3}, []uint64{3}, nil, false, ReplicaLagging},
		"recovered": {[]uint64{1, 2}, nil, nil, false, ReplicaFollower},
		"cut":       {[]uint64{1, 2, 3}, nil, []uint64{2}, false, ReplicaDisconnected},
	} {
		m, descriptions := &Map{Encoded: &pb.ClusterMap{ReplicaCount: 3}, Control: &Partition{}}, Descriptions{}
		for _, id := range c.voters {
			m.Control.Replicas = append(m.Control.Replicas, Node{ID: NodeID(id), Address: NodeID(id).String()})
			descriptions[NodeID(id)] = map[keyspace.PartitionID]*pb.GroupInfo{ControlGroupID: {LeaderNodeId: 1, Voters: c.voters}}
		}
		descriptions[1][ControlGroupID].LaggingVoters = c.laggingVoters
		descriptions[NodeID(len(c.voters))][ControlGroupID].UnreachableVoters = c.unreachableVoters
		status := m.summarizeGroup(m.Control, descriptions, NewSurvey(nil))
		require.Equal(t, c.isHealthy, status.Healthy, name)
		require.Equal(t, string(c.lastState), status.Replicas[len(c.voters)-1].State, name)
	}
}
