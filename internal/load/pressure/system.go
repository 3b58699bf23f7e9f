package pressure

import "time"

const (
	// PagingConcurrencyFactor multiplies the number of concurrent searches of a paging node, most of which wait for the disk.
	// See journal/cold-reads.md.
	PagingConcurrencyFactor = 4
	// A node is paging from an interval with startMissCount misses of the index cache, until none has had holdMissCount for
	// pagingHoldDuration. The thresholds differ because the remedies remove many misses.
	startMissCount     = 20
	holdMissCount      = 4
	pagingHoldDuration = 30 * time.Second

	// An interval without throttling raises the worker limit by workerGrowthStep.
	workerGrowthStep = 1.0 / 30
)

// systemCounters are totals since the start of the process's cgroups.
type systemCounters struct{ throttleCount int64 }

func newSystemReader() func() systemCounters {
	paths := findCgroupFiles("/", "cpu", "cpu.stat")
	return func() (counters systemCounters) {
		for _, path := range paths {
			counters.throttleCount += readCounters(path, "nr_throttled ")
		}
		return counters
	}
}

// adjustWorkerLimit matters only under a CPU quota, against which SCHED_IDLE does nothing: workers that run at once
// exhaust a period's quota early, and the kernel then stops the requests too.
func (c *Controller) adjustWorkerLimit(isThrottled bool) int {
	if isThrottled {
		c.workerLimit = max(c.workerLimit*decreaseFactor, 1)
	} else {
		c.workerLimit = min(c.workerLimit+workerGrowthStep, float64(c.coreCount))
	}
	return int(c.workerLimit)
}

func (c *Controller) detectPaging(missCount int64) bool {
	now := time.Now()
	if missCount >= startMissCount || missCount >= holdMissCount && now.Before(c.pagingUntil) {
		c.pagingUntil = now.Add(pagingHoldDuration)
	}
	return now.Before(c.pagingUntil)
}
