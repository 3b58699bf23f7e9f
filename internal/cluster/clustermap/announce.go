package clustermap

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	announcementInterval = time.Second
	// maxAnnouncementCount is the number of seeds that one interval covers.
	maxAnnouncementCount = 5
	// AnnouncementDelay is the time after its start in which a seed gets the maps of the processes that can reach it.
	AnnouncementDelay = 3 * announcementInterval
)

// updateSeeds gives the map to seeds that have an older one, until ctx ends. A node polls only the nodes that it knows.
// If those are gone, it would not learn that the cluster went on without it, and a recovery would start from its map.
func (w *Watcher) updateSeeds(ctx context.Context) {
	for next := rand.IntN(1 << 20); ; {
		// A seed that follows the control group has this map by the end of the interval.
		known, err := w.WaitForMap(ctx, 0)
		if err != nil || !ctxtime.TrySleep(ctx, announcementInterval) {
			return
		}
		var calls sync.WaitGroup
		seeds := w.GetSeeds()
		for range min(len(seeds), maxAnnouncementCount) {
			address := seeds[next%len(seeds)]
			next++
			calls.Go(func() { w.updateSeed(ctx, address, known.Encoded) })
		}
		calls.Wait()
	}
}

// updateSeed ignores errors, since it is repeated. It does not make a node without a map join the cluster.
func (w *Watcher) updateSeed(ctx context.Context, address string, known *pb.ClusterMap) {
	_, _ = transport.Call(ctx, w.pool, transport.Target{Address: address}, announcementInterval, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.BootstrapResponse, error) {
			described, err := client.DescribeNode(ctx, &pb.DescribeNodeRequest{})
			if version := described.GetMapVersion(); version == 0 || version >= known.Version {
				return nil, err
			}
			return client.Bootstrap(ctx, &pb.BootstrapRequest{Map: known})
		})
}
