package search

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/segment"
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
	start, end uint32 // documents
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
	if totalBound < s.collector.threshold {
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

// getThreshold returns the collector's threshold in the units of s.source.
func (s *searcher) getThreshold() int { return int(min(s.collector.threshold/s.unit, math.MaxInt32)) }

// searchSegment makes the competitive documents of s.source pending.
func (s *searcher) searchSegment() error {
	w, documentCount := &s.window, uint32(s.source.segment.GetDocumentCount())
	for w.end = 0; w.end < documentCount; {
		threshold, start := s.getThreshold(), w.end
		if err := s.ctx.Err(); err != nil || s.totalBound < threshold {
			return err
		}
		// Probes wait for memory once for many documents, but a low threshold should rise soon.
		end := start + min(documentCount-start, uint32(min(max(s.nextEvaluationCount-s.scannedCount, minScanCount), maxScanCount)))
		s.planRoles(threshold)
		s.prefetchAccumulated(start, end)
		for s.bounded = s.bounded[:0]; w.end < end && len(s.bounded) < windowSize; {
			w.start, w.end = w.end, min(w.end+windowSize, end)
			s.accumulateWindow(threshold)
			s.bounded = w.drainCandidates(s.bounded, threshold-s.probedBound)
		}
		s.bounded = s.filter.selectPlausible(s.source, s.bounded)
		if err := s.probeDocuments(threshold, int(w.end-start)); err != nil {
			return err
		}
	}
	return nil
}

// prefetchAccumulated loads the accumulated lists for the documents from start to end.
func (s *searcher) prefetchAccumulated(start, end uint32) {
	for _, term := range s.probeOrder {
		if term.role >= titleRole {
			term.impacts.AddTitles(&s.prefetcher, start, end)
		}
		if term.role == fullRole {
			term.impacts.AddChunks(&s.prefetcher, start, end)
		}
	}
	s.prefetcher.LoadAll()
}

func (s *searcher) accumulateWindow(threshold int) {
	for _, term := range s.probeOrder {
		// A document needs this much from the term, even with the highest bounds of all others.
		needed := threshold - (s.totalBound - term.getTitleBound() - term.getChunkBound())
		if term.role >= titleRole && len(term.impacts.Titles) > 0 {
			s.window.addTitles(term, needed-term.getChunkBound())
		}
		if term.role == fullRole {
			s.window.addChunks(term, needed)
		}
	}
}

// drainCandidates empties the window, and appends its candidates whose bound is at least minBound to
// documents, which must have the capacity for a whole window.
func (w *window) drainCandidates(documents []boundedDocument, minBound int) []boundedDocument {
	drained, count := (*[windowSize]boundedDocument)(documents[len(documents):][:windowSize]), uint(0)
	for wordIndex, word := range w.candidates[:(w.end-w.start+63)/64] {
		w.candidates[wordIndex] = 0
		for ; word != 0; word &= word - 1 {
			offset := uint32(64*wordIndex+bits.TrailingZeros64(word)) % windowSize
			drained[count%windowSize] = boundedDocument{w.start + offset, w.bounds[offset]}
			count += isAtLeast(int(w.bounds[offset]), minBound)
			w.bounds[offset] = 0
		}
	}
	return documents[:len(documents)+int(count)]
}

// isAtLeast returns 1 if value >= limit and otherwise 0, without a branch.
func isAtLeast(value, limit int) uint { return uint(limit-1-value) >> 63 }

func (w *window) addBound(offset, bound uint32) {
	offset %= windowSize
	w.bounds[offset] += bound
	w.candidates[offset/64] |= 1 << (offset % 64)
}

// addTitles adds the term's title bounds of at least minBound.
func (w *window) addTitles(term *termScorer, minBound int) {
	titles, step := term.impacts.Titles, term.titleStep
	index := titles.FindIndex(term.titleIndex, w.start)
	for ; index < titles.GetCount(); index++ {
		document, impact := titles.Get(index)
		if document >= w.end {
			break
		}
		if int(impact*step) >= minBound {
			w.addBound(document-w.start, impact*step)
		}
	}
	term.titleIndex = index
}

// impactFilter selects impacts, eight at a time.
type impactFilter uint64

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// newImpactFilter selects every impact with the title flag, and those others whose bound may be at
// least minBound. It never selects 0.
func newImpactFilter(minBound int, step uint32) impactFilter {
	minLevel := min(max(minBound/(2*int(max(step, 1))), 1), 128)
	return impactFilter(128-minLevel) * lowBits
}

// selectImpacts sets the highest bit of each selected byte among impacts[index:index+8].
func (f impactFilter) selectImpacts(impacts []byte, index int) uint64 {
	word := binary.LittleEndian.Uint64(impacts[index : index+8])
	return (word>>1&^highBits + uint64(f) | word<<7) & highBits
}

// selectGroup returns a bit for each of the first 64 impacts, which is set if it is selected.
func (f impactFilter) selectGroup(impacts []byte) (selected uint64) {
	const gatherHighBits = 0x0002040810204081
	count := min(len(impacts), 64)
	for index := 0; index < count; index += 8 {
		selected |= f.selectImpacts(impacts, index) * gatherHighBits >> 56 << (index & 63)
	}
	return selected & (math.MaxUint64 >> (uint(64-count) & 63))
}

// addChunks adds the term's chunk bounds, except those below minBound of documents that lack it in the title.
func (w *window) addChunks(term *termScorer, minBound int) {
	filter, step := newImpactFilter(minBound, term.chunkStep), term.chunkStep
	if term.impacts.IsDense {
		impacts := term.impacts.Chunks[w.start:w.end]
		for first := 0; first < len(impacts); first += 64 {
			selected := filter.selectGroup(impacts[first:])
			w.candidates[first%windowSize/64] |= selected
			for ; selected != 0; selected &= selected - 1 {
				offset := first + bits.TrailingZeros64(selected)
				w.bounds[offset%windowSize] += uint32(impacts[offset]) * step
			}
		}
		return
	}
	cursor := &term.cursor
	for block, last := cursor.FindBlock(w.start), cursor.FindBlock(w.end-1); block <= last; block++ {
		impacts := term.impacts.Chunks[block*segment.BlockSize : min((block+1)*segment.BlockSize, len(term.impacts.Chunks))]
		selected := filter.selectGroup(impacts)
		if selected == 0 {
			continue
		}
		for documents := cursor.LoadDocuments(block); selected != 0; selected &= selected - 1 {
			index := bits.TrailingZeros64(selected)
			if offset := documents[index] - w.start; offset < w.end-w.start {
				w.addBound(offset, uint32(impacts[index])*step)
			}
		}
	}
}
