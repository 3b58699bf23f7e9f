package query

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

const (
	// DefaultCacheBytes is the usual value of Config.CacheBytes.
	DefaultCacheBytes = 32 << 20
	// cacheEntryOverheadBytes approximates the heap of an entry beyond its request and its answer.
	cacheEntryOverheadBytes = 160
	// maxCachedAnswerBytes keeps one page of long titles from evicting thousands of others.
	maxCachedAnswerBytes = 1 << 20
	// An insertion costs about a twentieth of a search. A hit pays for insertionsPerHit answers to be cached at their first request.
	insertionsPerHit, maxInsertionCredit = 8, 1024
	recentKeyCount                       = 1 << 16
)

// callKind separates the cache entries of the calls.
type callKind string

const (
	searchCall     callKind = "q"
	statisticsCall callKind = "t"
	scoreCall      callKind = "s"
)

// cacheKey holds everything that a fresh answer depends on. The revision is read after the barrier,
// so no write and no switch has to invalidate anything.
type cacheKey struct {
	catalogNumber uint64
	generationKey generation.Key
	revision      keyspace.Timestamp
	recencyTime   int64
	limits        rankLimits
	// request includes the user or the principals. It is empty if the cache is not to be used.
	request string
}

// answerCache holds fresh answers. They are encoded, so the garbage collector need not scan them.
type answerCache struct {
	*otter.Cache[cacheKey, []byte]
	seed maphash.Seed
	// recentKeys is a direct-mapped table of the hashes of requested keys. Any other key is not looked up.
	recentKeys [recentKeyCount]atomic.Uint32
	// Without insertionCredit, an answer is cached at its second request. Racing updates lose a few.
	insertionCredit atomic.Int64
}

// recordRequest reports whether the answer for key may be in the cache, and whether to insert it if it is not.
func (c *answerCache) recordRequest(key cacheKey) (isRepeated, isInserted bool) {
	if key.request == "" {
		return false, false
	}
	if hash := maphash.Comparable(c.seed, key); c.recentKeys[hash%recentKeyCount].Swap(uint32(hash>>32)) == uint32(hash>>32) {
		return true, true
	}
	return false, c.insertionCredit.Load() > 0 && c.insertionCredit.Add(-1) >= 0
}

// newAnswerCache returns nil if maxBytes is 0.
func newAnswerCache(maxBytes uint64) *answerCache {
	if maxBytes == 0 {
		return nil
	}
	cache := &answerCache{seed: maphash.MakeSeed()}
	cache.insertionCredit.Store(maxInsertionCredit)
	cache.Cache = otter.Must(&otter.Options[cacheKey, []byte]{
		MaximumWeight: maxBytes,
		Weigher: func(key cacheKey, answer []byte) uint32 {
			return uint32(len(key.request) + len(answer) + cacheEntryOverheadBytes)
		},
		// The default starts a goroutine, and so wakes a thread, for nearly every insertion.
		Executor: func(maintain func()) { maintain() },
	})
	return cache
}

// encodeForCache returns the value of cacheKey.request.
func (c *call) encodeForCache(kind callKind, request transport.Message) string {
	if c.cache == nil || c.request.BypassCache {
		return ""
	}
	encoded, err := request.MarshalVT()
	if err != nil {
		return ""
	}
	return string(kind) + string(encoded)
}

func (v *view) buildCacheKey(request string, limits rankLimits) cacheKey {
	return cacheKey{v.CatalogNumber, v.generation.GetKey(), v.Catalog.Revision, v.recencyTime, limits, request}
}

// fillCached sets the empty answer from the cache, or else by calling fill.
func (c *call) fillCached(key cacheKey, v *view, answer transport.Message, fill func() error) error {
	isRepeated, isInserted := c.cache.recordRequest(key)
	if isRepeated {
		if encoded, found := c.cache.GetIfPresent(key); found {
			c.cache.insertionCredit.Store(min(c.cache.insertionCredit.Load()+insertionsPerHit, maxInsertionCredit))
			if err := c.chargeCandidates(len(encoded)); err != nil {
				return err
			}
			return answer.UnmarshalVT(encoded)
		}
	}
	if err := fill(); err != nil {
		return v.reportIndexError(c.request.Org, err)
	}
	if !isInserted || v.IsStale || answer.SizeVT() > maxCachedAnswerBytes {
		return nil
	}
	encoded, err := answer.MarshalVT()
	if err == nil {
		c.cache.Set(key, encoded)
	}
	return err
}
