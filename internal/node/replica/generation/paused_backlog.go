package generation

import (
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// restorePausedBacklog records the oldest text that the attached files of a paused generation lack.
func (g *Generation) restorePausedBacklog() {
	if !g.GetSettings().Paused || g.deferred.Load() != nil {
		return
	}
	var oldest keyspace.Timestamp
	for _, o := range g.getOrgIndexes() {
		view := o.org.GetView()
		o.mutex.Lock()
		for ordinal := range view.GetOrdinalCount() {
			if _, timestamp := view.GetIdentity(ordinal); timestamp != 0 && (oldest == 0 || timestamp < oldest) && o.isMissingLocked(ordinal, timestamp) {
				oldest = timestamp
			}
		}
		o.mutex.Unlock()
	}
	g.recordPausedChange(oldest)
}

// recordPausedChange keeps the first timestamp of a pause, if it precedes openTime. The backlog has the age of any later change, unless isBacklogFromSplit.
// Deferred files may hold the change, so restorePausedBacklog decides once they are attached.
func (g *Generation) recordPausedChange(timestamp keyspace.Timestamp) {
	if settings := g.GetSettings(); settings.Paused && timestamp != 0 && (int64(timestamp) < g.openTime.UnixNano() || g.isBacklogFromSplit.Load()) && g.deferred.Load() == nil {
		// No text has waited since before the generation's creation.
		g.pausedBacklogTimestamp.CompareAndSwap(0, max(uint64(timestamp), settings.SnapshotTimestamp))
	}
}

// getPausedBacklogAge returns 0 if no change is recorded.
func (g *Generation) getPausedBacklogAge() time.Duration {
	if timestamp := g.pausedBacklogTimestamp.Load(); timestamp != 0 && g.GetSettings().Paused {
		return fault.GetWallTime().Sub(time.Unix(0, int64(timestamp)))
	}
	return 0
}

func (g *Generation) isPausedWithoutBacklog() bool {
	return g.GetSettings().Paused && g.getScheduledBacklog().IsEmpty()
}
