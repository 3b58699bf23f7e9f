package changelog

import (
	"slices"
	"testing"
)

func TestSmallAppendsShareControlLaneAndReachIdleFollowers(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		hasAppendLane := func() bool {
			return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				messenger := node.process.Load().host.messenger
				messenger.mutex.Lock()
				defer messenger.mutex.Unlock()
				return slices.ContainsFunc(c.nodes, func(peer *testNode) bool { return messenger.links[linkKey{peer.id, appendLane}] != nil })
			})
		}
		for _, size := range []int{100, largeAppendBytes} {
			last := c.appendValues(1, 10, size)[9]
			for nodeIndex := range c.nodes {
				_, machine := c.findReplica(nodeIndex, 1)
				c.waitUntil("the entry is applied without a barrier", func() bool { return slices.Contains(machine.getValues(), last) })
			}
			if isUsed := hasAppendLane(); isUsed != (size == largeAppendBytes) {
				t.Fatalf("entries of %d bytes use the append lane: %t", size, isUsed)
			}
		}
	})
}
