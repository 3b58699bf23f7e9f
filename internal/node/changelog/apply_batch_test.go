package changelog

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// blockedMachine applies nothing until released is closed.
type blockedMachine struct {
	StateMachine
	released <-chan struct{}
}

func (m blockedMachine) Apply(entries []Entry) ([]any, error) {
	<-m.released
	return m.StateMachine.Apply(entries)
}

func TestBlockedApplyDelaysOtherGroupsOfItsBatchByOneHedgeInterval(t *testing.T) {
	runWithQuiescentCluster(t, 3, 9, func(t *testing.T, c *testCluster) {
		host := c.getHost(nodeA)
		var groups []*Group
		for _, group := range host.GetGroups() {
			if IsLeader(group) {
				groups = append(groups, group)
			}
		}
		require.GreaterOrEqual(t, len(groups), 3)
		released := make(chan struct{})
		release := sync.OnceFunc(func() { close(released) })
		defer release()
		blocked := groups[1]
		blocked.applier.applyMutex.Lock()
		blocked.stateMachine = blockedMachine{blocked.stateMachine, released}
		blocked.applier.applyMutex.Unlock()

		edits := make([]*batchedEdit, len(groups))
		for i, group := range groups {
			edits[i] = &batchedEdit{proposal: *newProposal(), ctx: t.Context(), group: group, data: encodeValue(c.lastValue.Add(1), 0)}
			host.editBatches.addEdit(edits[i])
		}
		start := time.Now()
		host.editBatches.startNextBatch(host)
		for _, edit := range edits {
			if edit.group != blocked {
				<-edit.done
				require.NoError(t, edit.err)
			}
		}
		require.LessOrEqual(t, time.Since(start), testTiming.HedgeInterval)
		release()
		synctest.Wait()
		<-edits[1].done
		require.NoError(t, edits[1].err)
	})
}
