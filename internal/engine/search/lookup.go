package search

import (
	"context"
	"slices"
	"sync"
	"unsafe"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Lookup is a query on a view. Its statistics and its searches share one dictionary lookup for each
// term and segment. It is not safe for concurrent use.
type Lookup struct {
	workMeter

	view  *View
	query *Query
	// These have an element for each segment and term, segment by segment. They are nil until first use.
	entries  []termEntry
	postings []segment.Postings
	isCached []bool // by term: the cache has its entries
}

// EstimateLookupBytes returns the memory that searching v for q takes for its pairs of a term and a segment.
func (v *View) EstimateLookupBytes(q *Query) int64 {
	const pairBytes = unsafe.Sizeof(termEntry{}) + unsafe.Sizeof(segment.Postings{})
	return int64(len(v.segments)) * (int64(len(q.terms))*int64(pairBytes) + int64(q.scoredCount)*int64(unsafe.Sizeof(termList{})))
}

// NewLookup prepares q for the documents of v.
func (v *View) NewLookup(q *Query) *Lookup {
	return &Lookup{view: v, query: q, workMeter: workMeter{ctx: context.Background()}}
}

var termFinderPool = sync.Pool{New: func() any { return new(segment.TermFinder) }}

// readSegments calls read, which may use the view's segments and l.getPostings.
func (l *Lookup) readSegments(read func() error) error {
	if l.view.tableError != nil {
		return l.view.tableError
	}
	if err := segment.CheckCapacity(l.view.sources); err != nil {
		return err
	}
	err := segment.ReadAll(l.view.sources, func() error {
		if l.postings == nil {
			l.findTerms()
		}
		return read()
	})
	if err == nil {
		l.cacheTerms()
	} else {
		l.postings = nil
	}
	return err
}

// findTerms sets l.entries and l.postings.
func (l *Lookup) findTerms() {
	v, terms := l.view, l.query.terms
	v.lookups.count.Add(uint64(len(terms)))
	finder := termFinderPool.Get().(*segment.TermFinder)
	l.entries, l.isCached = make([]termEntry, len(v.segments)*len(terms)), slices.Repeat([]bool{true}, len(terms))
	for index, term := range terms {
		v.visitCachedTerm(term.text, func(i int, cached *termEntry) { *l.getEntry(i, index) = *cached })
	}
	for i := range v.segments {
		for index, term := range terms {
			if s, entry := &v.segments[i], l.getEntry(i, index); entry.membershipID == s.id {
				finder.AddFound(s.segment, entry.location)
			} else {
				*entry, l.isCached[index] = termEntry{membershipID: s.id}, false
				finder.AddTerm(s.segment, term.text, &entry.location)
			}
		}
	}
	finder.FindAll()
	termFinderPool.Put(finder)
	postings := make([]segment.Postings, len(l.entries))
	for i := range l.entries {
		if location := l.entries[i].location; location != segment.NoTerm {
			postings[i].ReadHeader(v.sources[i/len(terms)], location)
		}
	}
	l.postings = postings
}

// cacheTerms stores the entries that are newer than the cache's.
func (l *Lookup) cacheTerms() {
	for index, isCached := range l.isCached {
		if isCached {
			continue
		}
		l.view.visitCachedTerm(l.query.terms[index].text, func(i int, cached *termEntry) {
			if entry := l.getEntry(i, index); entry.membershipID != cached.membershipID || entry.deleteCount > cached.deleteCount {
				*cached = *entry
			}
		})
		l.isCached[index] = true
	}
}

func (l *Lookup) getEntry(segmentIndex, termIndex int) *termEntry {
	return &l.entries[segmentIndex*len(l.query.terms)+termIndex]
}

// getPostings returns the postings of each of the query's terms in one segment of the view.
func (l *Lookup) getPostings(segmentIndex int) []segment.Postings {
	termCount := len(l.query.terms)
	return l.postings[segmentIndex*termCount:][:termCount]
}
