package search

import (
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// A segment is searched in windows of consecutive documents, by MaxScore over the terms' impacts. The
// lists that planRoles selects add bounds to the window's documents, and the others are probed only for
// documents whose bound can still reach the threshold. Bounds are integers, so their sums are exact.
const (
	windowSize = 8192
	// These limit the documents whose windows are probed together.
	minScanCount, maxScanCount = 1024, 8 * windowSize
	// unitsPerSegment is the sum of the highest bounds of all terms, before they are rounded up.
	unitsPerSegment = 1 << 30
)

// window accumulates bounds. Its arrays are zero between windows.
type window struct {
	bounds     [windowSize]uint32
	candidates [windowSize / 64]uint64
}

// boundedDocument is a document of the window.
type boundedDocument struct {
	document uint32
	// bound is that of the lists that have been accumulated or probed, in units.
	bound uint32
}

// loadImpacts prepares the terms' bounds in s.source, and reports whether a document can reach the threshold.
func (s *searcher) loadImpacts() bool {
	// Loading a rare term's impacts reads its postings, which its factors alone may rule out.
	totalBound := 0.0
	for _, term := range s.probeOrder {
		totalBound += term.chunk.factor + term.title.factor*float64(min(term.cursor.GetTitleCount(), 1))
	}
	if totalBound < s.getMinTermScore() {
		return false
	}
	totalBound = 0
	for _, term := range s.probeOrder {
		term.impacts.Load(&term.cursor, &s.saturations)
		totalBound += term.chunk.factor*term.impacts.ChunkStep + term.title.factor*term.impacts.TitleStep
	}
	s.unit, s.totalBound, s.plannedThreshold = max(segment.MaxImpact*totalBound/unitsPerSegment, math.SmallestNonzeroFloat32), 0, -1
	for _, term := range s.probeOrder {
		term.titleStep = uint32(math.Ceil(term.title.factor * term.impacts.TitleStep / s.unit))
		term.chunkStep = uint32(math.Ceil(term.chunk.factor * term.impacts.ChunkStep / s.unit))
		term.titleIndex = 0
		s.totalBound += term.getTitleBound() + term.getChunkBound()
	}
	return true
}

func (t *termScorer) getTitleBound() int { return segment.MaxImpact * int(t.titleStep) }
func (t *termScorer) getChunkBound() int { return segment.MaxImpact * int(t.chunkStep) }

// getMinTermScore returns what the terms must add to the score of a competitive document.
func (s *searcher) getMinTermScore() float64 { return max(s.collector.threshold-s.prefixBound, 0) }

// getThreshold returns getMinTermScore in the units of s.source.
func (s *searcher) getThreshold() int { return int(min(s.getMinTermScore()/s.unit, math.MaxInt32)) }

// searchSegment makes the competitive documents of s.source pending.
func (s *searcher) searchSegment() error {
	documentCount := uint32(s.source.segment.GetDocumentCount())
	for next := uint32(0); next < documentCount; {
		threshold, start := s.getThreshold(), next
		if err := s.lookup.passCheckpoint(); err != nil || s.totalBound < threshold {
			return err
		}
		// Probes wait for memory once for many documents, but a low threshold should rise soon.
		end := start + min(documentCount-start, uint32(min(max(s.nextEvaluationCount-s.scannedCount, s.scannedCount, minScanCount), maxScanCount)))
		s.planRoles(threshold)
		s.prefetchAccumulated(start, end)
		for s.bounded = s.bounded[:0]; next < end && len(s.bounded) < windowSize; next = min(next+windowSize, end) {
			s.collectWindow(next, min(next+windowSize, end), threshold)
		}
		s.bounded = s.filter.selectPlausible(s.source, s.bounded)
		if err := s.probeDocuments(threshold, int(next-start)); err != nil {
			return err
		}
	}
	return nil
}

// prefetchAccumulated loads the accumulated lists for the documents from start to end.
func (s *searcher) prefetchAccumulated(start, end uint32) {
	for _, term := range s.probeOrder {
		if term.role == titleRole || term.role == fullRole && s.accumulatedCount > 1 {
			term.impacts.AddTitles(&s.prefetcher, start, end)
		}
		if term.role == fullRole {
			term.impacts.AddChunks(&s.prefetcher, start, end)
		}
	}
	s.prefetcher.LoadAll()
}

// collectWindow appends the documents from start to end that are in an accumulated list, and whose
// bounds there leave a chance to reach threshold.
func (s *searcher) collectWindow(start, end uint32, threshold int) {
	for _, term := range s.probeOrder {
		// A document needs this much from the term, even with the highest bounds of all others.
		needed := threshold - (s.totalBound - term.getTitleBound() - term.getChunkBound())
		switch {
		case term.role == probedRole:
		case s.accumulatedCount > 1:
			s.collected = term.collectTitles(s.collected[:0], start, end, needed-term.getChunkBound())
			if term.role == fullRole {
				s.collected = term.collectChunks(s.collected, start, end, needed, 0)
			}
			s.window.addDocuments(s.collected, start)
		case term.role == fullRole:
			s.bounded = term.collectChunks(s.bounded, start, end, needed, uint32(term.getTitleBound()))
		default:
			s.bounded = term.collectTitles(s.bounded, start, end, needed-term.getChunkBound())
		}
	}
	if s.accumulatedCount > 1 {
		s.bounded = s.window.drainDocuments(s.bounded, start, end, threshold-s.probedBound)
	}
}

func (w *window) addDocuments(documents []boundedDocument, start uint32) {
	for _, next := range documents {
		offset := (next.document - start) % windowSize
		w.bounds[offset] += next.bound
		w.candidates[offset/64] |= 1 << (offset % 64)
	}
}

// drainDocuments empties the window, and appends its documents whose bound is at least minBound to
// documents, which must have the capacity for a whole window.
func (w *window) drainDocuments(documents []boundedDocument, start, end uint32, minBound int) []boundedDocument {
	drained, count := (*[windowSize]boundedDocument)(documents[len(documents):][:windowSize]), uint(0)
	candidates := w.candidates[:(end-start+63)/64]
	for wordIndex, word := range candidates {
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % windowSize
			drained[count%windowSize] = boundedDocument{start + offset, w.bounds[offset]}
			count += isAtLeast(int(w.bounds[offset]), minBound)
			w.bounds[offset] = 0
		}
	}
	clear(candidates)
	return documents[:len(documents)+int(count)]
}

// isAtLeast returns 1 if value >= limit and otherwise 0, without a branch.
func isAtLeast(value, limit int) uint { return uint(limit-1-value) >> 63 }
