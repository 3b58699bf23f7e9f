package search

import (
	"errors"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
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

func checkStatistics(q *queryplan.Plan, statistics *Statistics) error {
	if len(statistics.TitleFrequencies) != q.ScoredCount || len(statistics.ChunkFrequencies) != q.ScoredCount {
		return fmt.Errorf("%w: titleFrequencyCount=%d, chunkFrequencyCount=%d, termCount=%d",
			ErrStatisticsMismatch, len(statistics.TitleFrequencies), len(statistics.ChunkFrequencies), q.ScoredCount)
	}
	return nil
}

// CollectStatistics returns the exact statistics of the view's live documents. A damaged segment
// causes a *segment.CorruptionError.
func (l *Lookup) CollectStatistics() (Statistics, error) {
	return l.countTerms(func(counts termCounts) segment.TermCounts { return counts.TermCounts })
}

// CollectDocumentCounts is CollectStatistics for ApplyNoise. ChunkFrequencies count the documents that have a term anywhere, to
// which one document adds at most 1. TitleFrequencies are 0.
func (l *Lookup) CollectDocumentCounts() (Statistics, error) {
	return l.countTerms(func(counts termCounts) segment.TermCounts { return segment.TermCounts{Chunks: counts.documents} })
}

func (l *Lookup) countTerms(selectFrequencies func(termCounts) segment.TermCounts) (Statistics, error) {
	v, q := l.view, l.query
	frequencies := make([]uint64, 2*q.ScoredCount)
	statistics := Statistics{
		DocumentCount: v.counts.Documents, TitleTokenCount: v.counts.TitleTokens,
		ChunkCount: v.counts.Chunks, ChunkTokenCount: v.counts.ChunkTokens,
		TitleFrequencies: frequencies[:q.ScoredCount:q.ScoredCount], ChunkFrequencies: frequencies[q.ScoredCount:],
	}
	counter := deadCounterPool.Get().(*deadCounter)
	err := l.readSegments(func() error {
		index := 0
		for terms := range slices.Chunk(q.Terms[:q.ScoredCount], max(maxPairCount/(len(v.segments)+1), 1)) {
			counter.table.findTerms(v.indexID, v.segments, terms)
			for i := range terms {
				counts := selectFrequencies(counter.countLivePostings(v.segments, i))
				statistics.TitleFrequencies[index], statistics.ChunkFrequencies[index] = counts.Titles, counts.Chunks
				if index++; l.PassCheckpoint() != nil {
					return l.CheckpointError
				}
			}
			counter.table.cacheTerms(v.indexID, v.segments, terms)
		}
		return nil
	})
	// After an error counter may hold unfinished requests, so it is not reused.
	if err == nil {
		deadCounterPool.Put(counter)
	}
	return statistics, err
}

// CanMatch returns false only if no document matches q among those that statistics count.
func CanMatch(q *queryplan.Plan, statistics Statistics) bool {
	if len(q.OverlaySequences) > 0 {
		return true // Statistics omit fields.
	}
	hasAnyTerm := q.MatchesUnscored || q.ScoredPrefixCount > 0
	for i, term := range q.Terms[:q.ScoredCount] {
		isPresent := statistics.TitleFrequencies[i]+statistics.ChunkFrequencies[i] > 0
		if term.IsRequired && !isPresent {
			return false
		}
		hasAnyTerm = hasAnyTerm || isPresent
	}
	return hasAnyTerm
}
