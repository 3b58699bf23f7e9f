package clustermap

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func (*fakeNode) CheckNode(context.Context, *pb.CheckNodeRequest) (*pb.CheckNodeResponse, error) {
	return &pb.CheckNodeResponse{}, nil
}

// faultyNode 1 has a stalled disk, 2 cannot reach 3, and 4 never finishes its check.
type faultyNode struct{ *fakeNode }

func (n faultyNode) CheckNode(ctx context.Context, request *pb.CheckNodeRequest) (*pb.CheckNodeResponse, error) {
	id := n.description.Node.Id
	if id == 4 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	unreachable := slices.DeleteFunc(request.PeerNodeIds, func(peerID uint64) bool { return id != 2 || peerID != 3 })
	return &pb.CheckNodeResponse{IsDiskStalled: id == 1, UnreachableNodeIds: unreachable}, nil
}

func TestStatusShowsFaultsThatNoGroupHasNoticed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, voters := transporttest.NewNetwork(t), []uint64{1, 2, 3, 4}
		var addresses []string
		for _, id := range voters {
			node := &fakeNode{description: &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: id}, Groups: []*pb.GroupInfo{{LeaderNodeId: 1, Voters: voters}}}}
			addresses = append(addresses, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, faultyNode{node}) }))
		}
		m, err := Decode(buildTestMap(1, addresses...))
		require.NoError(t, err)
		control := m.CollectStatus(t.Context(), network.NewPool()).Control
		require.False(t, control.Healthy)
		for i, expected := range []ReplicaState{ReplicaLagging, ReplicaDisconnected, ReplicaFollower, ReplicaLagging} {
			require.EqualValues(t, expected, control.Replicas[i].State)
		}
	})
}

func TestNodeLearnsTheStatesOfItsReplicasFromItsPeers(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, voters := transporttest.NewNetwork(t), []uint64{1, 2, 3}
		leaderInfo := &pb.GroupInfo{LeaderNodeId: 1, Voters: voters}
		var addresses []string
		for _, id := range voters[:2] {
			node := &fakeNode{description: &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: id}, Groups: []*pb.GroupInfo{leaderInfo}}}
			addresses = append(addresses, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, node) }))
		}
		m, err := Decode(buildTestMap(1, append(addresses, "stopped:1")...))
		require.NoError(t, err)
		pool := network.NewPool()
		getState := func(id NodeID, unreachableVoters ...uint64) ReplicaState {
			own := map[keyspace.PartitionID]*pb.GroupInfo{ControlGroupID: {LeaderNodeId: 1, Voters: voters, UnreachableVoters: unreachableVoters}}
			return m.GetReplicaState(m.Control, id, m.DescribePeers(t.Context(), pool, id, own), NewSurvey(nil))
		}
		require.Equal(t, ReplicaFollower, getState(2, 3))
		require.Equal(t, ReplicaDisconnected, getState(1, 2))
		leaderInfo.LaggingVoters = []uint64{2}
		require.Equal(t, ReplicaLagging, getState(2))
	})
}
