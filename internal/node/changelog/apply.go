package changelog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/growstack"
)

// applyTask is either committed entries, with the responses that report them applied, or a snapshot.
type applyTask struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message
	snapshot  *incomingSnapshot
}

// queueApplyTask adds to the work of the apply goroutine. Raft bounds the queue at
// maxApplyingBytes; further committed entries stay in the log.
func (g *Group) queueApplyTask(task applyTask) {
	if count := len(g.applyQueue); count > 0 && task.snapshot == nil && g.applyQueue[count-1].snapshot == nil {
		last := &g.applyQueue[count-1]
		last.entries, last.responses = append(last.entries, task.entries...), append(last.responses, task.responses...)
		return
	}
	g.applyQueue = append(g.applyQueue, task)
}

// startApplying starts the group's apply goroutine if it has work and is not running.
func (g *Group) startApplying() {
	if !g.isApplying && g.canApply() {
		g.isApplying = true
		g.host.startGoroutine(g.runApplyTasks)
	}
}

// canApply is false while a shutdown token is unsettled, since that decides whether a split's child is proven.
func (g *Group) canApply() bool {
	return len(g.applyQueue) > 0 && !g.isApplyPaused && (g.state.ShutdownToken == nil || g.isRemoved)
}

func (g *Group) runApplyTasks() {
	growstack.GrowStack()
	for {
		task, isPresent := g.takeApplyTask()
		if !isPresent {
			return
		}
		var err error
		if task.snapshot != nil {
			err = g.restoreSnapshot(task.snapshot)
		} else {
			err = g.applyEntries(task)
		}
		if err != nil {
			g.host.reportFatalError(fmt.Errorf("group %d: %w", g.id, err))
			return
		}
	}
}

// takeApplyTask acquires mutex.
func (g *Group) takeApplyTask() (task applyTask, isPresent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isApplying = g.canApply(); g.isApplying {
		task, g.applyQueue[0], g.applyQueue = g.applyQueue[0], applyTask{}, g.applyQueue[1:]
	}
	return task, g.isApplying
}

func (g *Group) applyEntries(task applyTask) error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	if g.context.Err() != nil {
		return nil
	}
	entries := make([]Entry, len(task.entries))
	for i, entry := range task.entries {
		entries[i].Index = entry.GetIndex()
		if entry.GetType() == raftpb.EntryNormal {
			entries[i].Data = entry.GetData()
		}
	}
	results, err := g.stateMachine.Apply(entries)
	if err != nil {
		return fmt.Errorf("apply entries from index %d: %w", entries[0].Index, err)
	}
	if len(results) != len(entries) {
		return fmt.Errorf("the state machine returned %d results for %d entries", len(results), len(entries))
	}
	if err := g.createChildren(); err != nil {
		return err
	}
	g.update(func() {
		g.appliedIndex = entries[len(entries)-1].Index
		g.digests.recordDigests(entries)
		for i, entry := range task.entries {
			g.log.evictEntry(entry.GetIndex())
			g.resolveProposals(entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}, results[i])
			if entry.GetType() == raftpb.EntryConfChangeV2 {
				g.adoptMembership(decodeMembershipChange(entry))
			}
		}
		for _, response := range task.responses {
			g.stepRaft(response)
		}
	})
	return nil
}
