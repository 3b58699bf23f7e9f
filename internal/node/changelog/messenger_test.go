package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesShareOneLinkUntilItEnds(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.stopNode(nodeC)
		dialer, acceptor := nodeA, nodeB
		if c.nodes[dialer].id > c.nodes[acceptor].id {
			dialer, acceptor = acceptor, dialer
		}
		getLink := func(priority linkPriority) *faultyLink {
			messenger := c.getHost(acceptor).messenger
			messenger.mutex.Lock()
			defer messenger.mutex.Unlock()
			return messenger.links[linkKey{c.nodes[dialer].id, priority}].link.(*faultyLink)
		}
		countOwnMessages := func() int {
			own := getLink(highPriority)
			own.mutex.Lock()
			defer own.mutex.Unlock()
			return own.flushedCount
		}
		initialCount := countOwnMessages()
		acknowledged := c.requireValues(1, c.appendValues(1, 1, 0), acceptor)
		require.Equal(t, initialCount, countOwnMessages())
		getLink(reversePriority).Close()
		c.requireValues(1, acknowledged, acceptor)
		require.Greater(t, countOwnMessages(), initialCount)
	})
}

func TestVotersFindEachOtherAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 3, 0)
	c.stopNode(nodeA, nodeB, nodeC)
	storedAddresses := map[NodeID]string{}
	for _, node := range c.nodes {
		storedAddresses[node.id] = node.address
	}
	c.configure = func(config *Config) {
		config.ResolveAddress = func(nodeID NodeID) (string, bool) { return storedAddresses[nodeID], true }
	}
	c.nodes[nodeB].address, c.nodes[nodeC].address = "moved-1", "moved-2"
	c.startNode(nodeA)
	c.rebootNode(nodeB)
	c.rebootNode(nodeC)
	c.requireValues(1, acknowledged, nodeB, nodeC)
}
