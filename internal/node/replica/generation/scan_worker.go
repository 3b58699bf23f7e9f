package generation

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// A worker under SCHED_IDLE gets almost no CPU on a saturated node. If none of the node's workers
	// finishes within starvationTimeout plus a unit's size at starvationBytesPerSecond, and the unit's
	// worker got under 1/starvationCoreDivisor of a core meanwhile, that unit runs again at normal
	// priority, on at most half of one core. That floor makes a build end on any node.
	starvationTimeout        = time.Second
	starvationBytesPerSecond = 8 << 20
	starvationCoreDivisor    = 25

	// pacedBytesPerDocument is the amount of text that costs as much to read, index and attach as one
	// document does besides its text. Without it, short documents never reach the pacer's floor.
	pacedBytesPerDocument = 1 << 10
)

var errStarved = errors.New("the build worker is starved")

// workerSlot owns at most one idle-priority worker process.
type workerSlot struct {
	scheduler *scanScheduler
	worker    *builder.Worker
}

func (w *workerSlot) stopWorker() {
	if w.worker != nil {
		w.worker.Stop()
		w.worker = nil
	}
}

// runUnit builds a unit, or starts copying it from the replica that does.
func (w *workerSlot) runUnit(scan *bulkScan, taken *unit) {
	g := scan.generation
	if taken.isMostlyIndexed() {
		scan.finishUnit(taken, nil)
		return
	}
	if source, isRemote := scan.claimUnit(taken); isRemote {
		scan.setState(taken, unitCopying)
		w.scheduler.copySlots <- struct{}{}
		go func() {
			defer func() { <-w.scheduler.copySlots }()
			scan.copyUnit(taken, source)
		}()
		return
	}
	scan.setState(taken, unitBuilding)
	file, err := g.newPendingFile()
	if err == nil {
		err = w.buildUnit(g, taken, file)
	}
	// The worker goes on to the next unit while this one is synced.
	w.scheduler.copySlots <- struct{}{}
	go func() {
		defer func() { <-w.scheduler.copySlots }()
		var entries []segment.Entry
		if err == nil {
			err = file.syncData()
		}
		if err == nil {
			entries, err = g.attachPendingFile(file)
		}
		if err != nil {
			file.discard()
			if g.context.Err() == nil {
				g.indexer.Logger.Warn("a unit of the scan failed and is left to a later pass", "directory", g.directory, "error", err)
			}
		}
		scan.finishUnit(taken, entries)
	}()
}

// buildUnit runs the unit at idle priority, and again at normal priority if that starves.
func (w *workerSlot) buildUnit(g *Generation, built *unit, file *pendingFile) (err error) {
	if w.worker == nil {
		if w.worker, err = builder.StartWorker(builder.IdlePriority); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(g.context)
	var pacedTime atomic.Int64
	holdsFloorSlot := make(chan bool, 1)
	getCPUTime := w.worker.GetCPUTime
	go func() {
		isStarved := w.scheduler.waitForStarvation(ctx, built, &pacedTime, getCPUTime)
		cancel(errStarved)
		holdsFloorSlot <- isStarved
	}()
	err = w.scheduler.feedWorker(ctx, w.worker, g, built, file, &pacedTime)
	cancel(nil)
	isStarved := <-holdsFloorSlot
	if err != nil || isStarved {
		w.stopWorker()
	}
	if !isStarved {
		w.scheduler.finishedCount.Add(1)
		return err
	}
	start := time.Now()
	defer func() { time.AfterFunc(time.Since(start), func() { <-w.scheduler.floorSlot }) }()
	// The killed worker may still be writing, so its replacement takes another file.
	file.discard()
	replacement, err := g.newPendingFile()
	if err != nil {
		return err
	}
	*file = *replacement
	worker, err := builder.StartWorker(builder.NormalPriority)
	if err != nil {
		return err
	}
	defer worker.Stop()
	return w.scheduler.feedWorker(g.context, worker, g, built, file, &pacedTime)
}

// waitForStarvation returns true, holding floorSlot, if a unit is overdue before ctx ends. A unit
// that the pacer holds back is not starved, nor is one whose text is slow to index.
func (c *scanScheduler) waitForStarvation(ctx context.Context, built *unit, pacedTime *atomic.Int64, getCPUTime func() time.Duration) bool {
	timeout := starvationTimeout + time.Duration(built.bytes)*time.Second/starvationBytesPerSecond
	for isStarved := false; !isStarved; {
		finishedCount, cpuTime := c.finishedCount.Load(), getCPUTime()
		select {
		case <-time.After(timeout):
		case <-ctx.Done():
			return false
		}
		isStarved = time.Duration(pacedTime.Swap(0)) < timeout/4 && c.finishedCount.Load() == finishedCount &&
			getCPUTime()-cpuTime < timeout/starvationCoreDivisor
	}
	select {
	case c.floorSlot <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// feedWorker sends the current texts of a unit's documents to worker.
func (c *scanScheduler) feedWorker(ctx context.Context, worker *builder.Worker, g *Generation, built *unit, file *pendingFile, pacedTime *atomic.Int64) error {
	return worker.BuildFile(ctx, g.GetSettings().Scheme, file.temporaryPath, func(addText func(string, builder.Text) error) error {
		views := make([]*catalog.View, len(built.parts))
		var keys []store.TextKey
		var yielder pacer.Yielder
		for i, part := range built.parts {
			views[i] = part.tracker.org.GetView()
			for _, ordinal := range part.ordinals {
				yielder.Yield()
				if entry := views[i].GetDocument(ordinal).Entry; entry.TextTimestamp != 0 {
					keys = append(keys, views[i].GetTextKey(entry))
				}
			}
		}
		texts, err := c.indexer.Store.NewTextSequence(keys)
		if err != nil {
			return err
		}
		for i, part := range built.parts {
			t := part.tracker
			for _, ordinal := range part.ordinals {
				entry, err := t.readText(texts, ordinal, views[i], func(text builder.Text) error { return addText(t.org.Name, text) })
				if err != nil {
					return err
				}
				pacedTime.Add(int64(c.indexer.Pacer.WaitForBytes(ctx, int(entry.TextBytes)+pacedBytesPerDocument)))
			}
		}
		return nil
	})
}
