package changelog

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// moveLeadership returns once the node with nodeIndex is the preferred leader and leads.
func (c *testCluster) moveLeadership(nodeIndex int) {
	c.setPlacement(nodeIndex, (nodeIndex+1)%3, (nodeIndex+2)%3)
	c.waitUntil("the preferred leader leads", func() bool { return c.getStatus(nodeIndex, 1).IsLeader })
}

// sortNodesByID returns the node indexes. Of two nodes, the first dials the link that carries both directions.
func (c *testCluster) sortNodesByID() []int {
	return slices.SortedFunc(slices.Values([]int{nodeA, nodeB, nodeC}), func(a, b int) int { return cmp.Compare(c.nodes[a].id, c.nodes[b].id) })
}

func (c *testCluster) blockDials(dialerIndex, listenerIndex int) {
	c.network.blockedDials.Store(link{c.nodes[dialerIndex].address, c.nodes[listenerIndex].address}, true)
}

func TestLeaderBehindFirewallYieldsForGood(t *testing.T) {
	for name, test := range map[string]struct {
		leaderRank int
		// blockedRanks are pairs of a dialer and a listener.
		blockedRanks [][2]int
	}{
		"no incoming connections": {0, [][2]int{{1, 0}, {2, 0}}},
		"no outgoing connections": {2, [][2]int{{2, 0}, {2, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
				nodeIndexes := c.sortNodesByID()
				leaderIndex := nodeIndexes[test.leaderRank]
				c.moveLeadership(leaderIndex)
				for _, ranks := range test.blockedRanks {
					c.blockDials(nodeIndexes[ranks[0]], nodeIndexes[ranks[1]])
				}
				c.waitUntil("another node leads", func() bool {
					c.appendValues(1, 1, 0)
					time.Sleep(observationPeriod)
					return c.waitForLeader(1) != leaderIndex
				})
				require.Zero(t, c.countTermsDuring(testTiming.MaxPenaltyTicks/8))
				c.network.blockedDials.Clear()
				c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(leaderIndex, 1).IsLeader })
			})
		})
	}
}

func TestLargeAppendUsesLinkThatFollowerHasDialed(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
		nodeIndexes := c.sortNodesByID()
		followerIndex, leaderIndex := nodeIndexes[0], nodeIndexes[1]
		c.moveLeadership(leaderIndex)
		c.blockDials(leaderIndex, followerIndex)
		c.stopNode(nodeIndexes[2])
		c.requireValues(1, c.appendValues(1, 1, 2*largeAppendBytes), followerIndex, leaderIndex)
	})
}

func TestLowerIDAnswersOnLinkThatHigherIDHasDialed(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
		nodeIndexes := c.sortNodesByID()
		c.moveLeadership(nodeIndexes[2])
		c.blockDials(nodeIndexes[0], nodeIndexes[1])
		c.stopNode(nodeIndexes[2])
		c.requireValues(1, c.appendValues(1, 1, 2*largeAppendBytes), nodeIndexes[:2]...)
	})
}
