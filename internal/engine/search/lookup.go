package search

import (
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Lookup is a query on a view. Its statistics and its searches share one dictionary lookup for each
// term and segment. It is not safe for concurrent use.
type Lookup struct {
	// Prefetches, if set before the first use, requests the terms' pages from the disk concurrently.
	// That only costs system calls if they are in memory.
	Prefetches bool
	// Checkpoint, if set, is called between units of work, which seldom take a millisecond. It may block, to
	// share a core among searches. Its error ends every further use of the Lookup.
	Checkpoint func() error

	view   *View // with the segments of reader, from the first use on
	reader segment.Reader
	query  *Query
	// These have an element for each segment and term, segment by segment. They are nil until first use.
	locations []segment.Term
	postings  []segment.Postings

	ctx             context.Context
	checkpointError error
	work            int // since the last checkpoint, in positions
}

// NewLookup prepares q for the documents of v.
func (v *View) NewLookup(q *Query) *Lookup {
	return &Lookup{view: v, query: q, ctx: context.Background()}
}

// Work is counted in decoded positions.
const workPerCheckpoint, workPerTerm = 1 << 16, 32

// passCheckpoint returns an error if the search must end.
func (l *Lookup) passCheckpoint() error {
	l.work = 0
	if l.checkpointError == nil {
		l.checkpointError = l.ctx.Err()
	}
	if l.checkpointError == nil && l.Checkpoint != nil {
		l.checkpointError = l.Checkpoint()
	}
	return l.checkpointError
}

// addWork counts the reading of a term's positionCount positions, and passes a checkpoint if one is due.
func (l *Lookup) addWork(positionCount int) error {
	if l.work += workPerTerm + positionCount; l.work < workPerCheckpoint {
		return l.checkpointError
	}
	return l.passCheckpoint()
}

var termFinderPool = sync.Pool{New: func() any { return new(segment.TermFinder) }}

// readSegments calls read, which may use the view's segments and l.getLocations.
func (l *Lookup) readSegments(read func() error) error {
	if l.view.tableError != nil {
		return l.view.tableError
	}
	if l.reader.Segments == nil {
		l.reader, l.view = segment.NewReader(l.view.sources), new(*l.view)
		l.view.sources, l.view.segments = l.reader.Segments, slices.Clone(l.view.segments)
		for i, s := range l.reader.Segments {
			l.view.segments[i].segment = s
		}
	}
	return l.reader.Read(func() error {
		if l.postings == nil {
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
			postings := make([]segment.Postings, len(l.locations))
			for i, location := range l.locations {
				postings[i].Reset(l.view.sources[i/len(terms)], location)
			}
			l.postings = postings
		}
		return read()
	})
}

// getLocations returns the location of each of the query's terms in one segment of the view.
func (l *Lookup) getLocations(segmentIndex int) []segment.Term {
	termCount := len(l.query.terms)
	return l.locations[segmentIndex*termCount:][:termCount]
}

// getPostings is getLocations for the terms' postings.
func (l *Lookup) getPostings(segmentIndex int) []segment.Postings {
	termCount := len(l.query.terms)
	return l.postings[segmentIndex*termCount:][:termCount]
}
