package generation

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// unitsPerCore bounds the units that a node is building, awaiting, copying or syncing, and copiesPerCore those that it is copying.
	// With three replicas, about 4.5 for each core are still being built.
	unitsPerCore  = 10
	copiesPerCore = 3

	// A unit is overdue after overdueDelay plus overdueFactor times what this node's workers would need. That allows for a wait
	// behind one other unit.
	overdueDelay  = 300 * time.Millisecond
	overdueFactor = 2.5
	// Its builder has stalled after stallDelay plus the time that the unit takes at stallBytesPerSecond.
	stallDelay          = 500 * time.Millisecond
	stallBytesPerSecond = 16 << 20
	// Idle priority gets no CPU if no worker has finished a unit for that time plus starvationDelay.
	starvationDelay = 2 * time.Second
	// buildRateDecay is the weight of earlier units in the measured rate.
	buildRateDecay = 0.8
)

// unitCapacity limits the units that the scans of a node have in each stage, and measures how fast the node builds them.
type unitCapacity struct {
	scheduler *scheduler
	// minUnitBytes is a variable for tests.
	minUnitBytes int64
	slots        *semaphore.Weighted
	// buildCount is the number of units that have an idle-priority worker or wait for one.
	buildCount atomic.Int64
	// freeCopyCount is the number of further files that may be on their way from other nodes.
	freeCopyCount atomic.Int64
	// released is signaled when a build or a copy ends.
	released chan struct{}

	mutex                    sync.Mutex
	builtBytes, buildSeconds float64
	lastBuildTime            time.Time
}

func newUnitCapacity(s *scheduler, coreCount int) *unitCapacity {
	c := &unitCapacity{
		scheduler: s, minUnitBytes: defaultMinUnitBytes,
		slots: semaphore.NewWeighted(int64(unitsPerCore * (coreCount + 1))), released: make(chan struct{}, 1),
	}
	c.freeCopyCount.Store(int64(copiesPerCore * (coreCount + 1)))
	return c
}

// reserveBuild reports whether a worker will soon need another unit. If so, the caller must call endBuild.
func (c *unitCapacity) reserveBuild() bool {
	workerCount := c.scheduler.getLimit(unitClass)
	for count := c.buildCount.Load(); count < int64(workerCount+getClaimLimit(workerCount)); count = c.buildCount.Load() {
		if c.buildCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (c *unitCapacity) hasFreeWorker() bool {
	return c.buildCount.Load() < int64(c.scheduler.getLimit(unitClass))
}

func (c *unitCapacity) endBuild() {
	c.buildCount.Add(-1)
	c.signalRelease()
}

func (c *unitCapacity) endCopy() {
	c.freeCopyCount.Add(1)
	c.signalRelease()
}

func (c *unitCapacity) signalRelease() {
	select {
	case c.released <- struct{}{}:
	default:
	}
}

// waitForCapacity returns when a build or a copy has ended, or after claimPollInterval.
func (c *unitCapacity) waitForCapacity() {
	select {
	case <-c.released:
	case <-time.After(claimPollInterval):
	}
}

// recordBuild notes that an idle-priority worker has needed duration for a unit.
func (c *unitCapacity) recordBuild(unitBytes int64, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.builtBytes, c.buildSeconds = buildRateDecay*c.builtBytes+float64(unitBytes), buildRateDecay*c.buildSeconds+duration.Seconds()
	c.lastBuildTime = time.Now()
}

func (c *unitCapacity) getTimeSinceLastBuild() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastBuildTime)
}

func (c *unitCapacity) getOverdueDuration(unitBytes int64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.builtBytes == 0 {
		return getStallDuration(unitBytes)
	}
	seconds := overdueFactor * c.buildSeconds * float64(unitBytes) / c.builtBytes
	return min(overdueDelay+time.Duration(seconds*float64(time.Second)), getStallDuration(unitBytes))
}

func getStallDuration(unitBytes int64) time.Duration {
	return stallDelay + time.Duration(unitBytes)*time.Second/stallBytesPerSecond
}
