package search

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	termCacheSetCount = 1 << 14
	termCacheWays     = 4
	// slotsPerGroup is the number of an index's slots that share a key. One cache miss of the CPU then serves
	// many segments, each of whose dictionaries would take a dozen.
	slotsPerGroup = 16
)

// termEntry is what is known of one term in one segment.
type termEntry struct {
	membershipID membershipID
	location     segment.Term
	// The first deleteCount documents of the segment's delete list have the term in these many titles and chunks.
	deleteCount, deadTitles, deadChunks uint32
}

func (e *termEntry) getDeadCounts() segment.TermCounts {
	return segment.TermCounts{Titles: uint64(e.deadTitles), Chunks: uint64(e.deadChunks)}
}

type termKey struct {
	indexID  indexID
	termHash uint64
	group    uint64 // slot / slotsPerGroup
}

type termCacheSet struct {
	mutex    sync.Mutex
	useCount uint64
	lastUses [termCacheWays]uint64
	keys     [termCacheWays]termKey
	groups   [termCacheWays][slotsPerGroup]termEntry
}

// termCache is a set-associative cache of 22 MiB without pointers. All indexes share it, so that its size does not
// grow with the number of organizations. No ID is reused, so the entries of a dropped segment need no invalidation.
var (
	termCache    [termCacheSetCount]termCacheSet
	termHashSeed = maphash.MakeSeed()
)

// getGroupLocked returns the entries of key. If there are none, it evicts the least recently used for empty ones.
func (s *termCacheSet) getGroupLocked(key termKey) *[slotsPerGroup]termEntry {
	way := slices.Index(s.keys[:], key)
	if way < 0 {
		way = slices.Index(s.lastUses[:], slices.Min(s.lastUses[:]))
		s.keys[way], s.groups[way] = key, [slotsPerGroup]termEntry{}
	}
	s.useCount++
	s.lastUses[way] = s.useCount
	return &s.groups[way]
}

// visitCachedTerm calls visit for each segment of v, with its slot's entry for term. That may be of another segment.
func (v *View) visitCachedTerm(term []byte, visit func(segmentIndex int, cached *termEntry)) {
	key := termKey{indexID: v.indexID, termHash: maphash.Bytes(termHashSeed, term)}
	for i := 0; i < len(v.segments); {
		const goldenRatio = 0x9e3779b97f4a7c15
		key.group = uint64(v.segments[i].slot / slotsPerGroup)
		set := &termCache[(key.termHash+uint64(key.indexID)*goldenRatio>>32+key.group)%termCacheSetCount]
		set.mutex.Lock()
		for group := set.getGroupLocked(key); i < len(v.segments) && uint64(v.segments[i].slot/slotsPerGroup) == key.group; i++ {
			visit(i, &group[v.segments[i].slot%slotsPerGroup])
		}
		set.mutex.Unlock()
	}
}
