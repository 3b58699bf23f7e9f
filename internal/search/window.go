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

// maxSeedCount limits the number of documents that are evaluated out of order.
const maxSeedCount = 64

// window accumulates the bounds of the driving terms. Its arrays are zero between windows.
type window struct {
	start, end  uint32 // documents
	driverCount int
	bounds      [windowSize]float64
	candidates  [windowSize / 64]uint64
}

// getCandidateWords returns the part of w.candidates that the window uses.
func (w *window) getCandidateWords() []uint64 { return w.candidates[:(w.end-w.start+63)/64] }

// selectBound returns the bound with the given rank from the highest, which is rank 1, or 0 if there
// are fewer candidates. rank must not exceed maxSeedCount.
func (w *window) selectBound(rank int) float64 {
	var buffer [maxSeedCount]float64
	highest := buffer[:rank] // increasing
	for wordIndex, word := range w.getCandidateWords() {
		for ; word != 0; word &= word - 1 {
			bound := w.bounds[uint(64*wordIndex+bits.TrailingZeros64(word))%windowSize]
			if bound <= highest[0] {
				continue
			}
			i := 1
			for ; i < len(highest) && highest[i] < bound; i++ {
				highest[i-1] = highest[i]
			}
			highest[i-1] = bound
		}
	}
	return highest[0]
}

// searchSegment offers the competitive documents of s.source to the collector.
func (s *searcher) searchSegment() error {
	if !s.prepareSegment() {
		return nil
	}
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
	w := &s.window
	if w.driverCount = s.selectDrivers(); w.driverCount == 0 {
		return nil
	}
	precedingBound := 0.0
	for _, term := range s.probeOrder[:w.driverCount] {
		s.accumulateTerm(term, precedingBound+term.followingBound)
		precedingBound += term.windowBound
	}
	// In document order, many documents would enter the page only to be displaced. Seeding it with
	// the highest bounds raises the threshold close to its final value.
	if !s.collector.isFull() && w.driverCount == len(s.probeOrder) {
		if err := s.evaluateCandidates(w.selectBound(min(s.collector.limit, maxSeedCount))); err != nil {
			return err
		}
	}
	return s.evaluateCandidates(0)
}

// selectDrivers bounds each term in the window, and returns the number of driving terms, which is 0
// if no document of the window can compete.
func (s *searcher) selectDrivers() (driverCount int) {
	totalBound := 0.0
	for i, term := range slices.Backward(s.probeOrder) {
		term.followingBound, term.windowBound = totalBound, term.computeWindowBound(s.window.start, s.window.end)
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

// evaluateCandidates removes the candidates whose bound is at least minBound from the window, and
// evaluates those that can compete.
func (s *searcher) evaluateCandidates(minBound float64) error {
	w := &s.window
	probedBound := s.probeOrder[w.driverCount-1].followingBound
	for wordIndex, word := range w.getCandidateWords() {
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % windowSize
			bound := w.bounds[offset]
			if bound < minBound {
				continue
			}
			w.bounds[offset] = 0
			w.candidates[offset/64] &^= word & -word
			if bound+probedBound >= s.collector.threshold {
				if err := s.evaluateDocument(w.start+offset, w.driverCount, bound); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *termScorer) getBlockBound(block int) float64 {
	if block != t.boundedBlock {
		title, chunk := t.cursor.GetBlockBounds(block)
		t.boundedBlock, t.blockBound = block, t.title.computeBlockBound(title)+t.chunk.computeBlockBound(chunk)
	}
	return t.blockBound
}

// findBlocks returns the range of blocks that may hold documents in [start, end).
func (t *termScorer) findBlocks(start, end uint32) (first, limit int) {
	return t.cursor.FindBlock(start), min(t.cursor.FindBlock(end-1)+1, t.cursor.GetBlockCount())
}

// computeWindowBound bounds the term's contribution to the documents in [start, end).
func (t *termScorer) computeWindowBound(start, end uint32) float64 {
	first, limit := t.findBlocks(start, end)
	if limit == first+1 && t.cursor.GetBlockCount() == 1 && t.cursor.Seek(start) >= end {
		return 0
	}
	bound := 0.0
	for block := first; block < limit; block++ {
		bound = max(bound, t.getBlockBound(block))
	}
	return bound
}

// accumulateTerm adds the term's posting bounds to the window. It skips a block whose documents stay
// below the threshold even with otherBound, the bound of all other terms.
func (s *searcher) accumulateTerm(term *termScorer, otherBound float64) {
	w := &s.window
	for block, limit := term.findBlocks(w.start, w.end); block < limit; block++ {
		if term.getBlockBound(block)+otherBound >= s.collector.threshold {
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
