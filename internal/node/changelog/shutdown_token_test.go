package changelog

import "testing"

// stopWithToken stops B while A is down, once C holds its token.
func (c *testCluster) stopWithToken() {
	c.waitUntil("C holds a token of B", func() bool {
		c.getHost(nodeB).DepositShutdownTokens(c.t.Context())
		c.stopNode(nodeB)
		if c.getHost(nodeC).heldTokens.HasUnredeemedToken(c.nodes[nodeB].id) {
			return true
		}
		c.startNode(nodeB) // The deposit has timed out on a busy machine.
		c.requireValues(1, nil, nodeB)
		return false
	})
}

func (c *testCluster) rebootNode(nodeIndex int) {
	c.stopNode(nodeIndex)
	c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeIndex].id))
	c.startNode(nodeIndex)
}

func TestPlannedRebootNeedsNoDeadVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.stopNode(nodeA)
	for _, isRebooted := range []bool{true, false, true} {
		if c.stopWithToken(); isRebooted {
			c.rebootNode(nodeB)
		} else {
			c.stopNode(nodeC) // A restart with the mark does not need the holder's memory.
			c.startNode(nodeB, nodeC)
		}
		acknowledged = c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeB, nodeC)
	}
}

func TestShutdownTokenIsValidOnce(t *testing.T) {
	for name, isFirstStartRebooted := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			c.stopNode(nodeA)
			c.stopWithToken()
			diskWithToken := c.copyDisk(nodeB)
			if isFirstStartRebooted {
				c.rebootNode(nodeB)
			} else {
				c.startNode(nodeB)
			}
			c.startNode(nodeA)
			c.requireValues(1, nil, nodeB)
			c.setIsolated(nodeC, true)
			acknowledged := c.appendValues(1, 1, 0)
			c.stopNode(nodeA, nodeB)
			c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeB].id))
			c.setIsolated(nodeC, false)
			c.returnToFormerMachine(nodeB, diskWithToken)
			c.requireNoService(1, nodeB, nodeC)
			c.stopNode(nodeB)
			c.startNode(nodeA, nodeB)
			c.requireValues(1, acknowledged, nodeB, nodeC, nodeA)
		})
	}
}

func TestCompactionAfterShutdownTokenKeepsTheStoppedReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.stopNode(nodeA)
	group, _ := c.findReplica(nodeB, 1)
	c.waitUntil("the replica of B is stopped", func() bool {
		c.getHost(nodeB).DepositShutdownTokens(t.Context())
		return group.context.Err() != nil
	})
	if err := c.getHost(nodeB).PurgeLog(t.Context()); err == nil {
		t.Error("PurgeLog released segments that the stopped replica has not vacated")
	}
	c.stopNode(nodeB)
	c.startNode(nodeB)
	c.requireValues(1, acknowledged, nodeB, nodeC)
}
