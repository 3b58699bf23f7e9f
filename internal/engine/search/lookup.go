package search

import (
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Lookup is a query on a view. Its statistics and its searches share one dictionary lookup for each
// term and segment. It is not safe for concurrent use.
type Lookup struct {
	// Prefetches, if set before the first use, requests the terms' pages from the disk concurrently.
	// That only costs system calls if they are in memory.
	Prefetches bool

	view  *View
	query *Query
	// locations has an element for each segment and term, segment by segment. It is nil until first use.
	locations []segment.Term
}

// NewLookup prepares q for the documents of v.
func (v *View) NewLookup(q *Query) *Lookup { return &Lookup{view: v, query: q} }

var termFinderPool = sync.Pool{New: func() any { return new(segment.TermFinder) }}

// readSegments calls read, which may use the view's segments and l.getLocations.
func (l *Lookup) readSegments(read func() error) error {
	if l.view.tableError != nil {
		return l.view.tableError
	}
	return segment.ReadAll(l.view.sources, func() error {
		if l.locations == nil {
			terms := make([][]byte, len(l.query.terms))
			for i := range terms {
				terms[i] = l.query.terms[i].text
			}
			l.view.lookups.count.Add(uint64(len(terms)))
			if l.Prefetches {
				segment.PrefetchTerms(l.view.sources, terms)
			}
			finder := termFinderPool.Get().(*segment.TermFinder)
			l.locations = finder.FindTerms(make([]segment.Term, 0, len(l.view.sources)*len(terms)), l.view.sources, terms)
			termFinderPool.Put(finder)
		}
		return read()
	})
}

// getLocations returns the location of each of the query's terms in one segment of the view.
func (l *Lookup) getLocations(segmentIndex int) []segment.Term {
	termCount := len(l.query.terms)
	return l.locations[segmentIndex*termCount:][:termCount]
}
