package generation

import (
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/analysis"
	"github.com/genswitch/genswitch/internal/builder"
)

// builderIdleTimeout is how long an unused builder keeps its analysis cache and buffers.
const builderIdleTimeout = 20 * time.Second

// builderKey separates the builders of small batches, whose buffers stay small, from the others.
type builderKey struct {
	scheme  string
	isLarge bool
}

type cachedBuilder struct {
	*builder.Builder
	key        builderKey
	releasedAt time.Time
}

// builderCache shares builders among all partitions of a node. The most recently used one goes out
// first, because its cache is the warmest; a sync.Pool would drop them at each garbage collection.
type builderCache struct {
	mutex sync.Mutex
	idle  map[builderKey][]*cachedBuilder
}

func (c *builderCache) acquireBuilder(key builderKey, scheme *analysis.Scheme) *cachedBuilder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	idle := c.idle[key]
	if len(idle) == 0 {
		return &cachedBuilder{Builder: builder.New(scheme), key: key}
	}
	acquired := idle[len(idle)-1]
	c.idle[key] = slices.Delete(idle, len(idle)-1, len(idle))
	return acquired
}

func (c *builderCache) releaseBuilder(released *cachedBuilder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released.releasedAt = time.Now()
	c.idle[released.key] = append(c.idle[released.key], released)
}

func (c *builderCache) dropIdleBuilders() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, idle := range c.idle {
		c.idle[key] = slices.DeleteFunc(idle, func(b *cachedBuilder) bool { return time.Since(b.releasedAt) > builderIdleTimeout })
		if len(c.idle[key]) == 0 {
			delete(c.idle, key)
		}
	}
}
