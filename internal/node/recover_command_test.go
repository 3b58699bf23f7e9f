package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestRecoveryCommandJoinsMovedReachableNode(t *testing.T) {
	c := startCluster(t, 3)
	staying, moved, lost := c.nodes[0], c.nodes[1], c.nodes[2]
	stopNodes(staying, moved, lost)
	moved.Listen, moved.MarkDirectory, staying.MarkDirectory = c.reserveUnlistedAddress(), t.TempDir(), t.TempDir()
	t.Cleanup(func() { stopNodes(staying, moved) })
	staying.startNode()
	moved.startNode()
	join := strings.Join(slices.Sorted(slices.Values([]string{staying.Listen, moved.Listen})), ",")
	expected := "genswitch recover --join " + join + " --credentials DIR --lost " + lost.Listen
	c.waitUntil(func() error {
		if actual := c.watcher.GetMap().CollectStatus(t.Context(), c.pool).RecoveryCommand; actual != expected {
			return fmt.Errorf("the command is %q, expected %q", actual, expected)
		}
		return nil
	})
}
