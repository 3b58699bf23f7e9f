package generation

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

const (
	// An unused builder or worker keeps its analysis cache and buffers for these times.
	builderIdleTimeout = 20 * time.Second
	workerIdleTimeout  = 5 * time.Second
	// A worker keeps the buffers of its largest input, so one above maxReusedWorkerBytes is stopped.
	maxReusedWorkerBytes = 384 << 20
)

var errNoWorker = errors.New("no build worker is available")

// idleCache shares builders or workers, by scheme, among all partitions of a node. The most recently
// used one goes out first, because its cache is the warmest; a sync.Pool would drop them at each
// garbage collection. The zero value is empty.
type idleCache[Item any] struct {
	mutex sync.Mutex
	// items is in order of releasedAt.
	items []idleItem[Item]
}

type idleItem[Item any] struct {
	item       Item
	scheme     string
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

func (c *idleCache[Item]) putItem(scheme string, item Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(c.items, idleItem[Item]{item, scheme, time.Now()})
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
func (ix *Index) runWorker(priority builder.Priority, use func(*builder.Worker) error) (err error) {
	key := string(priority) + ix.schemeKey
	worker, found := ix.indexer.workers.takeItem(key)
	if !found {
		if worker, err = builder.StartWorker(priority); err != nil {
			return errors.Join(errNoWorker, err)
		}
	}
	if err = use(worker); err != nil || worker.GetResidentBytes() > maxReusedWorkerBytes {
		worker.Stop()
		return err
	}
	ix.indexer.workers.putItem(key, worker)
	return nil
}
