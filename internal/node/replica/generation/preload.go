package generation

import (
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// preloadInterval also leaves the disk to the log's replay and to the first searches after a start.
const preloadInterval = 5 * time.Second

// runPreloader loads the files that were not loaded at their creation, as after a restart: first those of the active generations.
func (x *Indexer) runPreloader() {
	for ctxtime.TrySleep(x.context, preloadInterval) {
		x.preloadGenerations(slices.DeleteFunc(x.getGenerations(), func(g *Generation) bool { return !g.GetSettings().IsActive }))
		x.preloadGenerations(x.getGenerations())
	}
}

// preloadGenerations does nothing unless all of generations fit. Otherwise searches choose better which blocks to load.
func (x *Indexer) preloadGenerations(generations []*Generation) {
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
			_, _ = file.Preload(func(byteCount int) error { return x.Pressure.Spend(g.context, pressure.Build, int64(byteCount)) })
		}
	}
}
