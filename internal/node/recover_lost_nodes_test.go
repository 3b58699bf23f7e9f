package node

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryRecreatesControlGroupFromMap(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 4)
	_, err := InitializeCluster(c.newContext(), InitializeConfig{Join: c.addresses, Credentials: c.credentials, PartitionCount: 1, ReplicaCount: 4})
	require.NoError(t, err)
	c.waitUntilHealthy(0)
	c.checkReplicas()
	isSurvivor := func(node *testNode) bool { return !c.watcher.GetMap().Control.HasReplica(c.findNodeID(node)) }
	survivor, lost := c.nodes[slices.IndexFunc(c.nodes, isSurvivor)], slices.DeleteFunc(slices.Clone(c.nodes), isSurvivor)
	stopNodes(lost...)
	require.Contains(t, c.recoverWithout(lost...).String(), "only a copy of the cluster map survived")
	survivor.stopNode()
	survivor.startNode()
	c.checkReplicas()
	lost[0].startNode()
	c.waitUntil(func() error { return c.checkMemberCount(2, 3) })
	c.waitUntilHealthy(3)
	c.checkReplicas()
}

func TestRecoveryKeepsSurvivorAtAddressOfLostMember(t *testing.T) {
	c := startCluster(t, 3)
	survivor, firstLost, secondLost := c.nodes[0], c.nodes[1], c.nodes[2]
	survivorID := c.findNodeID(survivor)
	stopNodes(firstLost, survivor)
	survivor.Listen = firstLost.Listen
	survivor.startNode()
	c.waitUntil(func() error {
		if registered, _ := c.watcher.GetMap().FindNode(survivorID); registered.Address != survivor.Listen {
			return errors.New("the survivor has not registered its new address")
		}
		return nil
	})
	c.writeMembership()
	secondLost.stopNode()
	c.recoverWithout(firstLost, secondLost)
	c.checkReplicas()
}

func TestWatcherGivesItsMapToSurvivorThatIsNoSeed(t *testing.T) {
	c := startCluster(t, 3)
	survivor := c.nodes[0]
	survivor.stopNode()
	c.stopWatcher()
	c.addresses = c.addresses[1:]
	c.startWatcher()
	_, err := c.watcher.WaitForMap(c.newContext(), 0)
	require.NoError(t, err)
	c.requestSplit()
	c.waitUntilPartitionCount(3)
	stopNodes(c.nodes[1:]...)
	survivor.startNode()
	require.Eventually(t, func() bool {
		current, err := fetchClusterMap(t.Context(), c.pool, []string{survivor.Listen})
		return err == nil && len(current.Partitions) == 3
	}, testTimeout, commandRetryDelay)
}
