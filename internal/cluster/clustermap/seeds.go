package clustermap

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxComparedSeeds bounds the connections of a process whose seeds are all nodes of a large cluster.
const maxComparedSeeds = 7

// chooseFirstMap returns a map of the cluster that the seeds belong to, given the map of one of them. An address
// may have passed to a node of another cluster, so that takes a majority of the seeds, or else all that have a map.
func (w *Watcher) chooseFirstMap(ctx context.Context, candidate *pb.ClusterMap) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seedCount := min(len(w.seeds), maxComparedSeeds)
	replies := make(chan *pb.ClusterMap, seedCount)
	for _, index := range rand.Perm(len(w.seeds))[:seedCount] {
		go func() {
			encoded, _ := FetchMap(ctx, w.pool, w.seeds[index], nil, 0) // A seed that fails names no cluster.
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
