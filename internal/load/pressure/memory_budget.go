package pressure

import (
	"math"
	"time"
)

// The index cache grows while more than the reserve and the workers' share is available, and shrinks once less than the reserve is.
// So a build's workers fit between the two without evicting the index. journal/memory-budget.md has the measurements.
const (
	// The workers' share is 1/workerShareDivisor of a limit, within minWorkerBytes in total and maxWorkerBytes for each core.
	minWorkerBytes     = 160 << 20
	maxWorkerBytes     = 512 << 20
	workerShareDivisor = 6
	// The reserve is 1/reserveDivisor of a limit, and at least minReserveBytes. It is page cache for texts and tables, and absorbs bursts.
	reserveDivisor  = 12
	minReserveBytes = 128 << 20
	// The index cache may always take 1/minCacheDivisor of the lowest limit, even if other processes have taken the rest.
	minCacheDivisor = 16
	// maxUnusedCacheBytes exceeds what the cache evicts at a time.
	maxUnusedCacheBytes = 4 << 20
	// unmeasuredCacheBytes limits the index cache on a system that does not report its memory.
	unmeasuredCacheBytes = 2 << 30
	// Builds pause while less than minBuildMemoryBytes is available.
	minBuildMemoryBytes = 48 << 20
	// Background work yields the disk once the readers of the index cache wait for it longer than this in an interval, for each core.
	maxMissDurationPerCore = sampleInterval / 3
	// domainRefreshInterval is how soon a changed limit takes effect.
	domainRefreshInterval = 2 * time.Second
)

// IndexCache is the cache whose size a Controller decides.
type IndexCache interface {
	GetResidentBytes() int64
	// GetMissCount returns the total number of disk reads that the cache's readers have waited for.
	GetMissCount() int64
	GetHitCount() int64
	GetMissDuration() time.Duration
	SetLimit(limitBytes int64)
}

// MemoryState is what a Controller has measured and decided about memory.
type MemoryState struct {
	CacheBytes, CacheLimitBytes, CacheMissCount, CacheHitCount int64
	// IsExhausted means that builds must pause.
	IsExhausted  bool
	workerLimit  int
	missDuration time.Duration
}

// GetWorkerBytes returns the memory that one worker process may take.
func GetWorkerBytes() int64 { return computeWorkerBytes(GetMemoryLimit(), GetBudgetCoreCount()) }

// GetWorkerShare returns the memory that is left to all worker processes.
func GetWorkerShare() int64 { return computeWorkerShare(GetMemoryLimit(), GetBudgetCoreCount()) }

func computeWorkerBytes(limitBytes int64, coreCount int) int64 {
	return max(computeWorkerShare(limitBytes, coreCount)/int64(coreCount), minWorkerBytes)
}

func computeWorkerShare(limitBytes int64, coreCount int) int64 {
	return max(min(limitBytes/workerShareDivisor, int64(coreCount)*maxWorkerBytes), minWorkerBytes)
}

// divideMemory sets the limits of state, given its CacheBytes and the previous CacheLimitBytes.
func divideMemory(state *MemoryState, domains []memoryDomain, coreCount int) {
	cacheLimitBytes, workerLimit := int64(math.MaxInt64), int64(coreCount)
	for _, domain := range domains {
		if domain.readAvailableBytes == nil {
			cacheLimitBytes = min(cacheLimitBytes, unmeasuredCacheBytes)
			continue
		}
		availableBytes, shareBytes := domain.readAvailableBytes(), computeWorkerShare(domain.limitBytes, coreCount)
		spareBytes := availableBytes - max(domain.limitBytes/reserveDivisor, minReserveBytes)
		limitBytes := min(max(state.CacheLimitBytes, state.CacheBytes+spareBytes-shareBytes), state.CacheBytes+spareBytes)
		// The limit does not follow each batch of evictions down, and leaves no room that others have taken since.
		limitBytes = min(limitBytes, state.CacheBytes+max(spareBytes-shareBytes, maxUnusedCacheBytes))
		cacheLimitBytes = min(cacheLimitBytes, max(limitBytes, getLowestLimit(domains)/minCacheDivisor))
		// spareBytes excludes the running workers, so those beyond the share take half of what is spare at most.
		workerLimit = min(workerLimit, max(spareBytes, shareBytes)/computeWorkerBytes(getLowestLimit(domains), coreCount))
		if availableBytes < minBuildMemoryBytes {
			state.IsExhausted, workerLimit = true, 1
		}
	}
	state.CacheLimitBytes, state.workerLimit = cacheLimitBytes, int(workerLimit)
}

// SetIndexCache makes c limit cache from now on. It must precede Run.
func (c *Controller) SetIndexCache(cache IndexCache) {
	c.indexCache = cache
	c.adjustMemory()
}

func (c *Controller) adjustMemory() (state MemoryState) {
	if c.indexCache == nil {
		return MemoryState{workerLimit: c.coreCount}
	}
	if now := time.Now(); now.After(c.domainRefreshTime) {
		c.memoryDomains, c.domainRefreshTime = c.findMemoryDomains(), now.Add(domainRefreshInterval)
	}
	state = MemoryState{CacheBytes: c.indexCache.GetResidentBytes(), CacheMissCount: c.indexCache.GetMissCount(), missDuration: c.indexCache.GetMissDuration()}
	state.CacheLimitBytes, state.CacheHitCount = c.GetState().Memory.CacheLimitBytes, c.indexCache.GetHitCount()
	divideMemory(&state, c.memoryDomains, c.coreCount)
	c.indexCache.SetLimit(state.CacheLimitBytes)
	return state
}
