package node

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestConnectionForForwardedCallsStaysOpen(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader := clustermap.Node{ID: 1, Address: network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, answeringNode{}) })}
		pool := network.NewPool()
		ctx, cancel := context.WithCancel(t.Context())
		var task sync.WaitGroup
		defer task.Wait()
		defer cancel()
		task.Go(func() { keepNodesConnected(ctx, pool, func() []clustermap.Node { return []clustermap.Node{leader} }) })
		for i := range 10 {
			require.NoError(t, ctxtime.Sleep(ctx, leaderCallInterval))
			connection, err := pool.Dial(leader.GetTarget())
			require.NoError(t, err)
			require.Equal(t, connectivity.Ready, connection.(*grpc.ClientConn).GetState(), "interval %d", i)
		}
	})
}
