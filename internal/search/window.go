package search

import (
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/segment"
)

// A segment is searched in windows of consecutive documents, by block-max MaxScore. In each window,
// a prefix of searcher.probeOrder drives: every competitive match contains one of those terms. Their
// postings add score bounds to the window's documents, and the other terms are probed only for
// documents whose bound can still reach the threshold.
const windowSize = 2048

// window accumulates the bounds of the driving terms. Its arrays are zero between windows.
type window struct {
	start, end uint32 // documents
	bounds     [windowSize]float64
	candidates [windowSize / 64]uint64
}

// searchSegment offers the competitive documents of s.source to the collector.
func (s *searcher) searchSegment() error {
	w, documentCount := &s.window, uint32(s.source.segment.GetDocumentCount())
	for w.start = 0; w.start < documentCount; w.start = w.end {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		w.end = min(w.start+windowSize, documentCount)
		if err := s.searchWindow(); err != nil {
			return err
		}
	}
	return nil
}

func (s *searcher) searchWindow() error {
	driverCount := s.selectDrivers()
	if driverCount == 0 {
		return nil
	}
	precedingBound := 0.0
	for _, term := range s.probeOrder[:driverCount] {
		s.accumulateTerm(term, precedingBound+term.followingBound)
		precedingBound += term.windowBound
	}
	s.drainWindow(s.collector.threshold - s.probeOrder[driverCount-1].followingBound)
	return s.evaluatePending(driverCount)
}

// selectDrivers bounds each term in the window, and returns the number of driving terms, which is 0
// if no document of the window can compete.
func (s *searcher) selectDrivers() (driverCount int) {
	totalBound := 0.0
	for i, term := range slices.Backward(s.probeOrder) {
		term.followingBound, term.windowBound = totalBound, s.computeWindowBound(term)
		totalBound += term.windowBound
		if driverCount == 0 && totalBound >= s.collector.threshold {
			driverCount = i + 1
		}
	}
	if s.isConjunctive {
		return min(driverCount, 1)
	}
	return driverCount
}

// drainWindow empties the window, and makes its live candidates whose bound is at least minBound pending.
func (s *searcher) drainWindow(minBound float64) {
	w, pending := &s.window, s.pending[:0]
	for wordIndex, word := range w.candidates[:(w.end-w.start+63)/64] {
		w.candidates[wordIndex] = 0
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % windowSize
			if bound := w.bounds[offset]; bound >= minBound && s.source.isLive(w.start+offset) {
				pending = append(pending, pendingDocument{w.start + offset, bound})
			}
			w.bounds[offset] = 0
		}
	}
	s.pending = pending
}

func (s *searcher) getBlockBound(t *termScorer, block int) float64 {
	if block != t.boundedBlock {
		// Computing a bound costs as much as accumulating the block, so it pays only over several windows.
		var title, chunk segment.Bound
		if s.source.segment.GetDocumentCount() <= windowSize {
			title, chunk = t.cursor.EstimateBlockBounds(block)
		} else {
			title, chunk = t.cursor.GetBlockBounds(block)
		}
		t.boundedBlock, t.blockBound = block, t.title.computeBlockBound(title)+t.chunk.computeBlockBound(chunk)
	}
	return t.blockBound
}

// findBlocks returns the range of blocks that may hold documents in [start, end).
func (t *termScorer) findBlocks(start, end uint32) (first, limit int) {
	return t.cursor.FindBlock(start), min(t.cursor.FindBlock(end-1)+1, t.cursor.GetBlockCount())
}

// computeWindowBound bounds the term's contribution to the documents of the window.
func (s *searcher) computeWindowBound(t *termScorer) float64 {
	start, end := s.window.start, s.window.end
	first, limit := t.findBlocks(start, end)
	if limit == first+1 && t.cursor.GetBlockCount() == 1 && t.cursor.Seek(start) >= end {
		return 0
	}
	bound := 0.0
	for block := first; block < limit; block++ {
		bound = max(bound, s.getBlockBound(t, block))
	}
	return bound
}

// accumulateTerm adds the term's posting bounds to the window. It skips a block whose documents stay
// below the threshold even with otherBound, the bound of all other terms.
func (s *searcher) accumulateTerm(term *termScorer, otherBound float64) {
	w := &s.window
	for block, limit := term.findBlocks(w.start, w.end); block < limit; block++ {
		if s.getBlockBound(term, block)+otherBound >= s.collector.threshold {
			postings := term.cursor.LoadPostings(block)
			w.addPostings(&postings, &term.termWeight, s.source.segment)
		}
	}
}

// addPostings is the innermost loop of a search, so it repeats computeChunkBound, which the compiler does not inline.
func (w *window) addPostings(postings *segment.Postings, weight *termWeight, source *segment.Segment) {
	for i, document := range postings.Documents {
		offset := document - w.start
		if offset >= windowSize {
			continue
		}
		posting := postings.Get(i)
		titleLength, maxChunkLength := source.GetLengths(document)
		bound := weight.computeTitleWeight(posting, titleLength)
		if frequency, peak := posting.GetChunkBound(); frequency != 0 {
			bound += weight.chunk.computeBound(float64(frequency), float64(peak), float64(maxChunkLength))
		}
		w.bounds[offset] += bound
		w.candidates[offset/64] |= 1 << (offset % 64)
	}
}
