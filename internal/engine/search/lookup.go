package search

import (
	"context"
	"errors"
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
	entries  []termEntry
	postings []segment.Postings
	isCached []bool // by term: the cache has its entries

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

// readSegments calls read, which may use the view's segments and l.getPostings. If a segment may have changed meanwhile,
// it calls read again, and verifies what that reads.
func (l *Lookup) readSegments(read func() error) error {
	if l.view.tableError != nil {
		return l.view.tableError
	}
	findAndRead := func() error {
		if l.postings == nil {
			l.findTerms()
		}
		return read()
	}
	err := segment.ErrMayHaveChanged
	if l.reader.Segments == nil {
		if err = segment.ReadUnchanged(l.view.sources, findAndRead); errors.Is(err, segment.ErrMayHaveChanged) {
			l.startRecording()
		}
	}
	if errors.Is(err, segment.ErrMayHaveChanged) {
		err = l.reader.Read(findAndRead)
	}
	if err == nil {
		l.cacheTerms()
	} else {
		l.postings = nil
	}
	return err
}

// startRecording replaces the view's segments by those of a reader.
func (l *Lookup) startRecording() {
	l.reader, l.view, l.postings = segment.NewReader(l.view.sources), new(*l.view), nil
	l.view.sources, l.view.segments = l.reader.Segments, slices.Clone(l.view.segments)
	for i, s := range l.reader.Segments {
		l.view.segments[i].segment = s
	}
}

// findTerms sets l.entries and l.postings.
func (l *Lookup) findTerms() {
	v, terms := l.view, l.query.terms
	v.lookups.count.Add(uint64(len(terms)))
	if l.Prefetches {
		texts := make([][]byte, len(terms))
		for i := range terms {
			texts[i] = terms[i].text
		}
		segment.PrefetchTerms(v.sources, texts)
	}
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
			postings[i].Reset(v.sources[i/len(terms)], location)
		}
	}
	l.postings = postings
}

// cacheTerms stores the entries that are newer than the cache's. They must come from verified bytes.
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
