package changelog

import "testing"

func TestFollowerThatCannotAnswerItsLeaderGetsAnotherOne(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
		c.network.setLinkCut(c.nodes[nodeB].address, c.nodes[nodeA].address, true)
		c.getHost(nodeB).ticks.suspectNode(c.nodes[nodeA].id) // A real link would end with an error.
		c.requireValues(1, c.appendValues(1, 1, 0), nodeB)
		c.network.setLinkCut(c.nodes[nodeB].address, c.nodes[nodeA].address, false)
		c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	})
}
