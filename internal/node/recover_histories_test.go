package node

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestRecoveryRefusesUntilOneOfTwoHistoriesIsListedAsLost(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	var restorers []func(string) error
	for _, node := range c.nodes {
		node.stopNode()
		restorers = append(restorers, node.copyData())
		node.startNode()
		c.waitUntilHealthy(0)
	}
	added := c.startUnlistedNode()
	addedID := c.findNodeID(added)
	c.waitUntil(func() error {
		if !slices.ContainsFunc(c.watcher.GetMap().Partitions, func(partition *clustermap.Partition) bool { return partition.HasReplica(addedID) }) {
			return errors.New("the added node has no replica")
		}
		return nil
	})
	c.waitUntilHealthy(0)
	lost := c.watcher.GetMap().Encoded
	c.stopWatcher()
	stopNodes(append(slices.Clone(c.nodes), added)...)
	for i, node := range c.nodes {
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
		node.restartWith(restorers[i])
	}
	c.startWatcher()
	c.waitUntilHealthy(0)

	// The added node may not have stored this map, and would then be retired as unknown.
	require.NoError(t, c.watcher.OfferMap(lost))
	for _, address := range c.addresses {
		c.waitUntil(func() error {
			if current, err := clustermap.FetchMap(t.Context(), c.pool, address, nil, 0); current.GetVersion() < lost.Version {
				return errors.Join(err, errors.New("the node lacks the lost map"))
			}
			return nil
		})
	}
	added.startNode()
	c.waitUntilAnswering(added)
	report, err := RecoverCluster(c.newContext(), RecoverConfig{Join: c.addresses, Credentials: c.credentials})
	require.ErrorContains(t, err, "and another on "+added.Advertise)
	require.Nil(t, report)

	added.stopNode()
	require.Len(t, c.recoverWithout(added).AtRisk, 3)
	c.waitUntilHealthy(1)
	c.checkReplicas()
}
