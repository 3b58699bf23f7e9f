package pressure

import (
	"sync/atomic"
	"time"
)

// toleratedPermissionWait is not counted of a permission change's wait. A node has about three of them in an interval, so
// without other traffic each that met a bulk record would slow an import down (journal/bulk-machines.md).
const toleratedPermissionWait = 50 * time.Millisecond

// waitCounters measures the one signal of all pacers: the mean wait of searches, read barriers and small writes.
type waitCounters struct {
	pendingCount, finishedCount, totalDuration atomic.Int64
	// recordedCount is the number of finished waits that were never pending.
	recordedCount atomic.Int64
	// previousPendingCount is pendingCount at the start of the interval.
	previousPendingCount int64
}

// Wait is one small request's wait for the log or the read barrier.
type Wait struct {
	counters  *waitCounters
	start     time.Time
	tolerance time.Duration
}

// StartWait begins a wait, which must not include work that depends on the request. The caller calls End, also after an error.
func (c *Controller) StartWait() Wait {
	c.waits.pendingCount.Add(1)
	return Wait{counters: &c.waits, start: time.Now()}
}

// StartPermissionWait is StartWait with toleratedPermissionWait.
func (c *Controller) StartPermissionWait() Wait {
	wait := c.StartWait()
	wait.tolerance = toleratedPermissionWait
	return wait
}

// End records the wait.
func (w Wait) End() { w.EndExcluding(0) }

// EndExcluding is End for a wait that has included deliberateDelay.
func (w Wait) EndExcluding(deliberateDelay time.Duration) {
	w.counters.pendingCount.Add(-1)
	w.counters.finishedCount.Add(1)
	w.counters.addDuration(time.Since(w.start) - w.tolerance - deliberateDelay)
}

// RecordSearch notes a call of a search that has waited for wait, besides its own work.
func (c *Controller) RecordSearch(wait time.Duration) {
	c.waits.recordedCount.Add(1)
	c.waits.addDuration(wait)
	c.bulk.resumeServing()
}

// addDuration limits duration, so that one request to a partition without a leader does not decide the mean.
func (c *waitCounters) addDuration(duration time.Duration) {
	c.totalDuration.Add(int64(min(max(duration, 0), sampleInterval)))
}

// waitInterval summarizes the waits of one interval.
type waitInterval struct {
	mean                   time.Duration
	waitCount, searchCount int64
}

// endInterval counts sampleInterval for each wait that has outlasted the interval, or a total stall would look like an idle node.
func (c *waitCounters) endInterval() waitInterval {
	finishedCount, searchCount := c.finishedCount.Swap(0), c.recordedCount.Swap(0)
	stalledCount := max(c.previousPendingCount-finishedCount, 0)
	c.previousPendingCount = c.pendingCount.Load()
	waitCount := finishedCount + searchCount + stalledCount
	return waitInterval{time.Duration((c.totalDuration.Swap(0) + stalledCount*int64(sampleInterval)) / max(waitCount, 1)), waitCount, searchCount}
}
