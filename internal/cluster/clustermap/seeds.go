package clustermap

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxComparedSeeds bounds the connections of a process whose seeds are all nodes of a large cluster.
const maxComparedSeeds = 7

// seedLookupInterval separates the lookups of the seeds' names. The first is not needed if a seed answers sooner.
const seedLookupInterval, firstSeedLookupDelay = 10 * time.Second, time.Second

// expandSeeds replaces each name that has several addresses by all of them whenever polls fail, until ctx ends. A connection
// to the name would stay with one node, which may have no map.
func (w *Watcher) expandSeeds(ctx context.Context) {
	for delay := firstSeedLookupDelay; ctxtime.TrySleep(ctx, delay); delay = seedLookupInterval {
		if w.GetMap() != nil && !w.hasPollFailed.Swap(false) {
			continue
		}
		addresses := make([][]string, len(w.seedNames))
		var lookups sync.WaitGroup
		for i, name := range w.seedNames {
			lookups.Go(func() { addresses[i] = w.expandSeed(ctx, name) })
		}
		lookups.Wait()
		w.seeds.Store(new(slices.Concat(addresses...)))
	}
}

func (w *Watcher) expandSeed(ctx context.Context, seed string) []string {
	// After an error, dialing seed reports it.
	host, port, _ := net.SplitHostPort(seed)
	addresses, _ := w.lookupHost(ctx, host)
	if len(addresses) < 2 {
		return []string{seed}
	}
	for i, address := range addresses {
		addresses[i] = net.JoinHostPort(address, port)
	}
	return addresses
}

// chooseFirstMap returns a map of the cluster that the seeds belong to, given the map of one of them. An address
// may have passed to a node of another cluster, so that takes a majority of the seeds, or else all that have a map.
func (w *Watcher) chooseFirstMap(ctx context.Context, candidate *pb.ClusterMap) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds := *w.seeds.Load()
	seedCount := min(len(seeds), maxComparedSeeds)
	replies := make(chan *pb.ClusterMap, seedCount)
	for _, index := range rand.Perm(len(seeds))[:seedCount] {
		go func() {
			encoded, _ := FetchMap(ctx, w.pool, seeds[index], nil, 0) // A seed that fails names no cluster.
			replies <- encoded
		}()
	}
	var conflict error
	countsByCluster := map[uint64]int{}
	for range seedCount {
		encoded := <-replies
		if encoded == nil {
			continue
		}
		if countsByCluster[encoded.ClusterId]++; countsByCluster[encoded.ClusterId] > seedCount/2 {
			return encoded, nil
		}
		if err := CheckSameCluster(candidate, encoded); err != nil {
			conflict = err
		}
	}
	return candidate, conflict
}

// CheckSameCluster compares the maps of two of the nodes to join. Either may be nil.
func CheckSameCluster(first, second *pb.ClusterMap) error {
	if first == nil || second == nil || first.ClusterId == second.ClusterId {
		return nil
	}
	return fmt.Errorf("--join names nodes of the clusters %016x and %016x, expected one cluster", first.ClusterId, second.ClusterId)
}
