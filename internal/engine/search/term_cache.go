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
	// Without the first deleteCount documents of the segment's delete list, these many documents, titles and chunks have the term.
	deleteCount                           int32
	liveDocuments, liveTitles, liveChunks uint32
}

// notCounted is the deleteCount of an entry that has only its location.
const notCounted = -1

func (e *termEntry) getLiveCounts() termCounts {
	return termCounts{segment.TermCounts{Titles: uint64(e.liveTitles), Chunks: uint64(e.liveChunks)}, uint64(e.liveDocuments)}
}

func (e *termEntry) setLiveCounts(live termCounts, deleteCount int) {
	e.deleteCount, e.liveDocuments, e.liveTitles, e.liveChunks = int32(deleteCount), uint32(live.documents), uint32(live.Titles), uint32(live.Chunks)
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

// termCache is a set-associative cache of 26 MiB without pointers. All indexes share it, so that its size does not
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

func (k termKey) getSet() *termCacheSet {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &termCache[(k.termHash+uint64(k.indexID)*goldenRatio>>32+k.group)%termCacheSetCount]
}

// prefetchCachedTerm starts loading the keys that visitCachedTerm compares.
func prefetchCachedTerm(id indexID, segments []snapshot, term []byte) {
	key := termKey{indexID: id, termHash: maphash.Bytes(termHashSeed, term)}
	for key.group = uint64(segments[0].slot / slotsPerGroup); key.group <= uint64(segments[len(segments)-1].slot/slotsPerGroup); key.group++ {
		segment.Prefetch(key.getSet().lastUses[:])
		segment.Prefetch(key.getSet().keys[:])
	}
}

// visitCachedTerm calls visit for each of segments of one index, with its slot's entry for term. That may be of another segment.
func visitCachedTerm(id indexID, segments []snapshot, term []byte, visit func(segmentIndex int, cached *termEntry)) {
	key := termKey{indexID: id, termHash: maphash.Bytes(termHashSeed, term)}
	for i := 0; i < len(segments); {
		key.group = uint64(segments[i].slot / slotsPerGroup)
		set := key.getSet()
		set.mutex.Lock()
		for group := set.getGroupLocked(key); i < len(segments) && uint64(segments[i].slot/slotsPerGroup) == key.group; i++ {
			visit(i, &group[segments[i].slot%slotsPerGroup])
		}
		set.mutex.Unlock()
	}
}
