package segment

import (
	"math"
	"math/bits"
)

// NoTerm is the location of a term that a segment does not contain.
const NoTerm Term = math.MaxUint32

// lookupBatchSize exceeds the number of cache misses that a core can have outstanding.
const lookupBatchSize = 32

// twoLineSpan bytes cover the cache line of their start and the next one.
const twoLineSpan = cacheLineSize + 1

// pendingLookup is one term in one segment. The blocks from first to first+count remain.
type pendingLookup struct {
	segment      *Segment
	term         []byte
	prefix       uint64
	first, count int
}

// TermFinder looks up many terms at once. A lookup is a chain of cache misses, so it takes each step
// for a whole batch before the next one, and the misses of different lookups overlap.
type TermFinder struct {
	batch      []pendingLookup
	prefetcher Prefetcher
}

// FindTerms appends the location of each term in the first segment, then in the second, and so on.
func (f *TermFinder) FindTerms(locations []Term, segments []*Segment, terms [][]byte) []Term {
	f.batch = f.batch[:0]
	for _, s := range segments {
		for _, term := range terms {
			if f.batch = append(f.batch, pendingLookup{s, term, getSortPrefix(term), 0, s.dictionary.blockCount}); len(f.batch) == lookupBatchSize {
				locations = f.finishBatch(locations)
			}
		}
	}
	return f.finishBatch(locations)
}

func (f *TermFinder) finishBatch(locations []Term) []Term {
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
			f.prefetcher.addRange(d.entries, int(getUint32(d.blockOffsets, next.first)), twoLineSpan)
		}
	}
	f.prefetcher.LoadAll()
	for i := range f.batch {
		next := &f.batch[i]
		locations = append(locations, next.segment.findTerm(next.term, next.first))
	}
	for i, location := range locations[len(locations)-len(f.batch):] {
		if location != NoTerm {
			f.prefetcher.addRange(f.batch[i].segment.postings, int(location), twoLineSpan)
		}
	}
	f.prefetcher.LoadAll()
	clear(f.batch)
	f.batch = f.batch[:0]
	return locations
}
