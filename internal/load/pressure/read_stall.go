package pressure

import (
	"sync/atomic"
	"time"
)

// readTracker finds a read that does not return, without reading a clock for each one. It counts the running reads of the
// present epoch and of the previous one, and starts the next only once those of the previous one have returned.
type readTracker struct {
	epoch         atomic.Uint64
	runningCounts [2]atomic.Int64
	// epochStartTime belongs to MeasureReadStall.
	epochStartTime time.Time
}

func (f *backgroundFile) ReadAt(data []byte, offset int64) (int, error) {
	runningCount := &f.reads.runningCounts[f.reads.epoch.Load()%2]
	runningCount.Add(1)
	defer runningCount.Add(-1)
	return f.File.ReadAt(data, offset)
}

// MeasureReadStall returns a lower bound of the age of the oldest running read in a filesystem from WrapBackground. One goroutine
// must call it at regular intervals, and the bound is off by at most one of them.
func (c *Controller) MeasureReadStall(now time.Time) time.Duration {
	if c.reads.runningCounts[(c.reads.epoch.Load()+1)%2].Load() > 0 {
		return now.Sub(c.reads.epochStartTime)
	}
	c.reads.epochStartTime = now
	c.reads.epoch.Add(1)
	return 0
}
