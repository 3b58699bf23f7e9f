package changelog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLearnerWithEntriesThatAllVotersHaveLostAnswersNoRead(t *testing.T) {
	t.Parallel()
	c, voters := startCluster(t, 1, 4, 3, 1, nil), []int{nodeA, nodeB, nodeC}
	for _, nodeIndex := range voters {
		c.getHost(nodeIndex).GetGroup(1).SetPlacement(c.placementVersion+1, c.collectNodeIDs(voters...), c.nodes[nodeD].id)
	}
	c.requireValues(1, c.appendValues(1, 1, 0), nodeD)
	c.requireValues(1, c.appendValues(1, 1, 0), voters...)
	var restorers []func()
	for _, nodeIndex := range voters {
		oldDisk := c.copyDisk(nodeIndex)
		restorers = append(restorers, func() {
			c.nodes[nodeIndex].disk = oldDisk
			c.rebootNode(nodeIndex)
		})
	}
	c.requireValues(1, c.appendValues(1, 2*retainedDigestCount, 0), nodeD)
	c.stopNode(voters...)
	for _, restoreDisk := range restorers {
		restoreDisk()
	}
	acknowledged := c.appendValues(1, 1, 0)[0]
	c.waitUntil("the learner has diverged", func() bool {
		values, isServed := c.readValues(nodeD, 1)
		require.False(t, isServed && !slices.Contains(values, acknowledged), "the learner answers without an acknowledged value")
		_, machine := c.findReplica(nodeD, 1)
		return machine.isDiverged.Load()
	})
	c.requireValues(1, c.appendValues(1, 1, 0), voters...)
}
