package search

import (
	"math"
	"slices"
)

const (
	// A band is the pending documents with the highest bounds. The first has as many as the page
	// lacks, and each later one is bandGrowth times larger.
	bandGrowth  = 2
	minBandSize = 8
	// minPrefixBandSize is higher, because prefixes are scored by a pass over their completions for each band.
	minPrefixBandSize = 256
	bucketCount       = 64
	// Pending documents are evaluated each time that the scanned documents have grown by scanGrowth,
	// or when there are maxPendingCount.
	scanGrowth      = 4
	maxPendingCount = 2048
)

// pendingDocument is a document that may enter the page.
type pendingDocument struct {
	sourceIndex, document uint32
	bound                 float64 // of its score, less searcher.prefixBound
}

// evaluatePendingIfDue follows the scan of scannedCount more documents. Each evaluation raises the
// threshold for the rest of the scan, but most documents that enter the page early are displaced later.
func (s *searcher) evaluatePendingIfDue(scannedCount int) error {
	s.scannedCount += scannedCount
	if s.prefixBound > 0 || len(s.pending) < maxPendingCount && (len(s.pending) < 2*s.collector.limit || s.scannedCount < s.nextEvaluationCount) {
		return nil
	}
	s.nextEvaluationCount = scanGrowth * s.scannedCount
	return s.evaluatePending()
}

// evaluatePending offers the competitive documents of s.pending to the collector.
//
// In document order, many documents would have their positions read only to be displaced. In the
// order of their bounds, the cursors would jump between blocks. So it takes bands by descending
// bound, and each band in document order.
func (s *searcher) evaluatePending() error {
	for bandSize := max(s.collector.limit-len(s.collector.heap), minBandSize); len(s.pending) > 0; bandSize *= bandGrowth {
		if s.prefixBound > 0 {
			bandSize = max(bandGrowth*bandSize, minPrefixBandSize)
		}
		minBound, threshold := selectBound(s.pending, bandSize), s.getMinTermScore()
		band, rest := s.band[:0], s.pending[:0]
		for _, next := range s.pending {
			if next.bound >= max(minBound, threshold) {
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
	if s.prefixBound > 0 && len(s.band) > 0 {
		if err := s.scoreBandPrefixes(); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(s.band, s.evaluator.getBatchSize()) {
		if err := s.evaluateBatch(batch); err != nil {
			return err
		}
	}
	return nil
}

func (s *searcher) evaluateBatch(batch []pendingDocument) error {
	e, threshold := &s.evaluator, s.collector.threshold
	e.startBatch(slices.DeleteFunc(batch, func(next pendingDocument) bool { return next.bound < s.getMinTermScore() }))
	s.setPrefixScores()
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return next.score+next.remainingBound < threshold })
	filtersFirst := s.filter.isSelective()
	if filtersFirst {
		e.remaining = s.filter.selectAccepted(e.remaining)
	}
	if err := e.selectByClauses(false); err != nil {
		return err
	}
	if e.computeScores(threshold); !filtersFirst {
		e.remaining = s.filter.selectAccepted(e.remaining)
	}
	if err := e.selectByClauses(true); err != nil {
		return err
	}
	for _, next := range e.remaining {
		if s.collector.isCompetitive(&next.candidate) {
			e.locateMatch(next)
			s.collector.addCandidate(&next.candidate)
		}
	}
	return s.lookup.passCheckpoint()
}

// setPrefixScores starts the scores of a new batch with s.prefixes.sums.
func (s *searcher) setPrefixScores() {
	if s.query.scoredPrefixCount > 0 {
		for _, next := range s.evaluator.remaining {
			next.prefixes = s.prefixes.sums.getScore(next.document)
			next.score = next.prefixes.score
		}
	}
}

// startUnboundedBatch starts a batch with increasing documents of s.source.
func (s *searcher) startUnboundedBatch(documents []uint32) {
	s.band = s.band[:0]
	for _, document := range documents {
		s.band = append(s.band, pendingDocument{s.sourceIndex, document, math.Inf(1)})
	}
	s.evaluator.startBatch(s.band)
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
