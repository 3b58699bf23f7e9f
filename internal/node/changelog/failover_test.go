package changelog

import (
	"testing"
	"time"
)

// The leader keeps sending heartbeats, so no election timeout can pass.
func TestFollowersThatForgetTheirLeaderElectAnother(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		values, term := c.appendValues(1, 3, 0), c.getStatus(nodeA, 1).Term
		c.waitUntil("a later term has started", func() bool {
			c.getHost(nodeB).forgetLeadersOn(c.nodes[nodeA].id)
			c.getHost(nodeC).forgetLeadersOn(c.nodes[nodeA].id)
			return c.getStatus(nodeB, 1).Term > term
		})
		c.requireValues(1, values, nodeA, nodeB, nodeC)
	})
}

func TestRecoveringNodeGetsItsLeadershipBackOnlyAfterwards(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.setIsolated(nodeA, true)
		c.requireValues(1, nil, nodeB)
		c.waitUntilLedByOthers(nodeA)
		c.getHost(nodeA).SetRecovering(true)
		c.setIsolated(nodeA, false)
		c.requireValues(1, c.appendValues(1, 1, 0), nodeA)
		time.Sleep(observationPeriod)
		c.waitUntilLedByOthers(nodeA)
		c.getHost(nodeA).SetRecovering(false)
		c.waitUntil("the preferred leader leads", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	})
}
