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
func (ix *Index) recordPausedChange(timestamp keyspace.Timestamp) {
	settings := ix.GetSettings()
	if !settings.Paused || timestamp == 0 || ix.deferred.Load() != nil {
		return
	}
	// No text has waited since before the generation's creation.
	if ix.pausedBacklog.timestamp.CompareAndSwap(0, max(uint64(timestamp), settings.SnapshotTimestamp)) {
		ix.running.Go(ix.savePausedBacklog)
	}
}

func (ix *Index) recordBacklogAtPause() {
	if backlog := ix.getScheduledBacklog(ix.GetSettings().Scope); !backlog.IsEmpty() {
		// The clock of a log that is being replayed is the earlier one.
		ix.recordPausedChange(keyspace.Timestamp(min(uint64(backlog.AppliedAt.UnixNano()), ix.clock.Load())))
	}
}

// recordMissingTexts records the oldest text that the attached files of a paused generation lack, as on a new replica.
func (ix *Index) recordMissingTexts() {
	if !ix.GetSettings().Paused || ix.deferred.Load() != nil || ix.pausedBacklog.timestamp.Load() != 0 {
		return
	}
	var oldest keyspace.Timestamp
	for _, o := range ix.getOrgIndexes() {
		view := o.getDocumentsInScope()
		o.mutex.Lock()
		for ordinal := range view.GetOrdinalCount() {
			if _, timestamp := view.GetIdentity(ordinal); timestamp != 0 && (oldest == 0 || timestamp < oldest) && o.isMissingLocked(ordinal, timestamp) {
				oldest = timestamp
			}
		}
		o.mutex.Unlock()
	}
	ix.recordPausedChange(oldest)
}

func (ix *Index) clearPausedBacklog() {
	if ix.pausedBacklog.timestamp.Swap(0) != 0 {
		ix.running.Go(ix.savePausedBacklog)
	}
}

func (ix *Index) getPausedBacklogPath() string {
	return ix.indexer.FS.PathJoin(ix.files.directory, pausedBacklogName)
}

func (ix *Index) loadPausedBacklog() {
	stored := &pb.PausedBacklog{}
	if err := statefile.Read(ix.indexer.FS, ix.getPausedBacklogPath(), pausedBacklogMagic, stored); err == nil {
		ix.pausedBacklog.timestamp.Store(stored.Timestamp)
	} else if !errors.Is(err, fs.ErrNotExist) {
		ix.indexer.Logger.Warn("cannot read the lag of a paused generation", "error", err)
	}
}

// savePausedBacklog syncs, so apply must not wait for it.
func (ix *Index) savePausedBacklog() {
	ix.pausedBacklog.fileMutex.Lock()
	defer ix.pausedBacklog.fileMutex.Unlock()
	filesystem, path := ix.indexer.FS, ix.getPausedBacklogPath()
	var err error
	if timestamp := ix.pausedBacklog.timestamp.Load(); timestamp == 0 {
		err = filesystem.RemoveAll(path)
	} else if err = statefile.CreateDirectory(filesystem, ix.files.directory); err == nil {
		err = statefile.Write(filesystem, path, pausedBacklogMagic, &pb.PausedBacklog{Timestamp: timestamp})
	}
	if err != nil {
		ix.indexer.Logger.Warn("cannot store the lag of a paused generation", "path", path, "error", err)
	}
}
