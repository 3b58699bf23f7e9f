package search

import (
	"math/bits"

	"github.com/genswitch/genswitch/internal/segment"
)

// A segment is searched in windows of consecutive documents, by block-max MaxScore. In each window,
// a prefix of searcher.probeOrder drives: every competitive match contains one of those terms. Their
// postings add score bounds to the window's documents, and the other terms are probed only for
// documents whose bound can still reach the threshold.
const (
	// minWindowSize is small so that a threshold exists before many postings have been read.
	minWindowSize = 128
	maxWindowSize = 2048
)

// window accumulates the bounds of the driving terms. It is zero between windows.
type window struct {
	bounds     [maxWindowSize]float64
	candidates [maxWindowSize / 64]uint64
}

// searchSegment offers the competitive documents of s.source to the collector.
func (s *searcher) searchSegment() error {
	if !s.prepareSegment() {
		return nil
	}
	documentCount, size := uint32(s.source.segment.GetDocumentCount()), uint32(minWindowSize)
	for start := uint32(0); start < documentCount; size = min(2*size, maxWindowSize) {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		end := min(start+size, documentCount)
		if err := s.searchWindow(start, end); err != nil {
			return err
		}
		start = end
		// Skip the windows between the postings of a rare required term.
		if lead := &s.probeOrder[0].cursor; s.isConjunctive && lead.GetPostingCount() < int(documentCount/maxWindowSize)+segment.BlockSize {
			start = lead.Seek(end)
		}
	}
	return nil
}

func (s *searcher) searchWindow(start, end uint32) error {
	threshold, totalBound, driverCount := s.collector.threshold, 0.0, 0
	for i := len(s.probeOrder) - 1; i >= 0; i-- {
		term := s.probeOrder[i]
		term.followingBound, term.windowBound = totalBound, term.computeWindowBound(start, end)
		totalBound += term.windowBound
		if driverCount == 0 && totalBound >= threshold {
			driverCount = i + 1
		}
	}
	if driverCount == 0 {
		return nil
	}
	if s.isConjunctive {
		driverCount = 1
	}
	precedingBound := 0.0
	for _, term := range s.probeOrder[:driverCount] {
		s.accumulateTerm(term, start, end, precedingBound+term.followingBound)
		precedingBound += term.windowBound
	}
	probedBound := s.probeOrder[driverCount-1].followingBound
	for wordIndex, word := range s.window.candidates[:(end-start+63)/64] {
		s.window.candidates[wordIndex] = 0
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % maxWindowSize
			bound := s.window.bounds[offset]
			s.window.bounds[offset] = 0
			if bound+probedBound >= s.collector.threshold {
				if err := s.evaluateDocument(start+offset, driverCount, bound); err != nil {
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

// accumulateTerm adds the term's posting bounds to the window [start, end). It skips a block whose
// documents stay below the threshold even with otherBound, the bound of all other terms.
func (s *searcher) accumulateTerm(term *termScorer, start, end uint32, otherBound float64) {
	source := s.source.segment
	for block, limit := term.findBlocks(start, end); block < limit; block++ {
		if term.getBlockBound(block)+otherBound < s.collector.threshold {
			continue
		}
		postings := term.cursor.LoadPostings(block)
		for i, document := range postings.Documents {
			if document < start {
				continue
			}
			if document >= end {
				break
			}
			titleLength, maxChunkLength := source.GetLengths(document)
			title, chunk := term.computePostingBounds(postings.Get(i), titleLength, maxChunkLength)
			offset := (document - start) % maxWindowSize
			s.window.bounds[offset] += title + chunk
			s.window.candidates[offset/64] |= 1 << (offset % 64)
		}
	}
}
