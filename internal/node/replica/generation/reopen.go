package generation

import (
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// maxReplayWait ends the wait for records that a forced recovery has discarded.
const maxReplayWait = 10 * time.Second

// deferredFiles are segment files that are ahead of the catalog. After a crash, the store lacks the
// records since its last flush. Attached at once, their documents would not count, and be indexed again.
type deferredFiles struct {
	// timestamp is that of the latest text in the files.
	timestamp keyspace.Timestamp
	// attach runs once. It attaches the files and starts the scan.
	attach func()
}

// reopenFiles attaches the segments on disk, now or when the log's replay has reached them.
func (ix *Index) reopenFiles(clock keyspace.Timestamp) error {
	names, err := ix.indexer.FS.List(ix.files.directory)
	// A generation that was created paused has only that file.
	ix.bulk.hadDirectory = err == nil && !slices.Equal(names, []string{pausedBacklogName})
	files, err := ix.files.openFiles(ix.Scheme)
	if err != nil {
		return err
	}
	latest := findLatestTimestamp(files)
	if latest <= clock {
		ix.attachFiles(files)
		return nil
	}
	deferred := &deferredFiles{timestamp: latest, attach: sync.OnceFunc(func() {
		ix.attachFiles(files)
		ix.deferred.Store(nil)
		ix.recordMissingTexts()
		ix.startScan()
	})}
	ix.deferred.Store(deferred)
	ix.running.Go(func() {
		if ctxtime.TrySleep(ix.context, maxReplayWait) {
			deferred.attach()
		}
	})
	return nil
}

func findLatestTimestamp(files []*storedFile) (latest keyspace.Timestamp) {
	for _, opened := range files {
		for _, entry := range opened.entries {
			entry.Segment.PrefetchIdentities()
			// attachSegment reports an unreadable table.
			_ = entry.Segment.ReadTable(func() { latest = max(latest, getTextTimestamps(entry.Segment).last) })
		}
	}
	return latest
}
