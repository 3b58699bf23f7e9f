package changelog

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

var firstVoters = []int{nodeA, nodeB, nodeC}

// startWithTwoHistories restores A, B and C, across reboots, from copies that precede addNodes and the values original. The
// other nodes are stopped.
func startWithTwoHistories(t *testing.T, nodeCount int, addNodes func(*testCluster)) (c *testCluster, original []uint64) {
	t.Parallel()
	c = startCluster(t, 1, nodeCount, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 1, 0), firstVoters...)
	oldDisks := []*vfs.MemFS{c.copyDisk(nodeA), c.copyDisk(nodeB), c.copyDisk(nodeC)}
	addNodes(c)
	original = c.requireValues(1, c.appendValues(1, 20, 0), nodeD)
	for nodeIndex := nodeD; nodeIndex < nodeCount; nodeIndex++ {
		c.requireValues(1, original, nodeIndex)
		c.requireNoError(c.getHost(nodeIndex).PurgeLog(t.Context()))
	}
	for nodeIndex := range nodeCount {
		c.stopNode(nodeIndex)
	}
	c.placement = nil
	for nodeIndex, disk := range oldDisks {
		c.nodes[nodeIndex].disk = disk
		c.rebootNode(nodeIndex)
	}
	return c, original
}

func moveTo(nodeIndexes ...int) func(*testCluster) {
	return func(c *testCluster) {
		c.setPlacement(nodeIndexes...)
		c.waitUntilPlaced(nodeIndexes...)
	}
}

func (c *testCluster) waitForConflict(nodeIndexes ...int) {
	c.t.Helper()
	for _, nodeIndex := range nodeIndexes {
		c.waitUntil("the replica has stopped", func() bool { return c.getStatus(nodeIndex, 1).HasConflict })
	}
}

func (c *testCluster) waitUntilApplied(expected []uint64, nodeIndexes ...int) {
	c.t.Helper()
	for _, nodeIndex := range nodeIndexes {
		c.waitUntil("the replica has the values", func() bool {
			_, machine := c.findReplica(nodeIndex, 1)
			return machine != nil && len(raftgroup.SubtractMembers(expected, machine.getValues()...)) == 0
		})
	}
}

func TestBothHistoriesStopAndKeepTheirEntriesOnContact(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, restoredValueCount int
		addNodes                      func(*testCluster)
		// laterPlacement is announced at the contact.
		laterPlacement []int
	}{
		"a voter is ahead":                 {nodeCount: 4, restoredValueCount: 1, addNodes: moveTo(nodeD, nodeA, nodeB)},
		"a learner is ahead":               {nodeCount: 4, restoredValueCount: 1, addNodes: func(c *testCluster) { c.addLearner(nodeD) }},
		"a voter is behind the truncation": {nodeCount: 4, restoredValueCount: 300, addNodes: moveTo(nodeA, nodeB, nodeD)},
		"each history has a majority":      {nodeCount: 5, restoredValueCount: 1, addNodes: moveTo(nodeD, 4, nodeA)},
		"no member is in both":             {nodeCount: 6, restoredValueCount: 1, addNodes: moveTo(nodeD, 4, 5), laterPlacement: []int{nodeD, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c, original := startWithTwoHistories(t, test.nodeCount, test.addNodes)
			allNodes := []int{0, 1, 2, 3, 4, 5}[:test.nodeCount]
			restored := c.requireValues(1, c.appendValues(1, test.restoredValueCount, 0), firstVoters...)
			for _, nodeIndex := range firstVoters {
				c.requireNoError(c.getHost(nodeIndex).PurgeLog(t.Context()))
			}
			c.startNode(allNodes[nodeD:]...)
			c.setPlacement(test.laterPlacement...)
			c.waitForConflict(append([]int{nodeD}, firstVoters...)...)

			// The restored majority stays stopped after a restart, without the other history.
			for _, nodeIndex := range firstVoters {
				c.requireNoError(c.getHost(nodeIndex).waitUntilDurable(c.getHost(nodeIndex).appendRecords()))
			}
			c.waitForConflict(allNodes...)
			c.requireNoService(1, allNodes...)
			c.waitUntilApplied(original, allNodes[nodeD:]...)
			c.stopNode(allNodes...)
			c.startNode(firstVoters...)
			c.requireNoService(1, firstVoters...)
			c.waitUntilApplied(restored, firstVoters...)
		})
	}
}

func TestSnapshotOfOtherHistoryIsRefused(t *testing.T) {
	c, original := startWithTwoHistories(t, 4, moveTo(nodeA, nodeB, nodeD))
	c.requireValues(1, c.appendValues(1, 2*len(original), 0), nodeA)
	report := c.getHost(nodeA).InspectReplicas()[0]
	c.stopNode(firstVoters...)
	c.startNode(nodeD)
	group, _ := c.findReplica(nodeD, 1)
	header := &pb.RaftSnapshotHeader{
		FromMemberId: report.MemberId, LeaderTerm: report.CommitTerm, LastTerm: report.CommitTerm, LastIndex: report.CommitIndex, Membership: report.Membership,
	}
	require.ErrorContains(t, group.snapshots.receiveSnapshot(header, fakeSnapshotStream(func() ([]byte, error) { return nil, io.EOF })), "accepts no snapshot")
	require.True(t, group.GetStatus().HasConflict)
}

func TestHistoryThatRecoveryHasGivenUpStopsOnlyItself(t *testing.T) {
	c, original := startWithTwoHistories(t, 4, moveTo(nodeA, nodeB, nodeD))
	restored := c.requireValues(1, c.appendValues(1, 1, 0), firstVoters...)
	c.startNode(nodeD)
	c.waitForConflict(firstVoters...)
	c.recoverGroup(1, firstVoters...)
	// D repeats its report of the conflict meanwhile.
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); {
		restored = c.requireValues(1, append(restored, c.appendValues(1, 1, 0)...), firstVoters...)
	}
	c.requireNoService(1, nodeD)
	c.waitUntilApplied(original, nodeD)
}

func TestAllTermJumpsSurviveAppendsCompactionAndRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	listJumps := func() (jumps []*pb.RaftTermJump) {
		g, _ := c.findReplica(nodeA, 1)
		g.update(func() { jumps = g.state.Membership.TermJumps })
		return jumps
	}
	for range 12 {
		c.cutPower(nodeA, nodeB, nodeC)
		c.startNode(nodeA, nodeB, nodeC)
		c.requireValues(1, c.appendValues(1, 2, 0), nodeA, nodeB, nodeC)
	}
	expected := listJumps()
	require.GreaterOrEqual(t, len(expected), 12)
	require.NoError(t, c.getHost(nodeA).PurgeLog(t.Context()))
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA)
	c.stopNode(nodeB, nodeC, nodeA)
	c.startNode(nodeA)
	require.Len(t, listJumps(), len(expected))
}
