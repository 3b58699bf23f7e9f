// Package generation keeps the index generations of a partition replica in step with its catalog.
//
// Building, catching up and staying live are one loop. For each organization, a round takes the
// documents whose text changed since the last round, indexes their current text, and publishes the
// result. The first round, in which every document is pending, is the scan. Segment files are the
// only checkpoint: on open, whatever they hold that the catalog still lists counts as done. A bulk
// scan produces most of those files ahead of the first rounds, once for all replicas.
package generation

import (
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const maintenanceInterval = 200 * time.Millisecond

// IndexerConfig configures an Indexer.
type IndexerConfig struct {
	// FS must be backed by the operating system's filesystem, because segment files are memory-mapped.
	FS        vfs.FS
	Directory string
	Store     store.Reader
	Pacer     *pacer.Pacer
	Logger    *slog.Logger
	// OnFatalError is called when the store fails.
	OnFatalError func(error)
}

// Indexer holds the workers and builders that all generations of a node share.
type Indexer struct {
	IndexerConfig
	// live runs small rounds, so that they never queue behind a scan, a merge or a gate. bulk feeds the
	// large ones to worker processes. background runs first rounds and the gate's audits.
	live, bulk, background, merges *pool
	offers                         offerQueue
	builders                       idleCache[*builder.Builder]
	workers                        idleCache[*builder.Worker]
	scheduler                      *scanScheduler
	isDiskFull                     atomic.Bool

	mutex       sync.Mutex
	generations map[*Generation]struct{}

	stop    context.CancelFunc
	stopped sync.WaitGroup
}

// StartIndexer starts the workers.
func StartIndexer(config IndexerConfig) (*Indexer, error) {
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	x := &Indexer{
		IndexerConfig: config,
		live:          startPool(runtime.GOMAXPROCS(0)),
		bulk:          startPool(runtime.GOMAXPROCS(0)),
		background:    startPool(max(1, runtime.GOMAXPROCS(0)/2)),
		merges:        startPool(max(1, runtime.GOMAXPROCS(0)/2)),
		generations:   map[*Generation]struct{}{},
	}
	x.measureDisk()
	ctx, stop := context.WithCancel(context.Background())
	x.stop, x.scheduler = stop, newScanScheduler(x, runtime.GOMAXPROCS(0))
	x.stopped.Go(func() { x.runMaintenance(ctx) })
	x.stopped.Go(func() { x.runScrubber(ctx) })
	for slotIndex := range runtime.GOMAXPROCS(0) {
		x.stopped.Go(func() { x.scheduler.runSlot(ctx, slotIndex) })
	}
	return x, nil
}

// RunInBackground runs work on the goroutines that first rounds use, so that both together leave half
// of the cores to requests. It returns when work has, and must not overlap with Close.
func (x *Indexer) RunInBackground(work func()) {
	done := make(chan struct{})
	x.background.submitJob(func() {
		defer close(done)
		work()
	}, true)
	<-done
}

func (x *Indexer) measureDisk() {
	usage, err := diskspace.Measure(x.FS, x.Directory)
	if isFull := err == nil && usage.GetBuildBytes() == 0; x.isDiskFull.Swap(isFull) != isFull {
		x.Logger.Warn("disk space crossed the limit for builds", "builds_paused", isFull, "available_bytes", usage.AvailableBytes)
	}
}

func (x *Indexer) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		x.measureDisk()
		x.builders.takeIdleItems(builderIdleTimeout)
		x.stopIdleWorkers(builderIdleTimeout)
		x.offers.dropOldOffers()
		x.scheduler.wakeSlots()
		for _, generation := range x.getGenerations() {
			generation.resumeJobs()
			generation.startPersistIfDue()
		}
	}
}

func (x *Indexer) getGenerations() []*Generation {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Collect(maps.Keys(x.generations))
}

func (x *Indexer) stopIdleWorkers(timeout time.Duration) {
	for _, worker := range x.workers.takeIdleItems(timeout) {
		worker.Stop()
	}
}

// Close stops the workers. All generations must be closed first.
func (x *Indexer) Close() {
	x.stop()
	x.stopped.Wait()
	x.live.close()
	x.bulk.close()
	x.background.close()
	x.merges.close()
	x.stopIdleWorkers(0)
}
