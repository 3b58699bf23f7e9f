package changelog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// tickLoop advances the groups that need a tick, on one goroutine, and then sends all their messages together.
type tickLoop struct {
	host   *Host
	mutex  sync.Mutex
	groups []*Group
	// suspectedNodes may have failed since the last tick.
	suspectedNodes map[NodeID]bool
	hasWork        chan struct{}
}

func (l *tickLoop) addWork(add func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	add()
	select {
	case l.hasWork <- struct{}{}:
	default:
	}
}

func (l *tickLoop) takeWork() (groups []*Group, suspectedNodes map[NodeID]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	groups, l.groups = l.groups, nil
	suspectedNodes = maps.Clone(l.suspectedNodes)
	clear(l.suspectedNodes)
	return groups, suspectedNodes
}

// suspectNode wakes, at the next tick, the groups that a failure of the node would affect.
func (l *tickLoop) suspectNode(nodeID NodeID) {
	l.addWork(func() { l.suspectedNodes[nodeID] = true })
}

// runTicks sets no timer while all groups are quiescent.
func (l *tickLoop) runTicks() {
	h := l.host
	for {
		idleStart := time.Now()
		select {
		case <-l.hasWork:
		case <-h.context.Done():
		}
		start := time.Now()
		if start.Sub(idleStart) > h.timing.ConvertToDuration(h.timing.ElectionTicks) {
			h.delay.LimitMean(h.wal.GetSyncDelay()) // The last burst of work says nothing about this one.
		}
		if !h.waitForTicks(1) {
			return
		}
		wasSlow := h.delay.IsPersistent()
		if h.delay.RecordSample(max(time.Since(start)-h.timing.TickInterval, h.wal.GetSyncDelay())); !wasSlow && h.delay.IsPersistent() {
			h.wakeGroups((*Group).isLeader) // A quiescent group would move only after its next write.
		}
		groups, suspectedNodes := l.takeWork()
		for _, group := range groups {
			group.updateWithoutFlush(func() {
				if group.quiescence.isScheduled = false; group.quiescence.needsTick() {
					group.advanceTick()
				}
			})
		}
		h.messenger.flushDeferredMessages()
		if len(suspectedNodes) > 0 {
			h.wakeGroups(func(g *Group) bool {
				if suspectedNodes[g.leader.GetNodeID()] {
					h.reachability.startProbing(g.leader.GetNodeID())
				}
				return suspectedNodes[g.leader.GetNodeID()] || g.isLeader() &&
					slices.ContainsFunc(raftgroup.ListMembers(g.state.Membership), func(member uint64) bool { return suspectedNodes[memberID(member).GetNodeID()] })
			})
		}
	}
}

// wakeGroups calls isAffected with the mutex of each group held.
func (h *Host) wakeGroups(isAffected func(*Group) bool) {
	for _, group := range *h.groups.Load() {
		group.update(func() {
			if isAffected(group) {
				group.quiescence.wakeAllReplicas()
			}
		})
	}
}
