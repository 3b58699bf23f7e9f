package changelog

import (
	"sync"
	"time"
)

// The hedgeLoop stops after maxEmptyHedgePasses. Starting it again wakes a further thread.
const maxEmptyHedgePasses = 3

// hedgeLoop has one timer for the rounds of all groups. Nearly every round ends in time, and a timer of its own would wake a thread.
type hedgeLoop struct {
	host      *Host
	mutex     sync.Mutex
	groups    []*Group
	isRunning bool
	hasWork   chan struct{}
}

// addGroup calls hedgeRounds within Timing.HedgeInterval.
func (l *hedgeLoop) addGroup(group *Group) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups = append(l.groups, group); !l.isRunning {
		l.isRunning = true
		l.hasWork <- struct{}{} // runHedges took the previous signal before it cleared isRunning.
	}
}

func (l *hedgeLoop) runHedges() {
	for {
		select {
		case <-l.hasWork:
			l.runUntilIdle()
		case <-l.host.context.Done():
			return
		}
	}
}

func (l *hedgeLoop) runUntilIdle() {
	var groups []*Group
	for emptyCount := 0; emptyCount < maxEmptyHedgePasses && l.host.context.Err() == nil; {
		time.Sleep(l.host.timing.HedgeInterval)
		l.mutex.Lock()
		if emptyCount++; len(l.groups) > 0 {
			emptyCount = 0
		}
		groups, l.groups, l.isRunning = l.groups, groups[:0], emptyCount < maxEmptyHedgePasses
		l.mutex.Unlock()
		now := time.Now()
		for _, group := range groups {
			group.updateWithoutFlush(func() { group.barrier.hedgeRounds(now) })
		}
		clear(groups)
		l.host.messenger.flushMessages()
	}
}
