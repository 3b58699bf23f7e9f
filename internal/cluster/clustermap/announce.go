package clustermap

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	// confirmationLifetime is for how long a router does not ask a seed again, unless a poll fails. After a change of the map, it asks
	// one seed in each interval. 300 routers would otherwise make 1,800 calls a second.
	confirmationLifetime = time.Minute
)

// confirmation is when an address was found to be a member with a map.
type confirmation struct {
	time  time.Time
	known *Map
}

// confirmations holds the last confirmation of each address.
type confirmations struct {
	failedPollCount uint64
	byAddress       sync.Map
}

// discardIfOutdated forgets all addresses if failedPollCount has changed. A restore of the disks makes a poll fail.
func (c *confirmations) discardIfOutdated(failedPollCount uint64) {
	if failedPollCount != c.failedPollCount {
		c.failedPollCount = failedPollCount
		c.byAddress.Clear()
	}
}

// findRecentMap returns nil unless address was confirmed within confirmationLifetime.
func (c *confirmations) findRecentMap(address string) *Map {
	if last, isFound := c.byAddress.Load(address); isFound && time.Since(last.(confirmation).time) < confirmationLifetime {
		return last.(confirmation).known
	}
	return nil
}

func (w *Watcher) isRouter() bool { return w.SupersedeMap != nil }

// updateSeeds gives the map to seeds that have an older one, until ctx ends. A node polls only the nodes that it knows.
// If those are gone, it would not learn that the cluster went on without it, and a recovery would start from its map.
//
// A recovery takes the newest map of any member, so one must get it even if no seed is left.
func (w *Watcher) updateSeeds(ctx context.Context) {
	var furtherAddresses []string
	var confirmed confirmations
	for next := rand.IntN(1 << 20); ; {
		// A seed that follows the control group has this map by the end of the interval.
		known, err := w.WaitForMap(ctx, 0)
		if err != nil || !ctxtime.TrySleep(ctx, announcementInterval) {
			return
		}
		confirmed.discardIfOutdated(w.failedPollCount.Load())
		addresses, seeds := furtherAddresses, w.GetSeeds()
		for range min(len(seeds), maxAnnouncementCount) {
			addresses = append(addresses, seeds[next%len(seeds)])
			next++
		}
		var calls sync.WaitGroup
		var memberAddress atomic.Pointer[string]
		var isLost atomic.Bool
		hasStartedCall := false
		for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
			if recent := confirmed.findRecentMap(address); w.isRouter() && (recent == known || recent != nil && hasStartedCall) {
				memberAddress.CompareAndSwap(nil, &address)
				continue
			}
			hasStartedCall = true
			calls.Go(func() {
				isMember, isRefused := w.updateSeed(ctx, address, known)
				if isLost.CompareAndSwap(false, isRefused); isMember {
					memberAddress.CompareAndSwap(nil, &address)
				}
				if isMember && !isRefused {
					confirmed.byAddress.Store(address, confirmation{time.Now(), known})
				}
			})
		}
		if calls.Wait(); isLost.Load() {
			w.SupersedeMap(ctx, known.Encoded)
		}
		if address := memberAddress.Load(); address != nil {
			furtherAddresses = []string{*address}
			continue
		}
		// Under overload these calls time out while polls succeed. Every process would then call every node each second.
		if address := w.polledAddress.Load(); address != nil {
			furtherAddresses = []string{*address}
			continue
		}
		furtherAddresses = nil
		for _, node := range known.Nodes {
			furtherAddresses = append(furtherAddresses, node.Address)
		}
	}
}

// updateSeed reports whether a member at address has known or a newer map, or refuses known. It does not make a node
// without a map join the cluster.
func (w *Watcher) updateSeed(ctx context.Context, address string, known *Map) (isMember, isRefused bool) {
	described, err := transport.Call(ctx, w.pool, transport.Target{Address: address}, announcementInterval, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.DescribeNodeResponse, error) {
			described, err := client.DescribeNode(ctx, &pb.DescribeNodeRequest{})
			if version := described.GetMapVersion(); version != 0 && (version < known.Version || version == known.Version && described.MapNonce != known.Encoded.Nonce) {
				var response *pb.BootstrapResponse
				response, err = client.Bootstrap(ctx, &pb.BootstrapRequest{Map: known.Encoded, IsFromRouter: w.isRouter()})
				isRefused = response.GetIsRefused()
			}
			return described, err
		})
	_, isMember = known.FindNode(NodeID(described.GetNode().GetId()))
	if !isMember && described.GetMapVersion() > known.Version {
		// The seed may be in another history. Run would ask it only about once a minute.
		w.pollNode(ctx, address)
	}
	return err == nil && isMember && described.MapVersion != 0, isRefused
}
