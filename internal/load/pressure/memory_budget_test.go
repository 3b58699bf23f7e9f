package pressure

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullCache is the cache of an index that is larger than the memory. It has just evicted a batch.
type fullCache struct {
	residentBytes              int64
	missCount, missesPerSample atomic.Int64
	missDuration               time.Duration
}

func (c *fullCache) GetResidentBytes() int64        { return c.residentBytes }
func (c *fullCache) GetHitCount() int64             { return 0 }
func (c *fullCache) GetMissCount() int64            { return c.missCount.Add(c.missesPerSample.Load()) }
func (c *fullCache) GetMissDuration() time.Duration { return c.missDuration }
func (c *fullCache) SetLimit(limitBytes int64)      { c.residentBytes = limitBytes - 1<<20 }

func newMemoryController(cache IndexCache, domain memoryDomain) *Controller {
	c := newController(vfs.NewMem(), "/", 8, func() systemCounters { return systemCounters{} })
	c.findMemoryDomains = func() []memoryDomain { return []memoryDomain{domain} }
	c.SetIndexCache(cache)
	return c
}

func TestWorkersFitBesideTheCacheAndOtherMemoryShrinksIt(t *testing.T) {
	for limitBytes, expectedWorkerLimit := range map[int64]int{960 << 20: 1, 32 << 30: 8} {
		cache, otherBytes := new(fullCache), int64(400<<20)
		readAvailableBytes := func() int64 { return limitBytes - otherBytes - cache.residentBytes }
		c := newMemoryController(cache, memoryDomain{limitBytes: limitBytes, readAvailableBytes: readAvailableBytes})
		allocateBytes := func(byteCount int64) State {
			otherBytes += byteCount
			for range 100 {
				c.updateState()
			}
			return c.GetState()
		}
		idle := allocateBytes(0)
		require.Greater(t, idle.Memory.CacheBytes, (limitBytes-otherBytes)*2/5)
		require.Equal(t, expectedWorkerLimit, idle.WorkerLimit)

		building := allocateBytes(int64(idle.WorkerLimit) * computeWorkerBytes(limitBytes, c.coreCount))
		require.Equal(t, idle.Memory, building.Memory)

		grown := allocateBytes(100 << 20)
		require.InDelta(t, idle.Memory.CacheBytes-100<<20, grown.Memory.CacheBytes, maxUnusedCacheBytes)
		require.False(t, grown.Memory.IsExhausted)

		exhausted := allocateBytes(limitBytes - limitBytes/minCacheDivisor - otherBytes)
		require.True(t, exhausted.Memory.IsExhausted)
		require.Equal(t, 1, exhausted.WorkerLimit)

		require.Equal(t, idle.Memory, allocateBytes(400<<20-otherBytes).Memory)
	}
}

func TestCacheIsBoundedWithoutMeasurements(t *testing.T) {
	cache := new(fullCache)
	newMemoryController(cache, memoryDomain{limitBytes: math.MaxInt64})
	require.InDelta(t, int64(unmeasuredCacheBytes), cache.residentBytes, maxUnusedCacheBytes)
}

func TestLongWaitsForIndexBlocksLowerTheDiskBudget(t *testing.T) {
	cache := new(fullCache)
	c := newMemoryController(cache, memoryDomain{})
	runInterval := func(missDuration time.Duration) float64 {
		cache.missDuration += missDuration
		c.disk.interval.spentBytes = initialBytesPerSecond / 10
		c.updateState()
		return c.GetState().DiskBytesPerSecond
	}
	maxDuration := time.Duration(c.coreCount) * maxMissDurationPerCore
	require.EqualValues(t, initialBytesPerSecond, runInterval(maxDuration))
	require.Less(t, runInterval(maxDuration+1), float64(initialBytesPerSecond))
}
