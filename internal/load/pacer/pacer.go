// Package pacer limits background work to the rate at which serving does not suffer.
//
// SCHED_IDLE covers contention for cores. It does not cover a container's CPU quota, the disk or
// the network, so the pacer watches their effects and adjusts a byte rate and a number of
// workers: down when requests wait unusually long or the cgroup is throttled, and up otherwise. It has no settings.
package pacer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	adjustmentInterval = 50 * time.Millisecond
	// After idleInterval without work, the next work starts slowly again.
	idleInterval = 2 * time.Second

	// The floor, about 3% of a core's indexing rate, makes a build end on any node.
	minBytesPerCoreSecond     = 4 << 20
	initialBytesPerCoreSecond = 32 << 20
	decreaseFactor            = 0.75
	increaseFactor            = 1.04
	// startupFactor replaces increaseFactor until the first decrease.
	startupFactor = 1.5
	// The rate stays within headroomFactor of what is used, so that a decrease takes effect at once.
	headroomFactor = 2

	// A wait is slow past minSlowWait, or past slowWaitFactor times the mean wait without background work.
	minSlowWait    = 15 * time.Millisecond
	slowWaitFactor = 4
	// Serving suffers when the slow share of waits exceeds toleratedSlowShare plus idleShareFactor
	// times the share without background work. A verdict needs minWaitCount waits, because one pause
	// delays all requests in flight, and would otherwise decide it.
	toleratedSlowShare = 0.03
	idleShareFactor    = 2
	minWaitCount       = 100
	// The averages without background work cover about this many waits.
	idleAverageCount = 512
	shareScale       = 1 << 30

	// Under a CPU quota, the worker limit falls by one per workerDecreaseInterval while the cgroup is
	// throttled, and rises by one after workerIncreaseInterval without that.
	workerDecreaseInterval = 500 * time.Millisecond
	workerIncreaseInterval = 3 * time.Second

	// Shorter sleeps are carried over.
	minSleep = time.Millisecond
)

// Pacer is safe for concurrent use. It has no goroutine: callers of WaitForBytes adjust the rate.
type Pacer struct {
	coreCount float64
	readQuota func() quotaCounters

	waitCount, slowWaitCount atomic.Int64
	// These are moving averages, in nanoseconds and in units of 1/shareScale. Concurrent updates may
	// lose a sample.
	meanIdleWait, idleSlowShare atomic.Int64
	// adjustedAt is the start of the current interval. It is written under mutex.
	adjustedAt atomic.Pointer[time.Time]

	mutex          sync.Mutex
	bytesPerSecond float64
	hasDecreased   bool
	// After a bad verdict, the rate does not rise until the next verdict or holdUntil.
	holdUntil     time.Time
	intervalBytes int
	quota         quotaCounters
	// workerLimit applies under a CPU quota, and last changed at workerLimitChangedAt.
	workerLimit          int
	workerLimitChangedAt time.Time
	// nextAt is when the bytes granted so far will have been paid for.
	nextAt time.Time
}

// New returns a pacer for this process.
func New() *Pacer {
	p := &Pacer{coreCount: float64(runtime.GOMAXPROCS(0)), readQuota: readQuotaCounters}
	p.adjustedAt.Store(&time.Time{})
	return p
}

// RecordWait reports how long a request waited for the log, the barrier, the indexer or the disk. It must not
// include work that depends on the request, or expensive queries would stop every build.
func (p *Pacer) RecordWait(wait time.Duration) {
	mean := p.meanIdleWait.Load()
	var slowCount int64
	if wait > max(minSlowWait, slowWaitFactor*time.Duration(mean)) {
		slowCount = 1
	}
	if time.Since(*p.adjustedAt.Load()) > idleInterval {
		share := p.idleSlowShare.Load()
		p.meanIdleWait.Store(mean + (int64(wait)-mean)/idleAverageCount)
		p.idleSlowShare.Store(share + (slowCount*shareScale-share)/idleAverageCount)
		return
	}
	p.waitCount.Add(1)
	p.slowWaitCount.Add(slowCount)
}

// WaitForBytes accounts for count bytes of work, sleeps if they are ahead of the rate, and returns for how long.
func (p *Pacer) WaitForBytes(ctx context.Context, count int) time.Duration {
	delay := p.reserveBytes(time.Now(), count)
	if delay < minSleep {
		return 0
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return delay
}

// GetWorkerLimit returns how many single-threaded workers may start work now. A byte rate alone does
// not help under a CPU quota: workers that run at once exhaust a period's quota early in the period,
// and the kernel then stops the requests too.
func (p *Pacer) GetWorkerLimit() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(*p.adjustedAt.Load()) > idleInterval {
		p.quota, p.workerLimit = p.readQuota(), 1
	}
	if p.quota.periodCount == 0 {
		return int(p.coreCount)
	}
	return p.workerLimit
}

func (p *Pacer) adjustWorkerLimit(now time.Time, wasIdle, isThrottled bool) {
	switch age := now.Sub(p.workerLimitChangedAt); {
	case wasIdle:
		p.workerLimit = 1
	case isThrottled && age >= workerDecreaseInterval:
		p.workerLimit = max(p.workerLimit-1, 1)
	case age >= workerIncreaseInterval:
		p.workerLimit = min(p.workerLimit+1, int(p.coreCount))
	default:
		return
	}
	p.workerLimitChangedAt = now
}

func (p *Pacer) reserveBytes(now time.Time, count int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(*p.adjustedAt.Load()); elapsed >= adjustmentInterval {
		p.adjustRate(now, elapsed)
		p.adjustedAt.Store(new(now))
	}
	// Work may use what the last interval left, because it comes in bursts.
	if earliest := now.Add(-adjustmentInterval); p.nextAt.Before(earliest) {
		p.nextAt = earliest
	}
	p.intervalBytes += count
	p.nextAt = p.nextAt.Add(time.Duration(float64(count) / p.bytesPerSecond * float64(time.Second)))
	return p.nextAt.Sub(now)
}

func (p *Pacer) adjustRate(now time.Time, elapsed time.Duration) {
	quota, isSuffering := p.readQuota(), false
	isThrottled := quota.throttleCount > p.quota.throttleCount
	p.adjustWorkerLimit(now, elapsed > idleInterval, isThrottled)
	if p.waitCount.Load() >= minWaitCount {
		slowShare := float64(p.slowWaitCount.Swap(0)) / float64(p.waitCount.Swap(0))
		isSuffering = slowShare > toleratedSlowShare+idleShareFactor*float64(p.idleSlowShare.Load())/shareScale
		p.holdUntil = time.Time{}
		if isSuffering {
			p.holdUntil = now.Add(idleInterval)
		}
	}
	usedRate := float64(p.intervalBytes) / elapsed.Seconds()
	switch {
	case elapsed > idleInterval:
		p.bytesPerSecond, p.hasDecreased = initialBytesPerCoreSecond*p.coreCount, false
	// Under a quota, fewer workers are the first remedy.
	case isThrottled && p.workerLimit == 1 || isSuffering:
		p.bytesPerSecond, p.hasDecreased = decreaseFactor*p.bytesPerSecond, true
	case now.Before(p.holdUntil), p.bytesPerSecond > headroomFactor*usedRate:
	case p.hasDecreased:
		p.bytesPerSecond *= increaseFactor
	default:
		p.bytesPerSecond *= startupFactor
	}
	p.bytesPerSecond = max(p.bytesPerSecond, minBytesPerCoreSecond*p.coreCount)
	p.quota, p.intervalBytes = quota, 0
}
