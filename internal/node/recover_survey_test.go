package node

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/node/control"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSplitDuringSurveyIsNotLost(t *testing.T) {
	c := startCluster(t, 3)
	// This seed delays the end of the first inspections until the split has finished.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", c.reserveUnlistedAddress())
	require.NoError(t, err)
	var survey *recoverySurvey
	var surveying errgroup.Group
	surveying.Go(func() (err error) {
		survey, err = surveyReachableNodes(t.Context(), c.pool, append([]string{listener.Addr().String()}, c.addresses...), nil, nil)
		return err
	})
	connection, err := listener.Accept()
	require.NoError(t, err)
	c.requestSplit()
	require.NoError(t, listener.Close())
	require.NoError(t, connection.Close())
	require.NoError(t, surveying.Wait())
	plan, err := planRecovery(survey, 1)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(plan.groups, plan.isAtRisk))
}

// newSurveyOfSplit has three voters, of which only the first has applied the split of partition 1, and created partition 2.
func newSurveyOfSplit(t *testing.T) *recoverySurvey {
	encoded, err := control.BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, control.Layout{PartitionCount: 1})
	require.NoError(t, err)
	current, err := clustermap.Decode(encoded)
	require.NoError(t, err)
	survey := &recoverySurvey{clusterMap: current, nodes: map[clustermap.NodeID]*reachableNode{}}
	voters, keys := []uint64{1 << 24, 2 << 24, 3 << 24}, current.Partitions[0].Range
	childKeys := keyspace.Range{First: keyspace.Key{OrgHash: 1 << 63}, Last: keys.Last}
	for i, member := range voters {
		state, groupCount := &pb.InspectedPartition{Range: keys.Encode()}, uint32(2)
		if i == 0 {
			remainder, _ := keys.CutSuffix(childKeys)
			state.Range, state.Splits, groupCount = remainder.Encode(), []*pb.Split{{ChildId: 2, ChildRange: childKeys.Encode(), Voters: voters}}, 3
		}
		node := &pb.InspectNodeResponse{Partitions: map[uint32]*pb.InspectedPartition{1: state}}
		for id := range groupCount {
			node.Replicas = append(node.Replicas, &pb.RaftReplicaReport{
				GroupId: id, MemberId: member, Membership: &pb.RaftMembership{Voters: voters}, LastIndex: 1, IsProven: true,
			})
		}
		survey.nodes[clustermap.NodeID(i+1)] = &reachableNode{InspectNodeResponse: node}
	}
	return survey
}

func TestRecoveryWaitsForInitialVotersThatCompleteAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(first, second *reachableNode)
		isAtRisk bool
	}{
		"pending initial voter":  {func(_, _ *reachableNode) {}, false},
		"no replica yet":         {func(first, _ *reachableNode) { first.Replicas = first.Replicas[:2] }, false},
		"removed initial voter":  {func(_, second *reachableNode) { second.InactiveGroupIds = []uint32{2} }, true},
		"unproven initial voter": {func(_, second *reachableNode) { second.Replicas[1].IsProven = false }, true},
	} {
		survey := newSurveyOfSplit(t)
		delete(survey.nodes, 3)
		test.modify(survey.nodes[1], survey.nodes[2])
		plan, err := planRecovery(survey, 1)
		require.NoError(t, err, name)
		require.Equal(t, test.isAtRisk, plan.isAtRisk(plan.groups[2]), name)
		require.Equal(t, test.isAtRisk, len(plan.groups[2].Recipients) > 0, name)
	}
}

func TestRecoveryNumberIgnoresWrongClockOfOperator(t *testing.T) {
	c := startCluster(t, 3)
	start := time.Now()
	survey, err := surveyReachableNodes(c.newContext(), c.pool, c.addresses, nil, nil)
	require.NoError(t, err)
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		number := survey.chooseRecoveryNumber(start.Add(offset))
		require.WithinRange(t, time.UnixMilli(int64(number)), start.Add(-time.Minute), time.Now().Add(time.Minute))
	}
}

// slowMapServer is a node that takes 5 s to send its map.
type slowMapServer struct {
	pb.UnimplementedNodeServer
	encoded *pb.ClusterMap
}

func (s slowMapServer) InspectNode(ctx context.Context, _ *pb.InspectNodeRequest) (*pb.InspectNodeResponse, error) {
	return &pb.InspectNodeResponse{Node: s.encoded.Nodes[0], MapVersion: s.encoded.Version}, ctxtime.Sleep(ctx, inspectionTimeout+time.Second)
}

func (s slowMapServer) WatchMap(ctx context.Context, _ *pb.WatchMapRequest) (*pb.WatchMapResponse, error) {
	return &pb.WatchMapResponse{Map: s.encoded}, ctxtime.Sleep(ctx, 5*time.Second)
}

// promptNodeServer answers at once.
type promptNodeServer struct {
	pb.UnimplementedNodeServer
	node *pb.NodeInfo
}

func (s promptNodeServer) InspectNode(context.Context, *pb.InspectNodeRequest) (*pb.InspectNodeResponse, error) {
	return &pb.InspectNodeResponse{Node: s.node}, nil
}

func TestSurveyWaitsForSlowNodeUnlessItIsListedAsLost(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		nodes := []*pb.NodeInfo{{Id: 1, Address: transporttest.GetAddress(1)}, {Id: 2, Address: transporttest.GetAddress(2)}}
		encoded, err := control.BuildFirstMap(nodes, control.Layout{PartitionCount: 1})
		require.NoError(t, err)
		network := transporttest.NewNetwork(t)
		addresses := []string{
			network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, slowMapServer{encoded: encoded}) }),
			network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, promptNodeServer{node: nodes[1]}) }),
		}
		survey, err := surveyReachableNodes(t.Context(), network.NewPool(), addresses, nil, nil)
		require.NoError(t, err)
		require.Len(t, survey.nodes, 2)
		_, err = surveyReachableNodes(t.Context(), network.NewPool(), addresses, addresses[:1], nil)
		require.ErrorContains(t, err, "knows a cluster", "only the slow node has a map")
	})
}

func TestSurveyWaitsForMapOfSlowNode(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		encoded, err := control.BuildFirstMap([]*pb.NodeInfo{{Id: 1, Address: transporttest.GetAddress(1)}}, control.Layout{PartitionCount: 1})
		require.NoError(t, err)
		network := transporttest.NewNetwork(t)
		address := network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, slowMapServer{encoded: encoded}) })
		survey, err := surveyReachableNodes(t.Context(), network.NewPool(), []string{address}, nil, nil)
		require.NoError(t, err)
		require.Len(t, survey.nodes, 1)
	})
}
