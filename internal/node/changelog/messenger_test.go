package changelog

import "testing"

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
