package segment

import (
	"bytes"
	"sort"
	"time"
)

const (
	// indexPrefetchInterval is the time for which a segment's term index and document columns are
	// assumed to stay in the page cache.
	indexPrefetchInterval = 10 * time.Second
	// maxTermPrefetchBytes covers all of most terms, and the champions of the others.
	maxTermPrefetchBytes = 32 << 10
)

// PrefetchTerms starts the disk reads that a search for terms needs. Each step is requested for all
// segments before the next one waits for any, so the search waits for three rounds of concurrent
// reads in place of a page fault for each step, term and segment. It must be called inside ReadAll.
func PrefetchTerms(segments []*Segment, terms [][]byte) {
	now := time.Now().UnixNano()
	forEachMapped := func(visit func(*Segment)) {
		for _, s := range segments {
			if s.file != nil && s.dictionary.blockCount > 0 {
				visit(s)
			}
		}
	}
	forEachMapped(func(s *Segment) { s.prefetchIndexes(now) })
	forEachMapped(func(s *Segment) {
		for _, term := range terms {
			s.prefetchSlice(s.dictionary.getBlockEntries(s.dictionary.searchPrefixes(term)))
		}
	})
	forEachMapped(func(s *Segment) {
		for _, term := range terms {
			postings := s.getTermBytes(term)
			s.prefetchSlice(postings[:min(len(postings), maxTermPrefetchBytes)])
		}
	})
}

// getFileOffset requires a subslice of s.data whose capacity ends where that of s.data does.
func (s *Segment) getFileOffset(part []byte) int { return s.fileOffset + cap(s.data) - cap(part) }

func (s *Segment) prefetchSlice(part []byte) {
	if len(part) > 0 {
		s.file.prefetchRange(s.getFileOffset(part), len(part))
	}
}

// prefetchIndexes requests the sections that every search reads at scattered offsets.
func (s *Segment) prefetchIndexes(now int64) {
	if previous := s.indexPrefetchTime.Load(); time.Duration(now-previous).Abs() < indexPrefetchInterval ||
		!s.indexPrefetchTime.CompareAndSwap(previous, now) {
		return
	}
	s.prefetchSlice(s.dictionary.prefixes[:s.dictionary.blockCount*termIndexEntrySize])
	s.prefetchSlice(s.documents.identities[:getColumnsSize(s.documents.count, s.documents.positionCount)])
}

// searchPrefixes returns the last block whose sort prefix is below that of term, or else block 0.
func (d *dictionary) searchPrefixes(term []byte) int {
	prefix := getSortPrefix(term)
	return max(sort.Search(d.blockCount, func(block int) bool { return getUint64(d.prefixes, block) >= prefix })-1, 0)
}

func (d *dictionary) getBlockEntries(block int) []byte {
	end := len(d.entries)
	if block+1 < d.blockCount {
		end = int(getUint32(d.blockOffsets, block+1))
	}
	return d.entries[getUint32(d.blockOffsets, block):end]
}

// iterateFrom returns an iterator that precedes the block in which term is or would be.
func (d *dictionary) iterateFrom(term []byte) termIterator {
	return termIterator{dictionary: d, offset: int(getUint32(d.blockOffsets, d.findBlock(term, d.searchPrefixes(term))))}
}

// getTermBytes returns everything that the postings section holds for term, or nil.
func (s *Segment) getTermBytes(term []byte) []byte {
	for terms := s.dictionary.iterateFrom(term); terms.advance(); {
		if order := bytes.Compare(terms.getTerm(), term); order > 0 {
			break
		} else if start := terms.location; order == 0 {
			if terms.advance() {
				return s.postings[start:terms.location]
			}
			// The dictionary follows the last term's postings.
			return s.postings[start : cap(s.postings)-cap(s.dictionary.entries)]
		}
	}
	return nil
}
