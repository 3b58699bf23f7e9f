package search

import (
	"math"
	"slices"
)

const (
	// A band is the pending documents with the highest bounds. The first has as many as the page
	// lacks, and each later one is bandGrowth times larger.
	bandGrowth  = 4
	minBandSize = 8
	bucketCount = 64
	// With a phrase, only this many terms are probed, because their positions reject more than a further term would.
	probedPhraseTerms = 2
	// filterBatchSize is the number of documents whose cache misses in the filter overlap.
	filterBatchSize = 32
)

// pendingDocument is a live document that may enter the page.
type pendingDocument struct {
	document uint32
	// bound bounds the contribution of the terms that have been accumulated or probed.
	bound float64
}

// evaluatePending completes the bounds of s.pending with what has not been accumulated, and
// offers the competitive documents to the collector.
//
// In document order, many documents would have their positions read only to be displaced. In the
// order of their bounds, the cursors would jump between blocks. So it takes bands by descending
// bound, and each band in document order.
func (s *searcher) evaluatePending() error {
	for i, term := range s.probeOrder {
		switch {
		case len(s.pending) == 0:
			return nil
		case term.role == probedRole && i >= probedPhraseTerms && len(s.query.phrases) > 0:
			for j := range s.pending {
				s.pending[j].bound += term.windowBound.getSum()
			}
		case term.role != fullRole:
			s.pending = s.probePending(term)
		}
	}
	for bandSize := max(s.collector.limit-len(s.collector.heap), minBandSize); len(s.pending) > 0; bandSize *= bandGrowth {
		minBound, threshold := selectBound(s.pending, bandSize), s.collector.threshold
		band, rest := s.band[:0], s.pending[:0]
		for _, next := range s.pending {
			if next.bound >= minBound {
				band = append(band, next)
			} else if next.bound >= threshold {
				rest = append(rest, next)
			}
		}
		s.band, s.pending = band, rest
		addedCount := s.collector.addedCount
		if err := s.evaluateBand(); err != nil {
			return err
		}
		if s.collector.addedCount == addedCount {
			// Matches are rare, so further passes would not raise the threshold either.
			bandSize = len(rest)
		}
	}
	return nil
}

func (s *searcher) evaluateBand() error {
	for batch := range slices.Chunk(s.band, filterBatchSize) {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		batch = slices.DeleteFunc(batch, func(next pendingDocument) bool { return next.bound < s.collector.threshold })
		for _, next := range s.filter.selectAccepted(s.source, batch) {
			if next.bound >= s.collector.threshold {
				if err := s.evaluateDocument(next); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// probePending adds the term to the bounds, and returns the documents that can still compete.
func (s *searcher) probePending(term *termScorer) []pendingDocument {
	kept, minBound := s.pending[:0], s.collector.threshold-term.followingBound
	for _, next := range s.pending {
		if s.probeTerm(term, next.document) {
			if next.bound += term.chunkBound; term.role == probedRole {
				next.bound += term.titleWeight
			}
		} else if term.isRequired {
			continue
		}
		if next.bound >= minBound {
			kept = append(kept, next)
		}
	}
	return kept
}

// selectBound returns a bound that count or somewhat more of documents reach, or all if there are few.
func selectBound(documents []pendingDocument, count int) float64 {
	if len(documents) < count+count/2 {
		return 0
	}
	// Non-negative floats are ordered like their bits.
	lowestBits, highestBits := uint64(math.MaxUint64), uint64(0)
	for _, next := range documents {
		lowestBits, highestBits = min(lowestBits, math.Float64bits(next.bound)), max(highestBits, math.Float64bits(next.bound))
	}
	lowest, highest := math.Float64frombits(lowestBits), math.Float64frombits(highestBits)
	if highest-lowest <= boundTolerance*highest {
		return 0
	}
	var counts [bucketCount]int32
	scale := (bucketCount - 1) / (highest - lowest)
	for _, next := range documents {
		counts[uint(int((next.bound-lowest)*scale))%bucketCount]++
	}
	for bucket := bucketCount - 1; bucket > 0; bucket-- {
		if count -= int(counts[bucket]); count <= 0 {
			return min(lowest+float64(bucket)/scale, highest)
		}
	}
	return min(lowest+1/scale, highest)
}
