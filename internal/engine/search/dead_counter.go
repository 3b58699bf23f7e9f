package search

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// deadCountChange is the difference between a cached entry and a view's delete list.
type deadCountChange struct {
	cached      deadCountEntry
	deleteCount uint32             // of the view
	counts      segment.TermCounts // among the deletes that only one of them has
}

// deadCounter counts the postings of deleted documents. It reads those of all segments in batches, so
// that their cache misses overlap.
type deadCounter struct {
	changes []deadCountChange
	// These three are parallel.
	requests      []segment.OccurrenceRequest
	changeIndexes [maxBatchSize]int
	occurrences   [maxBatchSize]segment.Occurrences

	cursor     segment.Cursor
	finder     segment.OccurrenceFinder
	prefetcher segment.Prefetcher
	layout     segment.Layout
	documents  []uint32
}

var deadCounterPool = sync.Pool{New: func() any { return new(deadCounter) }}

func (c *deadCounter) release() {
	c.cursor.Release()
	c.finder.Release()
	c.layout.Release()
	deadCounterPool.Put(c)
}

// countLivePostings returns the document frequencies of a term of l among the live documents. It starts
// from the cached dead counts, so its cost depends on the deletes since the last query for the term.
func (c *deadCounter) countLivePostings(l *Lookup, termIndex int) (live segment.TermCounts) {
	c.changes = c.changes[:0]
	for i := range l.view.segments {
		s, term := &l.view.segments[i], l.getLocations(i)[termIndex]
		if term == segment.NoTerm {
			continue
		}
		_, counts := s.segment.GetTermCounts(term)
		live.Add(counts)
		if deleteCount := uint32(len(s.deleted)); deleteCount > 0 {
			cached := deadCounts.getEntry(s.id, term)
			if live.Subtract(cached.counts); cached.deleteCount != deleteCount {
				c.changes = append(c.changes, deadCountChange{cached: cached, deleteCount: deleteCount})
				c.requestDeletedPostings(s, term, min(cached.deleteCount, deleteCount), max(cached.deleteCount, deleteCount))
			}
		}
	}
	c.countRequested()
	for _, change := range c.changes {
		if entry := change.cached; entry.deleteCount > change.deleteCount {
			live.Add(change.counts)
		} else {
			live.Subtract(change.counts)
			entry.counts.Add(change.counts)
			entry.deleteCount = change.deleteCount
			deadCounts.putEntry(entry)
		}
	}
	return live
}

// requestDeletedPostings adds the term's postings among the elements [start, end) of the delete list to
// the last change. end may come from a newer view: the cache's lock orders that view's deletes before
// this call, and those that fit in the capacity of s.deleted were appended in its array.
func (c *deadCounter) requestDeletedPostings(s *snapshot, term segment.Term, start, end uint32) {
	c.cursor.Reset(s.segment, term)
	c.documents = c.documents[:0]
	if int(end) <= cap(s.deleted) && int(end-start)*postingsPerSeek < c.cursor.GetPostingCount() {
		c.documents = append(c.documents, s.deleted[start:end]...)
		slices.Sort(c.documents)
	} else {
		for block := range c.cursor.GetBlockCount() {
			for _, document := range c.cursor.LoadDocuments(block) {
				if number := s.deleteNumbers.loadNumber(document); start < number && number <= end {
					c.documents = append(c.documents, document)
				}
			}
		}
	}
	for _, document := range c.documents {
		if len(c.requests) == maxBatchSize {
			c.countRequested()
		}
		index := len(c.requests)
		c.requests = append(c.requests, segment.OccurrenceRequest{Segment: s.segment, Term: term, Document: document, Result: &c.occurrences[index]})
		c.changeIndexes[index] = len(c.changes) - 1
		c.prefetcher.AddRow(s.segment, document)
	}
}

// countRequested serves the requests, and adds their postings to their changes.
func (c *deadCounter) countRequested() {
	c.finder.FindOccurrences(c.requests, &c.prefetcher)
	for i, request := range c.requests {
		c.changes[c.changeIndexes[i]].counts.Add(request.Result.ComputeTermCounts(request.Segment, request.Document, &c.layout))
	}
	clear(c.occurrences[:len(c.requests)])
	clear(c.requests)
	c.requests = c.requests[:0]
}
