package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestNodeRestartsAtNewAddress(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCluster(t, nodeCount)
			ports, err := localcluster.ReservePorts(1)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, ports.Release()) })
			moved := c.nodes[0]
			moved.stopNode()
			moved.Listen = fmt.Sprintf("127.0.0.1:%d", ports.BasePort)
			moved.startNode()

			c.waitUntil(func() error {
				current, err := clustermap.FetchMap(t.Context(), c.pool, moved.Listen, nil, 0)
				if err != nil || current == nil || !slices.Contains(getAddresses(current), moved.Listen) {
					return fmt.Errorf("nodes are %v with error %w, expected one at %s", current.GetNodes(), err, moved.Listen)
				}
				return c.watcher.OfferMap(current)
			})
			c.waitUntilHealthy(0)
			c.checkReplicas()
		})
	}
}
