package pressure

import (
	"sync/atomic"
	"time"
)

const (
	// MinWindowBytes admits one large record at a time. A smaller window means a pause after each.
	MinWindowBytes            = 1 << 20
	initialWindowBytesPerCore = 2 << 20
	maxWindowBytesPerCore     = 16 << 20
	// maxPauseFactor and maxPause bound that pause, relative to the record's duration and absolutely.
	maxPauseFactor = 2
	maxPause       = 300 * time.Millisecond
)

// windowBudget bounds the cost of the large records in flight.
type windowBudget struct {
	isFull, hasWaitingEdits atomic.Bool
	// Only adjustWindow uses pacer.
	pacer pacer
}

func newWindowBudget(coreCount int) *windowBudget {
	scale := float64(max(coreCount, 2))
	return &windowBudget{pacer: newPacer(pacerConfig{
		initialLimit: initialWindowBytesPerCore * scale, minLimit: MinWindowBytes / (1 + maxPauseFactor), maxLimit: maxWindowBytesPerCore * scale,
		tolerance: 20 * time.Millisecond, maxBaseline: sampleInterval / 3,
	})}
}

// ReportFullWindow notes that a record is waiting for the window, which may then grow.
func (c *Controller) ReportFullWindow() { c.window.isFull.Store(true) }

// ReportWaitingEdits notes that small edits exceed their share. They can cause delays at any window, so the baseline is void.
func (c *Controller) ReportWaitingEdits() { c.window.hasWaitingEdits.Store(true) }

// adjustWindow ends an interval, and returns the new window.
func (b *windowBudget) adjustWindow(waits waitInterval, isLogStalled bool) float64 {
	interval := pacerInterval{isLimited: b.isFull.Swap(false)}
	if isLogStalled {
		waits = waitInterval{mean: sampleInterval, waitCount: 1}
	}
	if interval.isLimited {
		interval.usage = b.pacer.limit
	}
	if b.hasWaitingEdits.Swap(false) {
		b.pacer.baseline, b.pacer.noise, b.pacer.lowCount = 0, 0, 0
	}
	b.pacer.adjustLimit(waits, interval)
	return b.pacer.limit
}

// GetPause returns how long a large record that took duration keeps its part of the window. Even one at a time can keep
// the cores busy.
func (c *Controller) GetPause(duration time.Duration) time.Duration {
	pauseFactor := max(MinWindowBytes/c.state.Load().WindowBytes-1, 0)
	return min(time.Duration(pauseFactor*float64(duration)), maxPause)
}
