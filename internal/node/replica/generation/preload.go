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
		x.preloadGenerations(x.context, x.getGenerations())
	}
}

// PreloadActiveGenerations returns once their files are in the index cache, at once if they do not fit, or when ctx ends.
func (x *Indexer) PreloadActiveGenerations(ctx context.Context) {
	x.preloadGenerations(ctx, slices.DeleteFunc(x.getGenerations(), func(g *Generation) bool { return !g.GetSettings().IsActive }))
}

// preloadGenerations does nothing unless all of generations fit. Otherwise searches choose better which blocks to load.
func (x *Indexer) preloadGenerations(ctx context.Context, generations []*Generation) {
	var totalBytes int64
	for _, g := range generations {
		totalBytes += g.files.getTotalBytes()
	}
	if totalBytes > x.Pressure.GetState().Memory.CacheLimitBytes {
		return
	}
	for _, g := range generations {
		files, _ := g.files.listFiles()
		for _, file := range files {
			// The scrubber handles damage, and any other error means that the file or g is closed.
			_, _ = file.Preload(func(byteCount int) error { return x.Pressure.Spend(ctx, pressure.Build, int64(byteCount)) })
		}
	}
}

// FlushSegments writes the segments that are on the heap, which the next start would otherwise index again.
// It returns once each generation has made one attempt, or when ctx ends.
func (x *Indexer) FlushSegments(ctx context.Context) {
	start := time.Now()
	isFlushed := func(g *Generation) bool {
		g.mutex.RLock()
		state, isClosed := g.persistState, g.isClosed
		g.mutex.RUnlock()
		if isClosed || !state.isPersisting && (g.heapBytes.Load() == 0 || !state.flushTime.Before(start)) {
			return true
		}
		g.startPersist(math.MaxInt64)
		return false
	}
	for pending := x.getGenerations(); ; {
		if pending = slices.DeleteFunc(pending, isFlushed); len(pending) == 0 || !ctxtime.TrySleep(ctx, flushPollInterval) {
			return
		}
	}
}
