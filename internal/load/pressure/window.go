package pressure

import (
	"sync/atomic"
	"time"
)

const (
	// Small requests count as delayed when one wait in slowShareDivisor of an interval exceeds slowWait.
	slowWait         = 30 * time.Millisecond
	slowShareDivisor = 20

	windowDecreaseFactor = 0.5
	windowGrowthFactor   = 1.1

	// MinWindowBytes admits one large record at a time. A smaller window means a pause after each.
	MinWindowBytes            = 1 << 20
	initialWindowBytesPerCore = 2 << 20
	maxWindowBytesPerCore     = 16 << 20
	// maxPauseFactor and maxPause bound that pause, relative to the record's duration and absolutely.
	maxPauseFactor = 2
	maxPause       = 300 * time.Millisecond
)

type waitCounters struct {
	pendingCount, finishedCount, slowCount atomic.Int64
	isWindowFull                           atomic.Bool
	// previousPendingCount is pendingCount at the start of the interval.
	previousPendingCount int64
}

// Wait is one small request's wait for the log or the read barrier.
type Wait struct {
	counters *waitCounters
	start    time.Time
}

// StartWait begins a wait, which must not include work that depends on the request. The caller calls End, also after an error.
func (c *Controller) StartWait() Wait {
	c.waits.pendingCount.Add(1)
	return Wait{&c.waits, time.Now()}
}

// End records the wait.
func (w Wait) End() {
	w.counters.pendingCount.Add(-1)
	w.counters.finishedCount.Add(1)
	if time.Since(w.start) > slowWait {
		w.counters.slowCount.Add(1)
	}
}

// ReportFullWindow notes that a record is waiting for the window, which may then grow.
func (c *Controller) ReportFullWindow() { c.waits.isWindowFull.Store(true) }

func (c *Controller) getInitialWindow() float64 {
	return initialWindowBytesPerCore * float64(max(c.coreCount, 2))
}

// adjustWindow shrinks the window while small requests are delayed or nothing completes, grows it while it holds a record
// back, and otherwise returns it to its initial size.
func (c *Controller) adjustWindow(window float64, isLogStalled bool) float64 {
	finishedCount, slowCount, isFull := c.waits.finishedCount.Swap(0), c.waits.slowCount.Swap(0), c.waits.isWindowFull.Swap(false)
	isStalled := isLogStalled || c.waits.previousPendingCount > finishedCount
	c.waits.previousPendingCount = c.waits.pendingCount.Load()
	switch {
	case isStalled || slowCount > 0 && slowCount*slowShareDivisor >= finishedCount:
		window *= windowDecreaseFactor
	case isFull && finishedCount == 0:
		window *= maxGrowthFactor
	case isFull || window < c.getInitialWindow():
		window *= windowGrowthFactor
	default:
		window = max(window/windowGrowthFactor, c.getInitialWindow())
	}
	return min(max(window, MinWindowBytes/(1+maxPauseFactor)), maxWindowBytesPerCore*float64(max(c.coreCount, 2)))
}

// GetPause returns how long a large record that took duration keeps its part of the window. Even one at a time can keep
// the cores busy.
func (c *Controller) GetPause(duration time.Duration) time.Duration {
	pauseFactor := max(MinWindowBytes/c.state.Load().WindowBytes-1, 0)
	return min(time.Duration(pauseFactor*float64(duration)), maxPause)
}
