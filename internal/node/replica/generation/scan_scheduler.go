package generation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// workerIdleTimeout is how long a worker process outlives its last unit.
const workerIdleTimeout = 2 * time.Second

// scanScheduler hands the units of all bulk scans of a node to its worker slots.
type scanScheduler struct {
	indexer *Indexer
	// copySlots bounds the copies in flight. A node that cannot keep up with them claims no more units.
	copySlots chan struct{}
	// floorSlot is held by the one unit that runs at normal priority because it was starved.
	floorSlot chan struct{}
	// finishedCount counts the units that idle-priority workers have finished.
	finishedCount atomic.Uint64

	mutex  sync.Mutex
	queues map[*bulkScan]*unitQueue
	// changed is closed and replaced when units may have become runnable.
	changed chan struct{}
}

type unitQueue struct {
	units []*unit
	bytes int64
}

func newScanScheduler(x *Indexer, slotCount int) *scanScheduler {
	return &scanScheduler{
		indexer: x, copySlots: make(chan struct{}, 4*slotCount+8), floorSlot: make(chan struct{}, 1),
		queues: map[*bulkScan]*unitQueue{}, changed: make(chan struct{}),
	}
}

// addUnits queues units ahead of the scan's others.
func (c *scanScheduler) addUnits(scan *bulkScan, units ...*unit) {
	c.mutex.Lock()
	queue := c.queues[scan]
	if queue == nil {
		queue = &unitQueue{}
		c.queues[scan] = queue
	}
	queue.units, queue.bytes = append(units[:len(units):len(units)], queue.units...), queue.bytes+sumBytes(units)
	c.mutex.Unlock()
	if scan.generation.context.Err() != nil {
		c.cancelUnits(scan)
	}
	c.wakeSlots()
}

func (c *scanScheduler) cancelUnits(scan *bulkScan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if queue := c.queues[scan]; queue != nil {
		delete(c.queues, scan)
		for _, canceled := range queue.units {
			scan.finishUnit(canceled, nil)
		}
	}
}

func (c *scanScheduler) wakeSlots() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queues) > 0 {
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// takeUnit prefers the scan with the most work left, so that all partitions finish together and
// each of them keeps all its replicas busy until the end. Without a unit, it returns a channel to wait on.
func (c *scanScheduler) takeUnit(slotIndex int) (scan *bulkScan, taken *unit, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queues) == 0 || slotIndex >= c.indexer.Pacer.GetWorkerLimit() {
		return nil, nil, c.changed
	}
	for candidate, queue := range c.queues {
		if (scan == nil || queue.bytes > c.queues[scan].bytes) && !candidate.generation.isBlocked(scanJob) {
			scan = candidate
		}
	}
	if scan == nil {
		return nil, nil, c.changed
	}
	queue := c.queues[scan]
	taken, queue.units = queue.units[0], queue.units[1:]
	if queue.bytes -= taken.bytes; len(queue.units) == 0 {
		delete(c.queues, scan)
	}
	return scan, taken, nil
}

// runSlot builds one unit at a time until ctx ends.
func (c *scanScheduler) runSlot(ctx context.Context, slotIndex int) {
	slot := &workerSlot{scheduler: c}
	defer slot.stopWorker()
	for ctx.Err() == nil {
		scan, taken, changed := c.takeUnit(slotIndex)
		if taken != nil {
			slot.runUnit(scan, taken)
			continue
		}
		var idleTimeout <-chan time.Time
		if slot.worker != nil {
			idleTimeout = time.After(workerIdleTimeout)
		}
		select {
		case <-changed:
		case <-idleTimeout:
			slot.stopWorker()
		case <-ctx.Done():
		}
	}
}
