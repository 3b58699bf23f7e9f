package changelog

import "testing"

func TestSlowLeaderYieldsUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 1, 0)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.waitUntil("the slow node has passed its leadership on", func() bool {
		c.getHost(nodeA).tickDelay.Store(int64(maxTickDelay))
		if group, _ := c.findReplica(nodeA, 1); group != nil {
			group.update(group.wakeReplica)
		}
		return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
	})
	c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
}
