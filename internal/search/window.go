package search

import (
	"math/bits"

	"github.com/genswitch/genswitch/internal/segment"
)

// A segment is searched in windows of consecutive documents, by block-max MaxScore. The lists that
// planWindow selects add score bounds to the window's documents, and the others are probed only for
// documents whose bound can still reach the threshold.
const windowSize = 4096

// window accumulates bounds. Its arrays are zero between windows.
type window struct {
	start, end uint32 // documents
	bounds     [windowSize]float64
	candidates [windowSize / 64]uint64
}

// fieldBounds bounds a term's weight in the title and in any chunk.
type fieldBounds struct {
	title, chunk float64
}

func (b fieldBounds) getSum() float64 { return b.title + b.chunk }

// searchSegment offers the competitive documents of s.source to the collector.
func (s *searcher) searchSegment() error {
	w, documentCount := &s.window, uint32(s.source.segment.GetDocumentCount())
	for w.start = 0; w.start < documentCount; w.start = w.end {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		w.end = min(w.start+windowSize, documentCount)
		totalBound := s.planWindow()
		if totalBound < s.collector.threshold {
			continue
		}
		for _, term := range s.probeOrder {
			if term.role != probedRole {
				s.accumulateTerm(term, totalBound-term.windowBound.getSum())
			}
		}
		s.drainWindow(s.collector.threshold - s.setFollowingBounds())
		if err := s.evaluatePending(); err != nil {
			return err
		}
	}
	return nil
}

// drainWindow empties the window, and makes its candidates whose bound is at least minBound pending.
func (s *searcher) drainWindow(minBound float64) {
	w, pending := &s.window, s.pending[:0]
	for wordIndex, word := range w.candidates[:(w.end-w.start+63)/64] {
		w.candidates[wordIndex] = 0
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % windowSize
			if bound := w.bounds[offset]; bound >= minBound {
				pending = append(pending, pendingDocument{w.start + offset, bound})
			}
			w.bounds[offset] = 0
		}
	}
	s.pending = s.filter.selectPlausible(s.source, pending)
}

func (s *searcher) getBlockBound(t *termScorer, block int) fieldBounds {
	if block != t.boundedBlock {
		// Computing a bound costs as much as accumulating the block, so it pays only over several windows.
		var title, chunk segment.Bound
		if s.source.segment.GetDocumentCount() <= 2*windowSize {
			title, chunk = t.cursor.EstimateBlockBounds(block)
		} else {
			title, chunk = t.cursor.GetBlockBounds(block)
		}
		t.boundedBlock, t.blockBound = block, fieldBounds{t.title.computeBlockBound(title), t.chunk.computeBlockBound(chunk)}
	}
	return t.blockBound
}

// findBlocks returns the range of blocks that may hold documents in [start, end).
func (t *termScorer) findBlocks(start, end uint32) (first, limit int) {
	return t.cursor.FindBlock(start), min(t.cursor.FindBlock(end-1)+1, t.cursor.GetBlockCount())
}

// computeWindowBound bounds the term's contribution to the documents of the window.
func (s *searcher) computeWindowBound(t *termScorer) fieldBounds {
	first, limit := t.findBlocks(s.window.start, s.window.end)
	switch {
	case first >= limit:
		return fieldBounds{}
	case t.cursor.GetBlockCount() > 1:
		title, chunk := t.cursor.MergeBlockBounds(first, limit)
		return fieldBounds{t.title.computeBlockBound(title), t.chunk.computeBlockBound(chunk)}
	case s.source.segment.GetDocumentCount() > windowSize && t.cursor.Seek(s.window.start) >= s.window.end:
		return fieldBounds{}
	}
	return s.getBlockBound(t, 0)
}

// accumulateTerm adds the bounds of the term's role to the window. It skips a block whose documents
// stay below the threshold even with otherBound, the bound of all other terms.
func (s *searcher) accumulateTerm(term *termScorer, otherBound float64) {
	w, source := &s.window, s.source.segment
	for block, limit := term.findBlocks(w.start, w.end); block < limit; block++ {
		switch bound := s.getBlockBound(term, block); {
		case bound.getSum()+otherBound < s.collector.threshold:
		case term.role == fullRole:
			w.addChunks(term.cursor.LoadPostings(block), &term.chunk, source)
			fallthrough
		case bound.title > 0:
			documents, frequencies := term.cursor.LoadTitlePostings(block)
			w.addTitles(documents, frequencies, &term.title, source)
		}
	}
}

// addChunks is the innermost loop of a search, so it repeats computeChunkBound, which the compiler does not inline.
func (w *window) addChunks(postings segment.Postings, weight *fieldWeight, source *segment.Segment) {
	for i, document := range postings.Documents {
		offset := document - w.start
		if offset >= windowSize {
			continue
		}
		if frequency, peak := postings.Get(i).GetChunkBound(); frequency != 0 {
			_, maxChunkLength := source.GetLengths(document)
			w.bounds[offset] += weight.computeBound(float64(frequency), float64(peak), float64(maxChunkLength))
		}
		w.candidates[offset/64] |= 1 << (offset % 64)
	}
}

func (w *window) addTitles(documents, frequencies []uint32, weight *fieldWeight, source *segment.Segment) {
	for i, document := range documents {
		if offset := document - w.start; offset < windowSize {
			titleLength, _ := source.GetLengths(document)
			w.bounds[offset] += weight.computeWeight(frequencies[i], titleLength)
			w.candidates[offset/64] |= 1 << (offset % 64)
		}
	}
}
