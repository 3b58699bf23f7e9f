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
	isReachableNode := func(node *testNode) bool { return !c.watcher.GetMap().Control.HasReplica(c.findNodeID(node)) }
	reachableNode, lost := c.nodes[slices.IndexFunc(c.nodes, isReachableNode)], slices.DeleteFunc(slices.Clone(c.nodes), isReachableNode)
	stopNodes(lost...)
	require.Contains(t, c.recoverWithout(lost...).String(), "only a copy of the cluster map survived")
	reachableNode.stopNode()
	reachableNode.startNode()
	c.checkReplicas()
	lost[0].startNode()
	c.waitUntil(func() error { return c.checkMemberCount(2, 3) })
	c.waitUntilHealthy(3)
	c.checkReplicas()
}

func TestRecoveryKeepsReachableNodeAtAddressOfLostMember(t *testing.T) {
	c := startCluster(t, 3)
	reachableNode, firstLost, secondLost := c.nodes[0], c.nodes[1], c.nodes[2]
	reachableNodeID := c.findNodeID(reachableNode)
	stopNodes(firstLost, reachableNode)
	reachableNode.Listen = firstLost.Listen
	reachableNode.startNode()
	c.waitUntil(func() error {
		if registered, _ := c.watcher.GetMap().FindNode(reachableNodeID); registered.Address != reachableNode.Listen {
			return errors.New("the reachable node has not registered its new address")
		}
		return nil
	})
	c.writeMembership()
	secondLost.stopNode()
	c.recoverWithout(firstLost, secondLost)
	c.checkReplicas()
}

func TestWatcherGivesItsMapToReachableNodeThatIsNoSeed(t *testing.T) {
	c := startCluster(t, 3)
	reachableNode := c.nodes[0]
	reachableNode.stopNode()
	c.stopWatcher()
	c.addresses = c.addresses[1:]
	c.startWatcher()
	_, err := c.watcher.WaitForMap(c.newContext(), 0)
	require.NoError(t, err)
	c.requestSplit()
	c.waitUntilPartitionCount(3)
	stopNodes(c.nodes[1:]...)
	reachableNode.startNode()
	require.Eventually(t, func() bool {
		current, err := fetchClusterMap(t.Context(), c.pool, []string{reachableNode.Listen})
		return err == nil && len(current.Partitions) == 3
	}, testTimeout, commandRetryDelay)
}
