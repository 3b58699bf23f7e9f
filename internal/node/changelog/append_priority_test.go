package changelog

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The group stays locked from the proposal to the check, so no later append can open the link.
func TestNewLargeEntryAvoidsHighPriorityLink(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		leaderIndex := c.waitForLeader(1)
		group, _ := c.findReplica(leaderIndex, 1)
		messenger, follower := c.getHost(leaderIndex).messenger, c.nodes[(leaderIndex+1)%3].id
		var err error
		var hasLowPriorityLink bool
		group.update(func() {
			_, err = group.proposals.appendProposal(encodeValue(0, largeAppendBytes), ClassEdit)
			group.processReady()
			messenger.mutex.Lock()
			defer messenger.mutex.Unlock()
			hasLowPriorityLink = messenger.links[linkKey{follower, lowPriority}] != nil
		})
		require.NoError(t, err)
		require.True(t, hasLowPriorityLink)
	})
}

func TestActionWaitsForProposalWhoseCallerLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	c.appendValues(1, 1, 0)
	group, machine := c.findReplica(nodeA, 1)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	var valueCount atomic.Int64
	machine.applyGate.Lock()
	_, err := group.Propose(canceled, encodeValue(0, 0), ClassUrgent)
	group.RunAfterProposals(func() { valueCount.Store(int64(len(machine.getValues()))) })
	machine.applyGate.Unlock()
	require.Error(t, err)
	c.waitUntil("the action has run", func() bool { return valueCount.Load() > 0 })
	require.EqualValues(t, 2, valueCount.Load())
}
