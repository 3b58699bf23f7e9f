package pressure

import (
	"math"
	"time"
)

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
	// As the free share of the cores rises from reservedFreeShare to ampleFreeShare, idle-priority workers go from none to one on each core.
	reservedFreeShare, ampleFreeShare = 0.1, 0.45
	// The times of the cores take 0.2 ms to read, so they are sampled in one of coreSamplePeriod intervals, with the weight freeCoreGain.
	coreSamplePeriod, freeCoreGain = 5, 0.25
)

// systemCounters are totals since the start of the process's cgroups, or of the machine.
type systemCounters struct {
	throttleCount int64
	// freeSeconds is the part of coreSeconds in which the process's cores were idle or ran at a low priority.
	freeSeconds, coreSeconds float64
}

func newSystemReader() func() systemCounters {
	paths := findCgroupFiles("/", "cpu", "cpu.stat")
	var counters systemCounters
	readCount := 0
	return func() systemCounters {
		counters.throttleCount = 0
		for _, path := range paths {
			counters.throttleCount += readCounters(path, "nr_throttled ")
		}
		if readCount++; readCount%coreSamplePeriod == 1 {
			counters.freeSeconds, counters.coreSeconds = readCoreSeconds()
		}
		return counters
	}
}

// averageFreeCores returns previous if system has no new sample.
func (c *Controller) averageFreeCores(previous float64, system systemCounters) float64 {
	if seconds := system.coreSeconds - c.system.coreSeconds; seconds > 0 {
		return previous + freeCoreGain*(float64(c.coreCount)*(system.freeSeconds-c.system.freeSeconds)/seconds-previous)
	}
	return previous
}

// GetIdleWorkerLimit returns the number of idle-priority workers for the free cores. A node with little to spare leaves most of that
// idle, because workers on every core slow searches down, and its units can be built elsewhere (journal/worker-yield.md).
func (c *Controller) GetIdleWorkerLimit() int {
	state, coreCount := c.state.Load(), float64(c.coreCount)
	share := (state.FreeCoreCount/coreCount - reservedFreeShare) / (ampleFreeShare - reservedFreeShare)
	return min(state.WorkerLimit, max(int(math.Round(share*coreCount)), c.coreCount/4, 1))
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
