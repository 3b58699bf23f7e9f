package changelog

import (
	"sync"
	"sync/atomic"
	"time"
)

// applyBatcher applies the entries that one batch of events has committed, such as one frame, on one goroutine. That wakes one
// thread, and the digests of all groups share a frame. After Timing.HedgeInterval, each remaining group gets its own goroutine.
type applyBatcher struct {
	host *Host
	// hasAppliers spares most calls of startBatch the mutex.
	hasAppliers atomic.Bool
	mutex       sync.Mutex
	appliers    []*applier
}

// addApplier runs a.runApplyTasks after the next startBatch.
func (b *applyBatcher) addApplier(a *applier) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.appliers = append(b.appliers, a)
	b.hasAppliers.Store(true)
}

func (b *applyBatcher) startBatch() {
	if !b.hasAppliers.Load() || !b.hasAppliers.Swap(false) {
		return
	}
	b.mutex.Lock()
	appliers := b.appliers
	b.appliers = nil
	b.mutex.Unlock()
	if len(appliers) > 0 {
		b.startAppliers(appliers...)
	}
}

func (b *applyBatcher) startAppliers(appliers ...*applier) {
	b.host.startGoroutine(func() {
		b.runBatch(appliers)
		b.host.commits.updateFile()
	})
}

func (b *applyBatcher) runBatch(appliers []*applier) {
	var takenCount atomic.Int64
	takeAll := func(run func(*applier)) {
		for index := takenCount.Add(1) - 1; index < int64(len(appliers)); index = takenCount.Add(1) - 1 {
			run(appliers[index])
		}
		b.host.messenger.flushMessages()
	}
	if len(appliers) > 1 {
		defer time.AfterFunc(b.host.timing.HedgeInterval, func() {
			takeAll(func(a *applier) { b.startAppliers(a) })
		}).Stop()
	}
	takeAll((*applier).runApplyTasks)
}
