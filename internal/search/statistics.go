package search

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/segment"
)

// Statistics are the inputs of a query's scores. Those of disjoint sets of documents add up, field
// by field.
type Statistics struct {
	DocumentCount, TitleTokenCount, ChunkCount, ChunkTokenCount uint64
	// The number of titles and of chunks that contain each scored term of the query.
	TitleFrequencies, ChunkFrequencies []uint64
}

// ErrStatisticsMismatch means that Statistics do not have one element for each term of the query.
var ErrStatisticsMismatch = errors.New("statistics belong to another query")

func (q *Query) checkStatistics(statistics *Statistics) error {
	if len(statistics.TitleFrequencies) != q.scoredCount || len(statistics.ChunkFrequencies) != q.scoredCount {
		return fmt.Errorf("%w: titleFrequencyCount=%d, chunkFrequencyCount=%d, termCount=%d",
			ErrStatisticsMismatch, len(statistics.TitleFrequencies), len(statistics.ChunkFrequencies), q.scoredCount)
	}
	return nil
}

// CollectStatistics returns the exact statistics of the view's live documents. A damaged segment
// causes a *segment.CorruptionError.
func (l *Lookup) CollectStatistics() (Statistics, error) {
	v, q := l.view, l.query
	frequencies := make([]uint64, 2*q.scoredCount)
	statistics := Statistics{
		DocumentCount: v.counts.Documents, TitleTokenCount: v.counts.TitleTokens,
		ChunkCount: v.counts.Chunks, ChunkTokenCount: v.counts.ChunkTokens,
		TitleFrequencies: frequencies[:q.scoredCount:q.scoredCount], ChunkFrequencies: frequencies[q.scoredCount:],
	}
	counter := deadCounterPool.Get().(*deadCounter)
	defer counter.release()
	return statistics, l.readSegments(func() error {
		for i := range v.segments {
			for _, location := range l.getLocations(i)[:q.scoredCount] {
				if s := &v.segments[i]; location != segment.NoTerm && len(s.deleted) > 0 {
					deadCounts.prefetchEntry(s.id, location)
				}
			}
		}
		for i := range v.segments {
			for index, location := range l.getLocations(i)[:q.scoredCount] {
				if location != segment.NoTerm {
					counts := counter.countLivePostings(&v.segments[i], location)
					statistics.TitleFrequencies[index] += counts.Titles
					statistics.ChunkFrequencies[index] += counts.Chunks
				}
			}
		}
		return nil
	})
}

// postingsPerSeek is the number of postings that can be scanned for the cost of one seek.
const postingsPerSeek = 16

// deadCounter holds the buffers for counting the postings of deleted documents.
type deadCounter struct {
	cursor    segment.Cursor
	layout    segment.Layout
	documents []uint32
}

var deadCounterPool = sync.Pool{New: func() any { return new(deadCounter) }}

func (c *deadCounter) release() {
	c.cursor.Release()
	c.layout.Release()
	deadCounterPool.Put(c)
}

// countLivePostings returns the document frequencies of term among the live documents of s. It
// starts from the cached dead counts, so its cost depends on the deletes since the last query.
func (c *deadCounter) countLivePostings(s *snapshot, term segment.Term) segment.TermCounts {
	_, counts := s.segment.GetTermCounts(term)
	deleteCount := uint32(len(s.deleted))
	if deleteCount == 0 {
		return counts
	}
	entry := deadCounts.getEntry(s.id, term)
	if entry.deleteCount < deleteCount {
		entry.counts.Add(c.countDeletedPostings(s, term, entry.deleteCount, deleteCount))
		entry.deleteCount = deleteCount
		deadCounts.putEntry(entry)
	} else if entry.deleteCount > deleteCount {
		entry.counts.Subtract(c.countDeletedPostings(s, term, deleteCount, entry.deleteCount))
	}
	counts.Subtract(entry.counts)
	return counts
}

// countDeletedPostings returns the document frequencies of term among the elements [start, end) of
// the delete list. end may come from a newer view: the cache's lock orders that view's deletes
// before this call, and those that fit in the capacity of s.deleted were appended in its array.
func (c *deadCounter) countDeletedPostings(s *snapshot, term segment.Term, start, end uint32) segment.TermCounts {
	cursor := &c.cursor
	cursor.Reset(s.segment, term)
	var counts segment.TermCounts
	addDocument := func(document uint32) {
		if cursor.Seek(document) == document {
			counts.Add(cursor.ComputeTermCounts(&c.layout))
		}
	}
	if int(end) <= cap(s.deleted) && int(end-start)*postingsPerSeek < cursor.GetPostingCount() {
		c.documents = append(c.documents[:0], s.deleted[start:end]...)
		slices.Sort(c.documents)
		for _, document := range c.documents {
			addDocument(document)
		}
		return counts
	}
	for block := range cursor.GetBlockCount() {
		for _, document := range cursor.LoadPostings(block).Documents {
			if number := s.deleteNumbers.loadNumber(document); start < number && number <= end {
				addDocument(document)
			}
		}
	}
	return counts
}
