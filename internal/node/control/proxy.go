package control

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// runProxySelection lets the controller reach the nodes to which only its own link has failed. Otherwise it would take them
// for dead, and deliver no configuration to their partitions. It takes the answers of each placement round from rounds.
func (c *controller) runProxySelection(ctx context.Context, rounds <-chan clustermap.Descriptions) {
	defer c.Pool.RemoveProxies()
	for {
		select {
		case descriptions := <-rounds:
			c.selectProxies(ctx, c.Watcher.GetMap().Nodes, descriptions)
		case <-ctx.Done():
			return
		}
	}
}

// selectProxies tries the direct link of each node that was silent or has a proxy, and then one random proxy if it was silent.
func (c *controller) selectProxies(ctx context.Context, nodes []clustermap.Node, descriptions clustermap.Descriptions) {
	// A proxy forwards to the address in the map, so it would keep a node from registering at its former one again.
	targets := make([]transport.Target, len(nodes))
	for i, node := range nodes {
		targets[i] = node.GetTarget()
	}
	c.Pool.RemoveProxies(targets...)
	isIndirect := func(node clustermap.Node) bool {
		return descriptions[node.ID] == nil || c.Pool.HasProxy(node.GetTarget())
	}
	candidates := slices.DeleteFunc(slices.Clone(nodes), isIndirect)
	runInParallel(nodes, func(_ int, node clustermap.Node) {
		target := node.GetTarget()
		if !isIndirect(node) || node.IsReachable(ctx, c.Pool, nil) {
			c.Pool.SetProxy(target, nil)
		} else if descriptions[node.ID] == nil {
			c.Pool.SetProxy(target, nil)
			if len(candidates) == 0 {
				return
			}
			if proxy := candidates[rand.IntN(len(candidates))].GetTarget(); node.IsReachable(ctx, c.Pool, &proxy) {
				c.Pool.SetProxy(target, &proxy)
				c.Logger.Warn("a node answers only through another", "node", node.Address, "proxy", proxy.Address)
			}
		}
	})
}
