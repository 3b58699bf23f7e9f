package replica

import (
	"sync/atomic"
	"time"
)

const (
	// An interval of the load controller with minDelayedSearchCount delayed searches doubles the pause, and any other multiplies it by bulkPauseDecay.
	minDelayedSearchCount = 3
	bulkPauseDecay        = 0.97
	// The pause is between these, divided by the node's cores.
	minBulkPauseCoreTime = 100 * time.Millisecond
	maxBulkPauseCoreTime = 3 * time.Second
)

// bulkPause is how long a finished bulk record keeps its part of the write window while searches are delayed. It does not depend on the
// record's duration, because followers, indexing and compaction do most of the work after that (journal/overload-goodput.md).
type bulkPause struct {
	coreCount int64
	coreTime  atomic.Int64
}

// endInterval must not be called concurrently with itself.
func (p *bulkPause) endInterval(delayedSearchCount int64) {
	coreTime := time.Duration(p.coreTime.Load())
	if delayedSearchCount >= minDelayedSearchCount {
		coreTime = min(2*max(coreTime, minBulkPauseCoreTime), maxBulkPauseCoreTime)
	} else if coreTime = time.Duration(bulkPauseDecay * float64(coreTime)); coreTime < minBulkPauseCoreTime {
		coreTime = 0
	}
	p.coreTime.Store(int64(coreTime))
}

func (p *bulkPause) getDuration() time.Duration {
	return time.Duration(p.coreTime.Load() / p.coreCount)
}
