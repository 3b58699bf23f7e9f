package replica

import (
	"sync"
	"time"
)

const (
	// An interval of the load controller with minDelayedSearchCount delayed searches doubles the spacing, and any other multiplies it by spacingDecay.
	minDelayedSearchCount = 3
	spacingDecay          = 0.97
	// The spacing is 0, or between these.
	minSpacing = 100 * time.Millisecond
	maxSpacing = 3 * time.Second

	maxTextPacingDelay       = time.Second
	maxPermissionPacingDelay = 200 * time.Millisecond
)

// bulkPacer spaces the records of bulk requests while searches are delayed. The write window cannot do that: it counts a record only
// until the leader has applied it, and followers, indexing and compaction do most of the work later (journal/overload-goodput.md).
type bulkPacer struct {
	coreCount int64

	mutex sync.Mutex
	// spacing, divided by coreCount, is the time from a record with a cost of 1 MiB to the next record.
	spacing  time.Duration
	nextTime time.Time
}

func (p *bulkPacer) endInterval(delayedSearchCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delayedSearchCount >= minDelayedSearchCount {
		p.spacing = min(2*max(p.spacing, minSpacing), maxSpacing)
	} else if p.spacing = time.Duration(spacingDecay * float64(p.spacing)); p.spacing < minSpacing {
		p.spacing = 0
	}
}

// reserveDelay returns how long a record waits before it is proposed.
func (p *bulkPacer) reserveDelay(cost int64, maxDelay time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.spacing == 0 {
		return 0
	}
	now := time.Now()
	delay := min(max(0, p.nextTime.Sub(now)), maxTextPacingDelay)
	p.nextTime = now.Add(delay + p.spacing*time.Duration(cost/p.coreCount)>>20)
	return min(delay, maxDelay)
}
