package clustermap

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// announcedSeed is node 1. It adopts the version of an announced map, and fails a poll for each value in restarts.
type announcedSeed struct {
	pb.UnimplementedNodeServer
	mapVersion, describeCount atomic.Uint64
	restarts                  chan struct{}
}

func (s *announcedSeed) WatchMap(ctx context.Context, _ *pb.WatchMapRequest) (*pb.WatchMapResponse, error) {
	select {
	case <-s.restarts:
		return nil, errors.New("the node has restarted")
	case <-time.After(pollWait):
	case <-ctx.Done():
	}
	return &pb.WatchMapResponse{}, nil
}

func (s *announcedSeed) DescribeNode(context.Context, *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	s.describeCount.Add(1)
	return &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: 1}, MapVersion: s.mapVersion.Load()}, nil
}

func (s *announcedSeed) Bootstrap(_ context.Context, request *pb.BootstrapRequest) (*pb.BootstrapResponse, error) {
	s.mapVersion.Store(request.Map.Version)
	return &pb.BootstrapResponse{}, nil
}

func TestRouterAsksASeedAgainOnlyAfterAChange(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, seed := transporttest.NewNetwork(t), &announcedSeed{restarts: make(chan struct{})}
		address := network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, seed) })
		watcher := NewWatcher(network.NewPartitionedPool(func(string) bool { return false }), []string{address}, slog.New(slog.DiscardHandler))
		watcher.SupersedeMap = func(context.Context, *pb.ClusterMap) {}
		seed.mapVersion.Store(2)
		require.NoError(t, watcher.OfferMap(buildTestMap(2, address)))
		go watcher.Run(t.Context())
		time.Sleep(confirmationLifetime / 2)
		require.EqualValues(t, 1, seed.describeCount.Load())

		require.NoError(t, watcher.OfferMap(buildTestMap(3, address)))
		time.Sleep(AnnouncementDelay)
		require.EqualValues(t, 3, seed.mapVersion.Load(), "after a new map")

		seed.mapVersion.Store(1)
		seed.restarts <- struct{}{}
		time.Sleep(AnnouncementDelay)
		require.EqualValues(t, 3, seed.mapVersion.Load(), "after a restart with an old disk")

		seed.mapVersion.Store(1)
		time.Sleep(confirmationLifetime + AnnouncementDelay)
		require.EqualValues(t, 3, seed.mapVersion.Load(), "after a restart that no poll has noticed")
	})
}

func TestRouterOffersANewMapToOneSeedInEachInterval(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, seed := transporttest.NewNetwork(t), &announcedSeed{}
		var addresses []string
		for range maxAnnouncementCount {
			addresses = append(addresses, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, seed) }))
		}
		watcher := NewWatcher(network.NewPartitionedPool(func(string) bool { return false }), addresses, slog.New(slog.DiscardHandler))
		watcher.SupersedeMap = func(context.Context, *pb.ClusterMap) {}
		seed.mapVersion.Store(2)
		require.NoError(t, watcher.OfferMap(buildTestMap(2, addresses[0])))
		go watcher.Run(t.Context())
		time.Sleep(AnnouncementDelay + announcementInterval/2)
		require.EqualValues(t, len(addresses), seed.describeCount.Swap(0))

		require.NoError(t, watcher.OfferMap(buildTestMap(3, addresses[0])))
		time.Sleep(2 * announcementInterval)
		require.EqualValues(t, 1, seed.describeCount.Load())
		time.Sleep(2 * maxAnnouncementCount * announcementInterval)
		require.EqualValues(t, len(addresses), seed.describeCount.Load())
	})
}

func TestRouterKeepsTheLastMapBeforeARecovery(t *testing.T) {
	watcher := NewWatcher(transporttest.NewNetwork(t).NewPartitionedPool(func(string) bool { return false }), nil, slog.New(slog.DiscardHandler))
	watcher.SupersedeMap = func(context.Context, *pb.ClusterMap) {}
	for index, recoveryNumber := range []uint64{0, 0, 7, 7} {
		offered := buildTestMap(uint64(index+1), "node:1")
		offered.Nonce, offered.Configuration = offered.Version, &pb.Configuration{RecoveryNumber: recoveryNumber}
		require.NoError(t, watcher.OfferMap(offered))
	}
	overtaken := watcher.TakeOvertakenMaps()
	require.Len(t, overtaken, 1)
	require.EqualValues(t, 2, overtaken[0].Version)
	require.Empty(t, watcher.TakeOvertakenMaps())
}
