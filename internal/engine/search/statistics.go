package search

import (
	"errors"
	"fmt"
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
	err := l.readSegments(func() error {
		for index := range q.scoredCount {
			counts := counter.countLivePostings(l, index)
			statistics.TitleFrequencies[index], statistics.ChunkFrequencies[index] = counts.Titles, counts.Chunks
			if err := l.passCheckpoint(); err != nil {
				return err
			}
		}
		return nil
	})
	// After an error counter may hold unfinished requests, so it is not reused.
	if err == nil {
		deadCounterPool.Put(counter)
	}
	return statistics, err
}
