// Package pressure is a node's load controller. It samples what serving waits for, and decides how much of the disk, the
// network, the memory and the cores all other work may use. It has no settings. journal/load-controller.md has the measurements.
package pressure

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/load/diskspace"
)

const sampleInterval = 100 * time.Millisecond

// Class is a kind of background work. A lower value has priority. The log, and so every request, has priority over all.
type Class int

const (
	// Store writes the texts and registers of acknowledged writes.
	Store Class = iota
	// Merge writes and merges the segments of generations that serve.
	Merge
	// Build builds and deletes generations, and moves replicas.
	Build
	classCount
)

func (c Class) String() string { return [classCount]string{"store", "merge", "build"}[c] }

// State is what a Controller has measured and decided.
type State struct {
	// SyncDelay is the longest sync of the log in the last interval, finished or not.
	SyncDelay time.Duration
	// DiskBytesPerSecond is the budget of background work.
	DiskBytesPerSecond float64
	// ExpectedDiskBytesPerSecond is that budget, or the recently measured throughput if that is higher, as after a stall.
	ExpectedDiskBytesPerSecond float64
	// SpentBytes is each class's total.
	SpentBytes [classCount]int64
	// NetworkBytesPerSecond is the budget of the copies that a build sends.
	NetworkBytesPerSecond float64
	// BulkBytesPerSecond is the budget of bulk records and of copies for new replicas. It is infinite on a node without searches.
	BulkBytesPerSecond float64
	// HasSearches means that the node itself gets enough to pace bulk work. AreSearchesDelayed means that those of the
	// last interval have waited clearly longer than usual.
	HasSearches, AreSearchesDelayed bool
	// MeanWait is that of the searches and small writes of the last interval.
	MeanWait time.Duration
	// WindowBytes bounds the cost of the large records in flight.
	WindowBytes float64
	// WorkerLimit is the number of single-threaded worker processes that may run.
	WorkerLimit int
	// FreeCoreCount is the recent mean of the cores that work at normal priority has left.
	FreeCoreCount float64
	// IsPaging means that searches have recently read their indexes from the disk.
	IsPaging bool
	Memory   MemoryState
	// Space is zero on a filesystem that does not report it.
	Space diskspace.Usage
}

// Controller is safe for concurrent use.
type Controller struct {
	filesystem vfs.FS
	directory  string
	coreCount  int
	// These functions are variables for tests.
	findMemoryDomains func() []memoryDomain
	readSystem        func() systemCounters

	disk   diskBudget
	reads  readTracker
	copies *copyBudget
	window *windowBudget
	bulk   *bulkBudget
	waits  waitCounters
	state  atomic.Pointer[State]

	// backgroundSlots holds a value for each running task of RunInBackground.
	backgroundSlots chan struct{}

	// The goroutine of Run owns the remaining fields.
	system      systemCounters
	workerLimit float64
	pagingUntil time.Time

	indexCache        IndexCache
	memoryDomains     []memoryDomain
	domainRefreshTime time.Time
}

// GetCoreCount returns GOMAXPROCS as it was at the first call.
var GetCoreCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// New returns the controller of the node whose data is in directory. Its state is constant until Run is called.
func New(filesystem vfs.FS, directory string) *Controller {
	return newController(filesystem, directory, GetBudgetCoreCount(), newSystemReader())
}

func newController(filesystem vfs.FS, directory string, coreCount int, readSystem func() systemCounters) *Controller {
	c := &Controller{
		filesystem: filesystem, directory: directory, coreCount: coreCount, readSystem: readSystem,
		findMemoryDomains: func() []memoryDomain { return findMemoryDomains("/") },
		system:            readSystem(), workerLimit: float64(coreCount), bulk: newBulkBudget(coreCount),
		disk:   diskBudget{bytesPerSecond: initialBytesPerSecond, syncs: map[*runningSync]struct{}{}},
		copies: newCopyBudget(), window: newWindowBudget(coreCount),
	}
	c.backgroundSlots = make(chan struct{}, (coreCount+3)/4)
	c.state.Store(&State{FreeCoreCount: float64(coreCount)})
	c.updateState()
	return c
}

// Run updates the state and passes it to onUpdate, until stop is closed. Background work is not limited after that.
func (c *Controller) Run(stop <-chan struct{}, onUpdate func(State)) {
	defer c.disk.removeLimit()
	// Intervals start at multiples of sampleInterval on the wall clock. None is shorter than half of it.
	getTickDelay := func() time.Duration {
		now := time.Now()
		return now.Round(sampleInterval).Add(sampleInterval).Sub(now)
	}
	ticker := time.NewTimer(getTickDelay())
	defer ticker.Stop()
	probe := time.NewTimer(probeInterval)
	defer probe.Stop()
	for onUpdate(c.GetState()); ; {
		select {
		case <-stop:
			return
		case <-probe.C:
		case <-ticker.C:
			ticker.Reset(getTickDelay())
			c.updateState()
			onUpdate(c.GetState())
		}
		if c.disk.probeSyncs(); c.disk.isBusy() {
			probe.Reset(probeInterval)
		}
	}
}

func (c *Controller) updateState() {
	previous, system := c.GetState(), c.readSystem()
	next := State{Memory: c.adjustMemory()}
	next.IsPaging = c.detectPaging(next.Memory.CacheMissCount - previous.Memory.CacheMissCount)
	areReadsLate := next.Memory.missDuration-previous.Memory.missDuration > time.Duration(c.coreCount)*maxMissDurationPerCore
	isLogStalled := c.disk.adjustRate(&next, areReadsLate)
	waits := c.waits.endInterval()
	c.bulk.adjustRate(waits, &next)
	next.MeanWait, next.WindowBytes = waits.mean, c.window.adjustWindow(waits, isLogStalled)
	next.NetworkBytesPerSecond = c.copies.adjustRate(waits, time.Now())
	next.WorkerLimit = c.adjustWorkerLimit(system.throttleCount > c.system.throttleCount)
	next.WorkerLimit = min(next.WorkerLimit, next.Memory.workerLimit)
	next.FreeCoreCount = c.averageFreeCores(previous.FreeCoreCount, system)
	next.Space, _ = diskspace.Measure(c.filesystem, c.directory)
	c.system = system
	c.state.Store(&next)
}

// GetState returns the state of the last interval.
func (c *Controller) GetState() State { return *c.state.Load() }

// GetWorkerLimit returns State.WorkerLimit.
func (c *Controller) GetWorkerLimit() int { return c.state.Load().WorkerLimit }

// IsPaging returns State.IsPaging.
func (c *Controller) IsPaging() bool { return c.state.Load().IsPaging }

// HasSpace reports whether class may start a file. Only builds stop early: merges and the store's collection free space.
func (c *Controller) HasSpace(class Class) bool {
	space := c.state.Load().Space
	return class != Build || space.TotalBytes == 0 || space.GetBuildBytes() > 0
}
