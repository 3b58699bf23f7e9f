package clustermap

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOneSeedOfTheClusterInTheCredentialsSuffices(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const ownID, otherID, mistypedID = 1, 2, 3
		network := transporttest.NewNetwork(t)
		seeds := []string{"silent1.invalid:1", "silent2.invalid:1", "silent3.invalid:1", "silent4.invalid:1"}
		for _, id := range []uint64{otherID, otherID, otherID, ownID} {
			node := &fakeNode{encoded: buildTestMap(1, "node.invalid:1")}
			node.encoded.ClusterId = id
			seeds = append(seeds, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, pollHoldingNode{node}) }))
		}
		var dialCount atomic.Int64
		var isOwnSeedReachable atomic.Bool
		watcher := NewWatcher(network.NewPartitionedPool(func(address string) bool {
			dialCount.Add(1)
			return address == seeds[len(seeds)-1] && !isOwnSeedReachable.Load()
		}), seeds, slog.New(slog.DiscardHandler))
		go watcher.Run(t.Context())
		time.Sleep(time.Minute)
		require.Zero(t, dialCount.Load())

		writeClusterID := func(id uint64) {
			require.NoError(t, os.RemoveAll(network.GetCredentials().GetClusterIDPath()))
			require.NoError(t, network.GetCredentials().RecordClusterID(id))
			time.Sleep(time.Minute)
		}
		writeClusterID(mistypedID)
		writeClusterID(ownID)
		require.Nil(t, watcher.GetMap(), "only the other cluster has answered")
		isOwnSeedReachable.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		first, err := watcher.WaitForMap(ctx, 0)
		require.NoError(t, err)
		require.EqualValues(t, ownID, first.Encoded.ClusterId)

		isOwnSeedReachable.Store(false)
		writeClusterID(otherID)
		require.NoError(t, watcher.pool.BindFromCredentials())
		require.EqualValues(t, ownID, watcher.pool.GetClusterID(), "a process that has had a map keeps its cluster")
	})
}
