package clustermap

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestFirstMapIsNotThatOfOneForeignSeed(t *testing.T) {
	for _, c := range []struct {
		// 0 is a seed without a map, and a watcher without one.
		seedClusterIDs    []uint64
		expectedClusterID uint64
	}{{[]uint64{2, 1, 1}, 1}, {[]uint64{2, 1, 0}, 0}, {[]uint64{2, 1}, 0}, {[]uint64{1, 0, 0}, 1}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			network := transporttest.NewNetwork(t)
			var seeds []string
			for _, id := range c.seedClusterIDs {
				node := &fakeNode{}
				if id != 0 {
					node.encoded = buildTestMap(1, "node.invalid:1")
					node.encoded.ClusterId = id
				}
				seeds = append(seeds, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, node) }))
			}
			watcher := NewWatcher(network.NewPool(), seeds, slog.New(slog.DiscardHandler))
			require.Equal(t, c.expectedClusterID != 0, watcher.pollNode(t.Context(), seeds[0]), c)
			require.Equal(t, c.expectedClusterID, watcher.pool.GetClusterID(), c)
		})
	}
}
