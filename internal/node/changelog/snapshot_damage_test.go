package changelog

import (
	"errors"
	"testing"
)

func TestLeaderWithDamagedStateLetsAnotherVoterSendSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3, 1, func(config *Config) {
		config.IsStateDamaged = func(err error) bool { return errors.Is(err, ErrCorrupt) }
	})
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	_, machine := c.findReplica(nodeA, 1)
	machine.isDamaged.Store(true)
	c.stopNode(nodeC)
	c.setPlacement(nodeA, nodeB, nodeD)
	c.requireValues(1, acknowledged, nodeD)
}
