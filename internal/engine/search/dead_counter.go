package search

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// Seeking a deleted document costs as much as decoding positionsPerDelete positions.
	positionsPerDelete = 48
	// Up to maxSearchedDeletes deleted documents are searched for among the positions. For more, the positions' documents are found.
	maxSearchedDeletes = 96
)

// termCounts are the numbers of titles, chunks and documents that have a term.
type termCounts struct {
	segment.TermCounts
	documents uint64
}

func (c *termCounts) addCounts(other termCounts) {
	c.Add(other.TermCounts)
	c.documents += other.documents
}

// addDocument takes the counts of one document, which has the term unless they are 0.
func (c *termCounts) addDocument(counts segment.TermCounts) {
	c.addCounts(termCounts{counts, min(counts.Titles+counts.Chunks, 1)})
}

// countDocuments returns the number of documents in postings that isCounted accepts.
func (r *positionReader) countDocuments(s *segment.Segment, postings *segment.Postings, isCounted func(document uint32) bool) (count uint64) {
	_ = r.visitParts(s, &postings.PositionList, func(positions []uint32) error { // The function never fails.
		r.visitByDocument(s, positions, false, func(document uint32, _ []uint32) {
			if isCounted(document) {
				count++
			}
		})
		return nil
	})
	return count
}

// deadCountChange is the difference between a cached entry and a view's delete list.
type deadCountChange struct {
	source   *snapshot
	postings *segment.Postings
	cached   *termEntry
	counts   termCounts // among the deletes that only one of them has
}

// deadCounter counts the postings of deleted documents. It reads those of all segments in batches, so
// that their cache misses overlap.
type deadCounter struct {
	table    termTable
	postings []segment.Postings // of one term, by segment
	changes  []deadCountChange
	reader   positionReader
	extents  [maxBatchSize]segment.Extent // parallel to reader.requests
}

var deadCounterPool = sync.Pool{New: func() any { return new(deadCounter) }}

// countLivePostings returns the document frequencies of a term of c.table among the live documents. It starts
// from the cached counts, so its cost depends on the deletes since the last query for the term.
func (c *deadCounter) countLivePostings(segments []snapshot, termIndex int) (live termCounts) {
	entries := c.table.getEntries(termIndex)
	c.changes = c.changes[:0]
	for i := range entries {
		if s, entry := &segments[i], &entries[i]; entry.location != segment.NoTerm && int(entry.deleteCount) != len(s.deleted) {
			c.changes, c.table.isCached[termIndex] = append(c.changes, deadCountChange{source: s, cached: entry}), false
			s.segment.PrefetchTerm(entry.location)
		}
	}
	if len(c.changes) > 0 {
		c.postings = extendSlice(c.postings[:0], len(c.changes))
		c.recountChanges()
		c.applyChanges()
		clear(c.postings)
	}
	for i := range entries {
		live.addCounts(entries[i].getLiveCounts())
	}
	return live
}

// recountChanges reads the headers of c.changes, and removes those that need no counting.
func (c *deadCounter) recountChanges() {
	for i := range c.changes {
		change := &c.changes[i]
		change.postings = &c.postings[i]
		change.postings.ReadHeader(change.source.segment, change.cached.location)
		if change.cached.deleteCount == notCounted || len(change.source.deleted) == 0 {
			total := termCounts{change.postings.Counts, uint64(change.postings.DocumentCount)}
			if !change.postings.HasExactDocumentCount() {
				total.documents = c.reader.countDocuments(change.source.segment, change.postings, func(uint32) bool { return true })
			}
			change.cached.setLiveCounts(total, 0)
		}
	}
	c.changes = slices.DeleteFunc(c.changes, func(change deadCountChange) bool {
		return len(change.source.deleted) == int(change.cached.deleteCount)
	})
}

// applyChanges brings the entries of c.changes to the view's deletes.
func (c *deadCounter) applyChanges() {
	const prefetchDistance = 4
	for i := -prefetchDistance; i < len(c.changes); i++ {
		if i+prefetchDistance < len(c.changes) {
			next := &c.changes[i+prefetchDistance]
			next.postings.Prefetch()
			segment.Prefetch(next.source.deadExtents[min(int(next.cached.deleteCount), len(next.source.deadExtents)):])
		}
		if i >= 0 {
			c.countChange(i)
		}
	}
	c.countRequested()
	for _, change := range c.changes {
		live, deleteCount := change.cached.getLiveCounts(), len(change.source.deleted)
		if int(change.cached.deleteCount) > deleteCount {
			live.addCounts(change.counts)
		} else {
			live.Subtract(change.counts.TermCounts)
			live.documents -= change.counts.documents
		}
		change.cached.setLiveCounts(live, deleteCount)
	}
	clear(c.changes)
}

// countChange sets the counts of a change, or requests them.
func (c *deadCounter) countChange(index int) {
	r, change := &c.reader, &c.changes[index]
	s, postings := change.source, change.postings
	start, end := min(int(change.cached.deleteCount), len(s.deleted)), max(int(change.cached.deleteCount), len(s.deleted))
	// end may come from a newer view: the cache's lock orders that view's deletes before this call, and
	// those that fit in the capacity of a list were appended in its array.
	isListed := end <= min(cap(s.deleted), cap(s.deadExtents))
	if isListed && (end-start)*positionsPerDelete < postings.GetCount() {
		for i, extent := range s.deadExtents[start:end] {
			c.extents[len(r.requests)] = extent
			r.requests = append(r.requests, positionRequest{s.segment, &postings.PositionList, s.deleted[:end][start+i], extent.Start,
				extent.End, index})
			if len(r.requests) == maxBatchSize {
				c.countRequested()
			}
		}
		return
	}
	_ = r.visitParts(s.segment, &postings.PositionList, func(positions []uint32) error { // The function never fails.
		if isListed && end-start <= min(maxSearchedDeletes, len(positions)) {
			change.countListed(positions, start, end)
			return nil
		}
		r.visitByDocument(s.segment, s.deadGranules.SelectPositions(s.segment, positions), start == 0,
			func(document uint32, positions []uint32) {
				if number := int(s.deleteNumbers.loadNumber(document)); start < number && number <= end {
					change.counts.addDocument(s.segment.CountPassages(document, new(s.segment.GetExtent(document)), positions))
				}
			})
		return nil
	})
}

// countListed counts positions in the elements from start to end of the delete list.
func (c *deadCountChange) countListed(positions []uint32, start, end int) {
	documents, extents := c.source.deleted[start:end], c.source.deadExtents[start:end]
	for i := range extents {
		first := countBelow(positions, extents[i].Start)
		last := first
		for last < len(positions) && positions[last] < extents[i].End {
			last++
		}
		if last > first {
			c.counts.addDocument(c.source.segment.CountPassages(documents[i], &extents[i], positions[first:last]))
		}
	}
}

func (c *deadCounter) countRequested() {
	r := &c.reader
	for i, request := range r.prefetchLists() {
		r.positions = request.list.AppendRange(r.positions[:0], request.start, request.end)
		c.changes[request.index].counts.addDocument(request.segment.CountPassages(request.document, &c.extents[i], r.positions))
	}
	r.finishRequests()
}
