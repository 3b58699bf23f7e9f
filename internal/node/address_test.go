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
				if err != nil || current == nil || !slices.Contains(clustermap.ListAddresses(current), moved.Listen) {
					return fmt.Errorf("nodes are %v with error %w, expected one at %s", current.GetNodes(), err, moved.Listen)
				}
				return c.watcher.OfferMap(current)
			})
			c.waitUntilHealthy(0)
			c.checkReplicas()
		})
	}
}

// moveNodes gives stopped nodes new addresses, which replace the former ones in their Join.
func (c *testCluster) moveNodes(nodes ...*testNode) {
	ports, err := localcluster.ReservePorts(len(nodes))
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		for _, node := range nodes {
			node.stopNode()
		}
		require.NoError(c.t, ports.Release())
	})
	c.addresses = slices.Clone(c.addresses)
	for i, node := range nodes {
		node.Listen, node.Join = fmt.Sprintf("127.0.0.1:%d", ports.BasePort+i), c.addresses
		c.addresses[slices.Index(c.nodes, node)] = node.Listen
	}
}

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	t.Parallel()
	for name, isRebooted := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			c.stopWatcher()
			for _, node := range c.nodes {
				if node.stopNode(); isRebooted {
					node.MarkDirectory = t.TempDir()
				}
			}
			c.moveNodes(c.nodes...)
			for _, node := range c.nodes {
				node.startNode()
			}
			c.startWatcher()
			c.waitUntilHealthy(0)
			c.checkReplicas()
		})
	}
}

func TestMovedNodesFindEachOtherThroughSeedOutsideControlGroup(t *testing.T) {
	c := startCluster(t, 4)
	c.stopWatcher()
	seedIndex := slices.IndexFunc(c.addresses, func(address string) bool {
		return !slices.ContainsFunc(c.watcher.GetMap().Control.Replicas, func(voter clustermap.Node) bool { return voter.Address == address })
	})
	for _, node := range c.nodes {
		node.stopNode()
	}
	c.moveNodes(c.nodes...)
	for _, node := range c.nodes {
		node.Join = []string{c.addresses[seedIndex]}
		node.startNode()
	}
	c.startWatcher()
	c.waitUntilHealthy(0)
	c.checkReplicas()
}
