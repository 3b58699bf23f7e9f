package segment

import (
	"math"
	"math/bits"
)

// NoTerm is the location of a term that a segment does not contain.
const NoTerm Term = math.MaxUint32

// lookupBatchSize exceeds the number of cache misses that a core can have outstanding.
const lookupBatchSize = 128

// twoLineSpan bytes cover the cache line of their start and the next one.
const twoLineSpan = cacheLineSize + 1

// pendingLookup is one term in one segment. The blocks from first to first+count remain.
type pendingLookup struct {
	segment      *Segment
	term         []byte
	prefix       uint64
	first, count int
	location     *Term
}

// TermFinder looks up many terms at once. A lookup is a chain of cache misses, so it takes each step
// for a whole batch before the next one, and the misses of different lookups overlap.
type TermFinder struct {
	batch      []pendingLookup
	prefetcher Prefetcher
}

// AddTerm makes f set location to that of term in s, by the end of FindAll.
func (f *TermFinder) AddTerm(s *Segment, term []byte, location *Term) {
	if f.batch = append(f.batch, pendingLookup{s, term, getSortPrefix(term), 0, s.dictionary.blockCount,
		location}); len(f.batch) == lookupBatchSize {
		f.FindAll()
	}
}

// FindAll finishes the lookups, and loads the terms' headers into the CPU cache.
func (f *TermFinder) FindAll() {
	for remainingBits := 2; remainingBits > 1; {
		remainingBits = 0
		for i := range f.batch {
			if next := &f.batch[i]; next.count > 1 {
				half := next.count / 2
				_, isBelow := bits.Sub64(getUint64(next.segment.dictionary.prefixes, next.first+half), next.prefix, 0)
				next.first += half & -int(isBelow)
				next.count -= half
				remainingBits |= next.count
			}
		}
	}
	for i := range f.batch {
		if next := &f.batch[i]; next.count > 0 {
			d := &next.segment.dictionary
			if !d.blocks.IsResident() {
				d.blocks.Prefetch(d.getBlockEntries(next.first))
			}
			f.prefetcher.addRange(d.entries, int(getUint32(d.blockOffsets, next.first)), twoLineSpan)
		}
	}
	f.prefetcher.LoadAll()
	for i := range f.batch {
		next := &f.batch[i]
		if *next.location = next.segment.findTerm(next.term, next.first); *next.location != NoTerm {
			next.segment.PrefetchTerm(*next.location)
		}
	}
	clear(f.batch)
	f.batch = f.batch[:0]
}
