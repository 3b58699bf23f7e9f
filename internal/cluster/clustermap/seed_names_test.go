package clustermap

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestEveryAddressOfSeedNameIsAsked(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		var hosts []string
		for _, node := range []*fakeNode{{}, {encoded: buildTestMap(1, "node.invalid:1")}} {
			hosts = append(hosts, strings.TrimSuffix(network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, pollHoldingNode{node}) }), ":1"))
		}
		watcher := NewWatcher(network.NewPool(), []string{hosts[0] + ":1"}, slog.New(slog.DiscardHandler))
		watcher.lookupHost = func(context.Context, string) ([]string, error) { return []string{hosts[0], hosts[1]}, nil }
		require.NoError(t, watcher.pool.BindCluster(testClusterID))
		go watcher.Run(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := watcher.WaitForMap(ctx, 0)
		require.NoError(t, err)
	})
}

// pollHoldingNode takes time for each poll, so that the fake clock advances.
type pollHoldingNode struct{ *fakeNode }

func (n pollHoldingNode) WatchMap(ctx context.Context, request *pb.WatchMapRequest) (*pb.WatchMapResponse, error) {
	time.Sleep(firstPollWait)
	return n.fakeNode.WatchMap(ctx, request)
}
