package generation

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

const (
	// An unused builder or worker keeps its analysis cache and buffers for these times.
	builderIdleTimeout = 20 * time.Second
	workerIdleTimeout  = 5 * time.Second
	// A worker keeps the buffers of its largest input, so one far above its budget is stopped. Edits may keep a worker in use without
	// end, so above idle priority it is also stopped beyond maxReusedWorkerBytes. The largest units of a build need more than that.
	maxReusedWorkerBytes = 384 << 20
	// The idle builders of this process take at most 1/builderMemoryDivisor of the memory limit. A builder that keeps more than
	// its core's share of that is discarded.
	builderMemoryDivisor = 16
	// A task in this process leaves its remaining texts to a worker once its builder has grown by maxInlineTaskMemoryBytes.
	maxInlineTaskMemoryBytes = 24 << 20
	// buildersPerCore bounds the running builders, since each query may run one.
	buildersPerCore = 2
)

var errNoWorker = errors.New("no build worker is available")

// idleCache shares builders or workers, by scheme, among all partitions of a node. The most recently
// used one goes out first, because its cache is the warmest; a sync.Pool would drop them at each
// garbage collection. Beyond maxBytes it keeps only the newest item.
type idleCache[Item any] struct {
	maxBytes int64

	mutex sync.Mutex
	// items is in order of releasedAt.
	items []idleItem[Item]
}

type idleItem[Item any] struct {
	item       Item
	scheme     string
	byteCount  int64
	releasedAt time.Time
}

func (c *idleCache[Item]) takeItem(scheme string) (item Item, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, idle := range slices.Backward(c.items) {
		if idle.scheme == scheme {
			c.items = slices.Delete(c.items, i, i+1)
			return idle.item, true
		}
	}
	return item, false
}

// putItem returns the oldest items, which it has removed to stay within maxBytes.
func (c *idleCache[Item]) putItem(scheme string, item Item, byteCount int64) (evicted []Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(c.items, idleItem[Item]{item, scheme, byteCount, time.Now()})
	first := len(c.items) - 1
	for ; first > 0 && byteCount+c.items[first-1].byteCount <= c.maxBytes; first-- {
		byteCount += c.items[first-1].byteCount
	}
	for _, idle := range c.items[:first] {
		evicted = append(evicted, idle.item)
	}
	c.items = slices.Delete(c.items, 0, first)
	return evicted
}

// takeIdleItems removes the items that have not been used for timeout.
func (c *idleCache[Item]) takeIdleItems(timeout time.Duration) (taken []Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(taken) < len(c.items) && time.Since(c.items[len(taken)].releasedAt) >= timeout {
		taken = append(taken, c.items[len(taken)].item)
	}
	c.items = slices.Delete(c.items, 0, len(taken))
	return taken
}

// runWorker calls use with a worker process, which is kept for later if use succeeds.
func (ix *Index) runWorker(priority builder.Priority, use func(*builder.Worker) error) error {
	return ix.indexer.runWorker(priority, ix.schemeKey, use)
}

func (x *Indexer) runWorker(priority builder.Priority, schemeKey string, use func(*builder.Worker) error) (err error) {
	key := string(priority) + schemeKey
	worker, found := x.workers.takeItem(key)
	if !found {
		if priority == builder.IdlePriority && x.isScanning() {
			x.cache.Reserve.Release(pressure.GetWorkerBytes() / workerReserveDivisor)
		}
		if worker, err = builder.StartWorker(priority); err != nil {
			return errors.Join(errNoWorker, err)
		}
	}
	err = use(worker)
	residentBytes := int64(worker.GetResidentBytes())
	if err != nil || residentBytes > pressure.GetWorkerBytes()*3/2 || priority != builder.IdlePriority && residentBytes > maxReusedWorkerBytes {
		worker.Stop()
		return err
	}
	for _, evicted := range x.workers.putItem(key, worker, residentBytes) {
		evicted.Stop()
	}
	return nil
}

// runBuilder calls use with a builder of this process, which is kept for later if use succeeds.
func (ix *Index) runBuilder(use func(*builder.Builder) error) error {
	x := ix.indexer
	x.builderSlots <- struct{}{}
	defer func() { <-x.builderSlots }()
	b, found := x.builders.takeItem(ix.schemeKey)
	if !found {
		b = builder.New(ix.Scheme)
	}
	err := use(b)
	if byteCount := b.EstimateMemory(); err == nil && byteCount <= x.builders.maxBytes/int64(cap(x.builderSlots)/buildersPerCore) {
		x.builders.putItem(ix.schemeKey, b, byteCount)
	}
	return err
}
