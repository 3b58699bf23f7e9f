package clustermap

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// seedLookupInterval separates the lookups of the seeds' names. The first is not needed if a seed answers sooner.
const seedLookupInterval, firstSeedLookupDelay = 10 * time.Second, time.Second

// expandSeeds replaces each name that has several addresses by all of them whenever polls fail, until ctx ends. A connection
// to the name would stay with one node, which may have no map.
func (w *Watcher) expandSeeds(ctx context.Context) {
	var previousFailureCount uint64
	for delay := firstSeedLookupDelay; ctxtime.TrySleep(ctx, delay); delay = seedLookupInterval {
		if failureCount := w.failedPollCount.Load(); w.GetMap() == nil || failureCount != previousFailureCount {
			previousFailureCount = failureCount
			w.seeds.Store(new(slices.Concat(ExpandSeeds(ctx, w.lookupHost, w.seedNames)...)))
		}
	}
}

// GetSeeds returns the addresses to join, with the names expanded as of the last lookup.
func (w *Watcher) GetSeeds() []string { return *w.seeds.Load() }

// LookupFunc returns the IP addresses of host.
type LookupFunc func(ctx context.Context, host string) ([]string, error)

// ExpandSeeds returns the addresses of each seed whose name has several, and any other seed unchanged.
func ExpandSeeds(ctx context.Context, lookupHost LookupFunc, seeds []string) [][]string {
	addresses := resolveAddresses(ctx, lookupHost, seeds)
	for i, seed := range seeds {
		if len(addresses[i]) < 2 {
			addresses[i] = []string{seed}
		}
	}
	return addresses
}

// resolveAddresses returns the IP addresses, with the port, of each of addresses. A failed lookup has none.
func resolveAddresses(ctx context.Context, lookupHost LookupFunc, addresses []string) [][]string {
	resolved := make([][]string, len(addresses))
	var lookups sync.WaitGroup
	for i, address := range addresses {
		lookups.Go(func() {
			// After an error, dialing address reports it.
			host, port, _ := net.SplitHostPort(address)
			hosts, _ := lookupHost(ctx, host)
			for _, host := range hosts {
				resolved[i] = append(resolved[i], net.JoinHostPort(host, port))
			}
		})
	}
	lookups.Wait()
	return resolved
}

// GroupByFamily returns the addresses that are not IPv6, and those that are.
func GroupByFamily(addresses []string) (families [2][]string) {
	for _, address := range addresses {
		if strings.HasPrefix(address, "[") {
			families[1] = append(families[1], address)
		} else {
			families[0] = append(families[0], address)
		}
	}
	return families
}
