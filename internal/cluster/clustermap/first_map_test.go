package clustermap

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestMinorityOfSeedsMustKnowTheSilentOnes(t *testing.T) {
	// The hosts "live" and "empty" answer, with and without a map. A name with + has the address of each part.
	for _, c := range []struct {
		seeds, members, former string
		isAccepted             bool
	}{
		{"live a b", "live", "", false},
		{"live a", "live", "", false},
		{"live empty a", "live", "", false},
		{"live a+x b+y", "live", "", false},
		{"live+a+b", "live", "", false},
		{"live+a+b", "live a", "", true},
		{"live+x+::1+::2", "live", "", true},
		{"live a b", "live a b", "", true},
		{"live a b", "live a", "", true},
		{"live a b", "live", "a b", true},
		{"live empty a", "live a", "", true},
		{"live+x a+y b+z", "live a b", "", true},
		{"live a b", "live a+x b+y", "", true},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			network, live := transporttest.NewNetwork(t), &fakeNode{}
			startHost := func(node *fakeNode) string {
				return strings.TrimSuffix(network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, node) }), ":1")
			}
			hosts := strings.NewReplacer("live", startHost(live), "empty", startHost(&fakeNode{}))
			listAddresses := func(names string) (addresses []string) {
				for _, name := range strings.Fields(names) {
					addresses = append(addresses, net.JoinHostPort(hosts.Replace(name), "1"))
				}
				return addresses
			}
			live.encoded = buildTestMap(1, listAddresses(c.members)...)
			live.encoded.FormerAddresses = listAddresses(c.former)
			watcher := NewWatcher(network.NewPool(), listAddresses(c.seeds), slog.New(slog.DiscardHandler))
			watcher.lookupHost = func(_ context.Context, host string) ([]string, error) { return strings.Split(host, "+"), nil }
			watcher.pollNode(t.Context(), listAddresses("live")[0])
			require.Equal(t, c.isAccepted, watcher.GetMap() != nil, c)
			if !c.isAccepted {
				require.ErrorContains(t, watcher.GetJoinRefusal(), "remove them from --join", c)
			}
		})
	}
}

func TestSampleOfSeedsNeverSelectsMinority(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, clusters := transporttest.NewNetwork(t), []*fakeNode{{}, {}}
		var seeds []string
		for index, nodeCount := range []int{5, 4} {
			for range nodeCount {
				seeds = append(seeds, network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, clusters[index]) }))
			}
			clusters[index].encoded = buildTestMap(1, seeds[len(seeds)-nodeCount:]...)
			clusters[index].encoded.ClusterId = uint64(index + 1)
		}
		watcher := NewWatcher(network.NewPool(), seeds, slog.New(slog.DiscardHandler))
		watcher.lookupHost = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
		chosenIDs := map[uint64]bool{}
		for attempt := range 100 {
			if chosen, err := watcher.chooseFirstMap(t.Context(), clusters[attempt%2].encoded); err == nil {
				chosenIDs[chosen.ClusterId] = true
			}
		}
		require.Equal(t, map[uint64]bool{1: true}, chosenIDs)
	})
}

func TestOnlyTheLatestFormerAddressesAreKept(t *testing.T) {
	current := buildTestMap(1, "staying:1", "0")
	for i := range maxFormerAddressCount + 1 {
		next := current.CloneVT()
		next.Nodes[1].Address = fmt.Sprint(i + 1)
		RecordFormerAddresses(next, current)
		current = next
	}
	require.Len(t, current.FormerAddresses, maxFormerAddressCount)
	require.Equal(t, "1", current.FormerAddresses[0])
	require.NotContains(t, current.FormerAddresses, "staying:1")
}
