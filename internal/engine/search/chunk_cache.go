package search

import (
	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// The table of a segment with fewer than minCachedChunks is derived for each search, since most such segments are soon merged.
	minCachedChunks = 256
	// chunkEntryBytes is the memory of an entry beside its table's.
	chunkEntryBytes        = 256
	defaultChunkCacheBytes = 1 << 30
)

type chunkKey struct {
	indexID      indexID
	membershipID membershipID
}

// chunkCache is shared by all indexes. No ID is reused, so the entries of a dropped segment need no invalidation.
var chunkCache = otter.Must(&otter.Options[chunkKey, *segment.ChunkTable]{
	MaximumWeight: defaultChunkCacheBytes,
	Weigher:       func(_ chunkKey, table *segment.ChunkTable) uint32 { return uint32(chunkEntryBytes + table.GetSize()) },
	Executor:      func(maintain func()) { maintain() },
})

// SetChunkCacheLimit bounds the memory of the process's chunk tables. Its impact maps get a multiple of that.
func SetChunkCacheLimit(byteCount uint64) { chunkCache.SetMaximum(byteCount) }

// GetChunkCacheBytes returns the memory of the process's chunk tables and impact maps.
func GetChunkCacheBytes() uint64 { return chunkCache.WeightedSize() + sumImpactMapBytes(0) }

// loadChunkTable returns that of one of v's segments, inside a read. isNew means that the cache has lacked it.
func (v *View) loadChunkTable(s *snapshot) (table *segment.ChunkTable, isNew bool) {
	if totals := s.segment.GetTotals(); totals.Chunks+totals.Documents < minCachedChunks {
		return s.segment.NewChunkTable(), false
	}
	key := chunkKey{v.indexID, s.id}
	table, exists := chunkCache.GetIfPresent(key)
	if !exists {
		table = s.segment.NewChunkTable()
		chunkCache.Set(key, table)
	}
	return table, !exists
}
