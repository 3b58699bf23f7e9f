package pressure

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Small requests count as delayed when one wait in slowShareDivisor of an interval exceeds slowWait plus the tolerance.
	slowWait         = 30 * time.Millisecond
	slowShareDivisor = 20
	sampledWaitCount = 256

	// Waits that are slow even below MinWindowBytes have another cause, such as a long round trip. Each such interval adds
	// toleranceStep, and every other one multiplies the tolerance by toleranceDecay, which halves it in 23 s.
	toleranceStep  = 5 * time.Millisecond
	maxTolerance   = 50 * time.Millisecond
	toleranceDecay = 0.997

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
	pendingCount, finishedCount, slowCount, totalDuration atomic.Int64
	isWindowFull, hasWaitingEdits                         atomic.Bool
	tolerance                                             atomic.Int64
	// durations holds the last waits of the interval.
	durations [sampledWaitCount]atomic.Int64
	// previousPendingCount is pendingCount at the start of the interval.
	previousPendingCount int64
}

// Wait is one small request's wait for the log or the read barrier.
type Wait struct {
	counters *waitCounters
	start    time.Time
	// minTolerance applies if that of counters is lower.
	minTolerance time.Duration
}

// StartWait begins a wait, which must not include work that depends on the request. The caller calls End, also after an error.
func (c *Controller) StartWait() Wait {
	c.waits.pendingCount.Add(1)
	return Wait{counters: &c.waits, start: time.Now()}
}

// StartPermissionWait is StartWait with maxTolerance. A node has about three permission changes in an interval, so without
// other traffic each that met a bulk record would halve the window (journal/bulk-machines.md).
func (c *Controller) StartPermissionWait() Wait {
	wait := c.StartWait()
	wait.minTolerance = maxTolerance
	return wait
}

// End records the wait.
func (w Wait) End() {
	w.counters.pendingCount.Add(-1)
	duration := time.Since(w.start)
	w.counters.durations[(w.counters.finishedCount.Add(1)-1)%sampledWaitCount].Store(int64(duration))
	// One request to a partition without a leader must not decide the mean.
	w.counters.totalDuration.Add(int64(min(duration, sampleInterval)))
	if duration > slowWait+max(time.Duration(w.counters.tolerance.Load()), w.minTolerance) {
		w.counters.slowCount.Add(1)
	}
}

// waitInterval summarizes the waits of one interval. mean and median are 0 if there was none.
type waitInterval struct {
	mean, median time.Duration
	// isDelayed means that many were slow, or that fewer ended than were pending at its start.
	isDelayed, isWindowFull, hasWaitingEdits bool
}

func (c *waitCounters) endInterval() waitInterval {
	finishedCount, slowCount := c.finishedCount.Swap(0), c.slowCount.Swap(0)
	stalledCount := max(c.previousPendingCount-finishedCount, 0)
	c.previousPendingCount = c.pendingCount.Load()
	return waitInterval{
		mean:         time.Duration((c.totalDuration.Swap(0) + stalledCount*int64(sampleInterval)) / max(finishedCount+stalledCount, 1)),
		median:       c.getMedianWait(finishedCount, stalledCount),
		isDelayed:    stalledCount > 0 || slowCount > 0 && slowCount*slowShareDivisor >= finishedCount,
		isWindowFull: c.isWindowFull.Swap(false), hasWaitingEdits: c.hasWaitingEdits.Swap(false),
	}
}

// getMedianWait counts a stalled wait as sampleInterval.
func (c *waitCounters) getMedianWait(finishedCount, stalledCount int64) time.Duration {
	if stalledCount >= finishedCount {
		return time.Duration(min(stalledCount, 1)) * sampleInterval
	}
	durations := make([]time.Duration, min(finishedCount, sampledWaitCount))
	for i := range durations {
		durations[i] = time.Duration(c.durations[i].Load())
	}
	slices.Sort(durations)
	return min(durations[len(durations)/2], sampleInterval)
}

// ReportFullWindow notes that a record is waiting for the window, which may then grow.
func (c *Controller) ReportFullWindow() { c.waits.isWindowFull.Store(true) }

// ReportWaitingEdits notes that small edits exceed their share. They can cause delays at any window, so the tolerance ends.
func (c *Controller) ReportWaitingEdits() { c.waits.hasWaitingEdits.Store(true) }

// adjustTolerance takes the window that was in effect during waits.
func (c *waitCounters) adjustTolerance(window float64, waits waitInterval) {
	switch tolerance := c.tolerance.Load(); {
	case waits.hasWaitingEdits:
		c.tolerance.Store(0)
	case waits.isDelayed && waits.isWindowFull && window < MinWindowBytes:
		c.tolerance.Store(min(tolerance+int64(toleranceStep), int64(maxTolerance)))
	default:
		c.tolerance.Store(int64(float64(tolerance) * toleranceDecay))
	}
}

func (c *Controller) getInitialWindow() float64 {
	return initialWindowBytesPerCore * float64(max(c.coreCount, 2))
}

// adjustWindow shrinks the window while small requests are delayed or nothing completes, grows it while it holds a record
// back, and otherwise returns it to its initial size.
func (c *Controller) adjustWindow(window float64, isDelayed bool, waits waitInterval) float64 {
	switch {
	case isDelayed:
		window *= windowDecreaseFactor
	case waits.isWindowFull && waits.mean == 0:
		window *= maxGrowthFactor
	case waits.isWindowFull || window < c.getInitialWindow():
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
