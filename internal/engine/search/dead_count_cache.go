package search

import (
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	deadCountSetBits = 16
	deadCountWays    = 4
)

// deadCountEntry holds the document frequencies of a term among the first deleteCount elements of
// a segment's delete list.
type deadCountEntry struct {
	membershipID uint64
	term         segment.Term
	deleteCount  uint32
	counts       segment.TermCounts
}

// deadCountSet holds entries from the most to the least recently used.
type deadCountSet struct {
	mutex sync.Mutex
	// prefetchTarget is never written. Unlike mutex and entries, it can be read without the lock.
	prefetchTarget atomic.Uint32
	entries        [deadCountWays]deadCountEntry
}

// deadCountCache is a set-associative cache of 9 MiB without pointers. Membership IDs are never
// reused, so the entries of a dropped segment need no invalidation.
type deadCountCache [1 << deadCountSetBits]deadCountSet

// deadCounts is shared by all indexes, so that its size does not grow with the number of organizations.
var deadCounts deadCountCache

func (c *deadCountCache) getSet(membershipID uint64, term segment.Term) *deadCountSet {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &c[(membershipID*goldenRatio+uint64(term))*goldenRatio>>(64-deadCountSetBits)]
}

// promoteEntry moves the entry with the given key to the front and returns it. If there is none, it
// evicts the last entry for one that covers no deletes.
func (s *deadCountSet) promoteEntry(membershipID uint64, term segment.Term) *deadCountEntry {
	entry, way := deadCountEntry{membershipID: membershipID, term: term}, deadCountWays-1
	for i := range s.entries {
		if s.entries[i].membershipID == membershipID && s.entries[i].term == term {
			entry, way = s.entries[i], i
			break
		}
	}
	copy(s.entries[1:way+1], s.entries[:way])
	s.entries[0] = entry
	return &s.entries[0]
}

// prefetchEntry loads the start of a set into the CPU cache. Consecutive calls overlap their cache misses.
func (c *deadCountCache) prefetchEntry(membershipID uint64, term segment.Term) {
	c.getSet(membershipID, term).prefetchTarget.Load()
}

func (c *deadCountCache) getEntry(membershipID uint64, term segment.Term) deadCountEntry {
	set := c.getSet(membershipID, term)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return *set.promoteEntry(membershipID, term)
}

// putEntry stores entry unless the cache has one that covers more deletes.
func (c *deadCountCache) putEntry(entry deadCountEntry) {
	set := c.getSet(entry.membershipID, entry.term)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if current := set.promoteEntry(entry.membershipID, entry.term); current.deleteCount < entry.deleteCount {
		*current = entry
	}
}
