package generation

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// preloadInterval also leaves the disk to the log's replay and to the first searches after a start.
const preloadInterval = 5 * time.Second

const flushPollInterval = 10 * time.Millisecond

// runPreloader loads the files that were not loaded at their creation, as after a restart: first those of the active generations.
func (x *Indexer) runPreloader() {
	for ctxtime.TrySleep(x.context, preloadInterval) {
		x.PreloadActiveGenerations(x.context)
		x.preloadIndexes(x.context, x.getIndexes())
	}
}

// PreloadActiveGenerations returns once their files are in the index cache, at once if they do not fit, or when ctx ends.
func (x *Indexer) PreloadActiveGenerations(ctx context.Context) {
	x.preloadIndexes(ctx, slices.DeleteFunc(x.getIndexes(), func(ix *Index) bool { return !ix.GetSettings().IsActive }))
}

// preloadIndexes does nothing unless all of generations fit. Otherwise searches choose better which blocks to load.
func (x *Indexer) preloadIndexes(ctx context.Context, indexes []*Index) {
	var totalBytes int64
	for _, ix := range indexes {
		totalBytes += ix.files.getTotalBytes()
	}
	if totalBytes > x.Pressure.GetState().Memory.CacheLimitBytes {
		return
	}
	for _, ix := range indexes {
		files, _ := ix.files.listFiles()
		for _, file := range files {
			// The scrubber handles damage, and any other error means that the file or ix is closed.
			_, _ = file.Preload(func(byteCount int) error { return x.Pressure.Spend(ctx, pressure.Build, int64(byteCount)) })
		}
	}
}

// FlushSegments writes the segments that are on the heap, which the next start would otherwise index again.
// It returns once each generation has made one attempt, or when ctx ends.
func (x *Indexer) FlushSegments(ctx context.Context) {
	start := time.Now()
	isFlushed := func(ix *Index) bool {
		ix.mutex.RLock()
		state, isClosed := ix.persistState, ix.isClosed
		ix.mutex.RUnlock()
		if isClosed || !state.isPersisting && (ix.heapBytes.Load() == 0 || !state.flushTime.Before(start)) {
			return true
		}
		ix.startPersist(math.MaxInt64)
		return false
	}
	for pending := x.getIndexes(); ; {
		if pending = slices.DeleteFunc(pending, isFlushed); len(pending) == 0 || !ctxtime.TrySleep(ctx, flushPollInterval) {
			return
		}
	}
}
