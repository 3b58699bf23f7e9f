package clustermap

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// maxComparedSeeds bounds the connections of a process whose seeds are all nodes of a large cluster.
	maxComparedSeeds = 7
	// firstMapLookupTimeout keeps a dead name server from delaying a process that has an answer.
	firstMapLookupTimeout = time.Second
	maxFormerAddressCount = 256
)

// chooseFirstMap returns a map of the cluster that the seeds belong to, given the map of one of them. An address
// may have passed to a node of another cluster, so that takes a majority of the seeds, or else checkSilentSeeds.
func (w *Watcher) chooseFirstMap(ctx context.Context, candidate *pb.ClusterMap) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addressesBySeed := ExpandSeeds(ctx, w.lookupHostWithTimeout, w.seedNames)
	addresses := slices.Concat(addressesBySeed...)
	// A sample can only confirm a cluster that lists most addresses.
	sampleCount := len(addresses)
	if sampleCount > maxComparedSeeds && 2*len(w.findUnlistedSeeds(ctx, candidate, slices.Clone(addresses))) < len(addresses) {
		sampleCount = maxComparedSeeds
	}
	replies := make(chan seedReply, sampleCount)
	for _, index := range rand.Perm(len(addresses))[:sampleCount] {
		go func() {
			encoded, err := FetchMap(ctx, w.pool, addresses[index], nil, 0)
			replies <- seedReply{addresses[index], encoded, err}
		}()
	}
	var conflict error
	countsByCluster, repliesByAddress := map[uint64]int{}, map[string]seedReply{}
	for range sampleCount {
		reply := <-replies
		if repliesByAddress[reply.address] = reply; reply.encoded == nil {
			continue
		}
		id := reply.encoded.ClusterId
		if countsByCluster[id]++; countsByCluster[id] > len(addresses)/2 || id == candidate.ClusterId && countsByCluster[id] > sampleCount/2 {
			return reply.encoded, nil
		}
		if err := CheckSameCluster(candidate, reply.encoded); err != nil {
			conflict = err
		}
	}
	if conflict != nil {
		return nil, conflict
	}
	return candidate, w.checkSilentSeeds(ctx, candidate, addressesBySeed, repliesByAddress)
}

// seedReply has neither a map nor an error if the node has not joined a cluster.
type seedReply struct {
	address string
	encoded *pb.ClusterMap
	err     error
}

// checkSilentSeeds requires that a majority of the seeds have answered with the cluster of candidate, or are silent at
// an address that it lists. Seeds that were not asked, or that have not joined a cluster, are not counted.
func (w *Watcher) checkSilentSeeds(ctx context.Context, candidate *pb.ClusterMap, addressesBySeed [][]string, repliesByAddress map[string]seedReply) error {
	var silent, unlisted []string
	seedCount := 0
	for i, seed := range w.seedNames {
		var isAsked, hasAnswered, hasMap bool
		for _, address := range addressesBySeed[i] {
			if reply, found := repliesByAddress[address]; found {
				isAsked, hasAnswered, hasMap = true, hasAnswered || reply.err == nil, hasMap || reply.encoded != nil
			}
		}
		if hasMap {
			if seedCount++; w.isMostlyUnlisted(ctx, candidate, addressesBySeed[i], repliesByAddress) {
				unlisted = append(unlisted, seed)
			}
		} else if isAsked && !hasAnswered {
			seedCount, silent = seedCount+1, append(silent, seed)
		}
	}
	if unlisted = append(unlisted, w.findUnlistedSeeds(ctx, candidate, silent)...); 2*len(unlisted) >= seedCount {
		return fmt.Errorf("cluster %016x may not be the intended one, since it does not know the addresses %v of --join, which do not answer: "+
			"start those nodes, or remove them from --join", candidate.ClusterId, unlisted)
	}
	return nil
}

// isMostlyUnlisted reports whether most addresses of a name are silent and unknown to m, in each address family.
// Half of them may be further addresses of the same machines.
func (w *Watcher) isMostlyUnlisted(ctx context.Context, m *pb.ClusterMap, addresses []string, repliesByAddress map[string]seedReply) bool {
	for _, family := range GroupByFamily(addresses) {
		silent := slices.DeleteFunc(slices.Clone(family), func(address string) bool { return repliesByAddress[address].err == nil })
		if len(family) > 0 && 2*len(w.findUnlistedSeeds(ctx, m, silent)) <= len(family) {
			return false
		}
	}
	return true
}

// findUnlistedSeeds returns the seeds that are no present or former address of a member of m, nor an alias of one.
func (w *Watcher) findUnlistedSeeds(ctx context.Context, m *pb.ClusterMap, seeds []string) (unlisted []string) {
	listed := slices.Concat(ListAddresses(m), m.FormerAddresses)
	isListed := func(address string) bool { return slices.Contains(listed, address) }
	if seeds = slices.DeleteFunc(seeds, isListed); len(seeds) == 0 {
		return nil
	}
	listed = slices.Concat(resolveAddresses(ctx, w.lookupHostWithTimeout, listed)...)
	for i, addresses := range resolveAddresses(ctx, w.lookupHostWithTimeout, seeds) {
		if !slices.ContainsFunc(addresses, isListed) {
			unlisted = append(unlisted, seeds[i])
		}
	}
	return unlisted
}

func (w *Watcher) lookupHostWithTimeout(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, firstMapLookupTimeout)
	defer cancel()
	return w.lookupHost(ctx, host)
}

// GetJoinRefusal returns why the Watcher has no map although a seed has sent one, or nil.
func (w *Watcher) GetJoinRefusal() error {
	if refusal := w.joinRefusal.Load(); refusal != nil && w.GetMap() == nil {
		return *refusal
	}
	return nil
}

// ListAddresses returns the address of each member of m.
func ListAddresses(m *pb.ClusterMap) []string {
	addresses := make([]string, len(m.Nodes))
	for i, node := range m.Nodes {
		addresses[i] = node.Address
	}
	return addresses
}

// RecordFormerAddresses adds to next the addresses that only members of previous have.
func RecordFormerAddresses(next, previous *pb.ClusterMap) {
	present := slices.Sorted(slices.Values(ListAddresses(next)))
	for _, address := range ListAddresses(previous) {
		if _, isPresent := slices.BinarySearch(present, address); !isPresent {
			former := append(slices.DeleteFunc(next.FormerAddresses, func(other string) bool { return other == address }), address)
			next.FormerAddresses = former[max(len(former)-maxFormerAddressCount, 0):]
		}
	}
}

// CheckSameCluster compares the maps of two of the nodes to join. Either may be nil.
func CheckSameCluster(first, second *pb.ClusterMap) error {
	if first == nil || second == nil || first.ClusterId == second.ClusterId {
		return nil
	}
	return fmt.Errorf("--join names nodes of the clusters %016x and %016x, expected one cluster", first.ClusterId, second.ClusterId)
}
