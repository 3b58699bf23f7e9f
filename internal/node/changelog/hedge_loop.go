package changelog

import (
	"sync"
	"time"
)

// hedgeLoop has one timer for the rounds of all groups. Nearly every round ends in time, and a timer of its own would wake a thread.
type hedgeLoop struct {
	host    *Host
	mutex   sync.Mutex
	groups  []*Group
	hasWork chan struct{}
}

// addGroup calls hedgeRounds within Timing.HedgeInterval.
func (l *hedgeLoop) addGroup(group *Group) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups = append(l.groups, group); len(l.groups) == 1 {
		l.hasWork <- struct{}{} // runHedges takes the previous signal before it takes the groups.
	}
}

func (l *hedgeLoop) runHedges() {
	var groups []*Group
	for {
		select {
		case <-l.hasWork:
		case <-l.host.context.Done():
			return
		}
		time.Sleep(l.host.timing.HedgeInterval)
		l.mutex.Lock()
		groups, l.groups = l.groups, groups[:0]
		l.mutex.Unlock()
		now := time.Now()
		for _, group := range groups {
			group.updateWithoutFlush(func() { group.barrier.hedgeRounds(now) })
		}
		clear(groups)
		l.host.messenger.flushMessages()
	}
}
