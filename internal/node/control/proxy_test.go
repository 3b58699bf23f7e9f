package control

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestControllerReachesNodeThroughAnother(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, f := transporttest.NewNetwork(t), &fixture{world: fakeWorld{partitions: map[uint32]*fakePartition{1: {}}}}
		var nodes []*pb.NodeInfo
		for id := uint64(1); id <= 2; id++ {
			nodes = append(nodes, &pb.NodeInfo{Id: id, Address: network.StartServer(func(server grpc.ServiceRegistrar) {
				network.EnableForwarding(server)
				pb.RegisterDataServer(server, &fakeNode{id: id, f: f})
				pb.RegisterNodeServer(server, &fakeNode{id: id, f: f})
			})})
		}
		first, err := BuildFirstMap(nodes, Layout{PartitionCount: 1, ReplicaCount: 1})
		require.NoError(t, err)
		first.Partitions[0].Placement.NodeIds = []uint64{1}
		m, err := clustermap.Decode(first)
		require.NoError(t, err)
		var isRepaired atomic.Bool
		pool := network.NewPartitionedPool(func(address string) bool { return address == nodes[0].Address && !isRepaired.Load() })
		c := &controller{Config: Config{Pool: pool, Logger: slog.New(slog.DiscardHandler), Dispatcher: dispatch.New(pool, func() *clustermap.Map { return m })}}
		defer c.Dispatcher.Close()

		descriptions := m.DescribeNodes(t.Context(), pool)
		require.Len(t, descriptions, 1)
		c.selectProxies(t.Context(), m.Nodes, descriptions)
		descriptions = m.DescribeNodes(t.Context(), pool)
		require.Len(t, descriptions, 2)
		_, err = c.appendRecord(t.Context(), addressRecord(&pb.AppendRequest{Configuration: m.Configuration}, first.Partitions[0]), m.Partitions[0].Range)
		require.NoError(t, err)

		isRepaired.Store(true)
		c.selectProxies(t.Context(), m.Nodes, descriptions)
		require.False(t, pool.HasProxy(m.Partitions[0].Replicas[0].GetTarget()))
	})
}

func TestProxyEndsWhenItsNodeLeavesTheAddress(t *testing.T) {
	c, former := &controller{}, transport.Target{Address: "former:7710", NodeID: 1}
	c.Pool = transport.NewPool(&transport.Credentials{})
	defer c.Pool.Close()
	c.Pool.SetProxy(former, &transport.Target{Address: "proxy:7710", NodeID: 2})
	c.selectProxies(t.Context(), nil, nil)
	require.False(t, c.Pool.HasProxy(former))
}
