package generation

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

const (
	pausedBacklogName                  = "paused-backlog"
	pausedBacklogMagic statefile.Magic = "GSPB"
)

// pausedBacklog is the lag of a paused generation. It has a file of its own, since the store keeps neither a deleted
// nor an overwritten text. Only the reported lag depends on it.
type pausedBacklog struct {
	// timestamp is that of the oldest change that the pause leaves unindexed, or 0.
	timestamp atomic.Uint64
	// fileMutex is held while the file changes.
	fileMutex sync.Mutex
}

// getAge returns 0 if no change is waiting.
func (b *pausedBacklog) getAge() time.Duration {
	if timestamp := b.timestamp.Load(); timestamp != 0 {
		return max(0, fault.GetWallTime().Sub(time.Unix(0, int64(timestamp))))
	}
	return 0
}

// recordPausedChange keeps the first nonzero timestamp of a pause. Deferred files may hold the change, so
// recordMissingTexts decides once they are attached.
func (g *Generation) recordPausedChange(timestamp keyspace.Timestamp) {
	settings := g.GetSettings()
	if !settings.Paused || timestamp == 0 || g.deferred.Load() != nil {
		return
	}
	// No text has waited since before the generation's creation.
	if g.pausedBacklog.timestamp.CompareAndSwap(0, max(uint64(timestamp), settings.SnapshotTimestamp)) {
		g.running.Go(g.savePausedBacklog)
	}
}

func (g *Generation) recordBacklogAtPause() {
	if backlog := g.getScheduledBacklog(); !backlog.IsEmpty() {
		// The clock of a log that is being replayed is the earlier one.
		g.recordPausedChange(keyspace.Timestamp(min(uint64(backlog.AppliedAt.UnixNano()), g.clock.Load())))
	}
}

// recordMissingTexts records the oldest text that the attached files of a paused generation lack, as on a new replica.
func (g *Generation) recordMissingTexts() {
	if !g.GetSettings().Paused || g.deferred.Load() != nil || g.pausedBacklog.timestamp.Load() != 0 {
		return
	}
	var oldest keyspace.Timestamp
	for _, o := range g.getOrgIndexes() {
		view := o.getDocumentsInScope()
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

func (g *Generation) clearPausedBacklog() {
	if g.pausedBacklog.timestamp.Swap(0) != 0 {
		g.running.Go(g.savePausedBacklog)
	}
}

func (g *Generation) getPausedBacklogPath() string {
	return g.indexer.FS.PathJoin(g.files.directory, pausedBacklogName)
}

func (g *Generation) loadPausedBacklog() {
	stored := &pb.PausedBacklog{}
	if err := statefile.Read(g.indexer.FS, g.getPausedBacklogPath(), pausedBacklogMagic, stored); err == nil {
		g.pausedBacklog.timestamp.Store(stored.Timestamp)
	} else if !errors.Is(err, fs.ErrNotExist) {
		g.indexer.Logger.Warn("cannot read the lag of a paused generation", "error", err)
	}
}

// savePausedBacklog syncs, so apply must not wait for it.
func (g *Generation) savePausedBacklog() {
	g.pausedBacklog.fileMutex.Lock()
	defer g.pausedBacklog.fileMutex.Unlock()
	filesystem, path := g.indexer.FS, g.getPausedBacklogPath()
	var err error
	if timestamp := g.pausedBacklog.timestamp.Load(); timestamp == 0 {
		err = filesystem.RemoveAll(path)
	} else if err = statefile.CreateDirectory(filesystem, g.files.directory); err == nil {
		err = statefile.Write(filesystem, path, pausedBacklogMagic, &pb.PausedBacklog{Timestamp: timestamp})
	}
	if err != nil {
		g.indexer.Logger.Warn("cannot store the lag of a paused generation", "path", path, "error", err)
	}
}
