package changelog

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// startWithLeaderA returns a cluster whose replicas are equal.
func startWithLeaderA(t *testing.T, nodeCount int) *testCluster {
	t.Parallel()
	c := startCluster(t, 1, nodeCount, 3, 1, nil)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	return c
}

// divergeReplica gives the entries that a node applies from now on other digests, and proposes until it has applied one.
func (c *testCluster) divergeReplica(nodeIndex int) (*Group, *testMachine) {
	group, machine := c.findReplica(nodeIndex, 1)
	machine.digestOffset.Store(1 << 40)
	valueCount := len(machine.getValues())
	c.waitUntil("the replica has applied an entry", func() bool {
		_, _, _ = c.proposeValue(c.waitForLeader(1), 1, 0) // A leader that notices the difference does not acknowledge.
		return len(machine.getValues()) > valueCount || machine.isDiverged.Load()
	})
	return group, machine
}

func (c *testCluster) waitUntilOutvoted(group *Group) {
	c.waitUntil("the replica is outvoted and does not lead", func() (isOutvoted bool) {
		group.update(func() { isOutvoted = group.digests.isOutvoted && !group.isLeader() })
		return isOutvoted
	})
}

func TestDivergedReplicaNeitherAnswersNorVotes(t *testing.T) {
	for name, nodes := range map[string][2]int{"leader": {nodeA, nodeB}, "follower": {nodeB, nodeA}} {
		t.Run(name, func(t *testing.T) {
			c := startWithLeaderA(t, 3)
			diverged, intact := nodes[0], nodes[1]
			group, _ := c.divergeReplica(diverged)
			c.waitUntilOutvoted(group)
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), intact, nodeC)
			c.stopNode(nodeC)
			c.requireNoService(1, diverged, intact)

			c.stopNode(diverged, intact)
			c.startNode(diverged)
			_, machine := c.findReplica(diverged, 1)
			require.True(t, machine.isDiverged.Load(), "a restart must keep the flag")
			c.startNode(intact, nodeC)
			c.requireValues(1, acknowledged, intact, nodeC)
		})
	}
}

func TestTiedReplicasSendNoSnapshotUntilThirdVoterDecides(t *testing.T) {
	const addedNode = 3
	c := startWithLeaderA(t, 4)
	c.stopNode(nodeC)
	group, diverged := c.divergeReplica(nodeA)
	_, intact := c.findReplica(nodeB, 1)
	c.waitUntil("both voters are diverged", func() bool { return intact.isDiverged.Load() && diverged.isDiverged.Load() })
	c.setPlacement(nodeA, nodeB, nodeC, addedNode)
	c.waitUntil("the learner is added", func() bool { return len(c.getStatus(nodeB, 1).Learners) > 0 })
	c.requireNoService(1, nodeA, nodeB, addedNode)
	require.Zero(t, c.getStatus(addedNode, 1).AppliedIndex)
	c.startNode(nodeC)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeB, nodeC, addedNode)
	c.waitUntilOutvoted(group)
}

func TestRecoveryEndsTie(t *testing.T) {
	c := startWithLeaderA(t, 3)
	c.stopNode(nodeC)
	c.divergeReplica(nodeA)
	_, intact := c.findReplica(nodeB, 1)
	c.waitUntil("the intact voter is diverged", intact.isDiverged.Load)
	c.stopNode(nodeA)
	// The third voter then needs a snapshot, which a diverged replica does not send.
	c.requireNoError(c.getHost(nodeB).PurgeLog(t.Context()))
	c.stopNode(nodeB)
	c.startNode(nodeB, nodeC)
	c.recoverGroup(1, nodeB, nodeC)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeB, nodeC)
}

func TestConfirmStateWaitsForItsEntryAndFailsAtDivergence(t *testing.T) {
	c := startWithLeaderA(t, 3)
	group, _ := c.findReplica(nodeB, 1)
	require.NoError(t, group.ConfirmState(t.Context(), group.GetStatus().AppliedIndex))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	c.waitUntil("a call waits for an unapplied entry", func() bool { return group.ConfirmState(canceled, math.MaxUint64) != nil })
	c.divergeReplica(nodeB)
	c.waitUntilOutvoted(group)
	require.ErrorContains(t, group.ConfirmState(t.Context(), group.GetStatus().AppliedIndex), "has diverged")
}

// blockApply returns a function that lets the replica of group 1 on a node apply entries again.
func (c *testCluster) blockApply(nodeIndex int) (unblock func()) {
	_, machine := c.findReplica(nodeIndex, 1)
	machine.applyGate.Lock()
	unblock = sync.OnceFunc(machine.applyGate.Unlock)
	c.t.Cleanup(unblock)
	return unblock
}

func TestNoAnswerReflectsEntryUntilMajorityHasAppliedIt(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			t.Parallel()
			c, voters := startCluster(t, 1, voterCount, voterCount, 1, nil), []int{0, 1, 2, 3, 4}[:voterCount]
			c.setPlacement(voters...)
			valueCount := len(c.requireValues(1, c.appendValues(1, 1, 0), voters...))
			var unblock func()
			for _, nodeIndex := range voters[voterCount/2:] {
				unblock = c.blockApply(nodeIndex)
			}
			group, machine := c.findReplica(nodeA, 1)
			c.waitUntil("A has applied a new value", func() bool {
				_, _, err := c.proposeValue(c.waitForLeader(1), 1, 0)
				require.Error(t, err)
				return len(machine.getValues()) > valueCount
			})
			require.Error(t, group.ConfirmState(t.Context(), group.GetStatus().CommitIndex))
			c.requireNoService(1, voters[:voterCount/2]...)

			// A minority that stays blocked delays nothing.
			unblock()
			c.requireValues(1, append(machine.getValues(), c.appendValues(1, 3, 0)...), nodeA, voterCount-1)
		})
	}
}

func TestStoppedReplicaConfirmsNoEntry(t *testing.T) {
	c := startWithLeaderA(t, 3)
	group, _ := c.findReplica(nodeB, 1)
	c.stopNode(nodeB)
	require.ErrorContains(t, group.ConfirmState(t.Context(), group.GetStatus().AppliedIndex+1), "is stopped")
}
