package build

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

// Capacity limits the units that the scans of a node have in each stage, and measures how fast the node builds them.
type Capacity struct {
	getWorkerCount func() int
	// MinUnitBytes is a variable for tests.
	MinUnitBytes int64
	slots        *semaphore.Weighted
	// ActiveUnitCount is the number of slots in use.
	ActiveUnitCount atomic.Int64
	// BuildCount is the number of units that have an idle-priority worker or wait for one.
	BuildCount atomic.Int64
	// FreeCopyCount is the number of further files that may be on their way from other nodes.
	FreeCopyCount atomic.Int64
	// released is signaled when a build or a copy ends.
	released chan struct{}
	progress progress
	// delegations bounds the units that other nodes are building for this one.
	delegations *semaphore.Weighted
	candidates  candidateCursor

	mutex                    sync.Mutex
	builtBytes, buildSeconds float64
	lastBuildTime            time.Time
	sendSlots                map[NodeID]*semaphore.Weighted
	copyQueues               map[NodeID]*copyQueue
	// sends holds the files that wait for their turn or are on their way.
	sends map[*queuedSend]struct{}
	// maxUnsentCount is half of what a receiver requests at once. So the receivers still reach the unclaimed units.
	maxUnsentCount int
}

// NewCapacity returns the capacity of a node whose scans may run getWorkerCount idle-priority workers.
func NewCapacity(getWorkerCount func() int, coreCount int) *Capacity {
	c := &Capacity{
		getWorkerCount: getWorkerCount, sendSlots: map[NodeID]*semaphore.Weighted{}, copyQueues: map[NodeID]*copyQueue{}, MinUnitBytes: defaultMinUnitBytes,
		slots: semaphore.NewWeighted(int64(unitsPerCore * (coreCount + 1))), released: make(chan struct{}, 1),
		delegations: semaphore.NewWeighted(int64(coreCount)), sends: map[*queuedSend]struct{}{}, maxUnsentCount: copiesPerCore * (coreCount + 1) / 2,
	}
	c.FreeCopyCount.Store(int64(copiesPerCore * (coreCount + 1)))
	return c
}

// GetClaimLimit returns how many units are claimed ahead of workerCount busy workers.
func GetClaimLimit(workerCount int) int { return workerCount/4 + 1 }

// reserveBuild reports whether a worker will soon need another unit. If so, the caller must call endBuild.
func (c *Capacity) reserveBuild() bool {
	workerCount := c.getWorkerCount()
	for count := c.BuildCount.Load(); count < int64(workerCount+GetClaimLimit(workerCount)); count = c.BuildCount.Load() {
		if c.BuildCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// hasFreeWorker reports whether a unit may be indexed a second time. A node has a worker for each core, but serving takes most
// of the cores, so a further worker slows the others down unless half of them are idle.
func (c *Capacity) hasFreeWorker() bool { return 2*c.BuildCount.Load() < int64(c.getWorkerCount()) }

func (c *Capacity) endBuild() {
	c.BuildCount.Add(-1)
	c.signalRelease()
}

func (c *Capacity) signalRelease() {
	select {
	case c.released <- struct{}{}:
	default:
	}
}

// waitForCapacity returns when a build or a copy has ended, or after claimPollInterval.
func (c *Capacity) waitForCapacity() {
	select {
	case <-c.released:
	case <-time.After(claimPollInterval):
	}
}

// recordBuild notes that an idle-priority worker has needed duration for a unit.
func (c *Capacity) recordBuild(unitBytes int64, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.builtBytes, c.buildSeconds = buildRateDecay*c.builtBytes+float64(unitBytes), buildRateDecay*c.buildSeconds+duration.Seconds()
	c.lastBuildTime = time.Now()
}

func (c *Capacity) getTimeSinceLastBuild() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastBuildTime)
}

func (c *Capacity) getOverdueDuration(unitBytes int64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.builtBytes == 0 {
		return getStallDuration(unitBytes)
	}
	seconds := overdueFactor * c.buildSeconds * float64(unitBytes) / c.builtBytes
	duration := overdueDelay + time.Duration(seconds*float64(time.Second))
	if c.BuildCount.Load() > 0 {
		// On saturated nodes every unit exceeds the stall duration.
		return duration
	}
	return min(duration, getStallDuration(unitBytes))
}

func getStallDuration(unitBytes int64) time.Duration {
	return stallDelay + time.Duration(unitBytes)*time.Second/stallBytesPerSecond
}
