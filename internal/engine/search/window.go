package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// windowSize is the number of consecutive documents whose bounds are summed at a time.
	windowSize = 4096
	// firstWindowSize is lower, because a search without a threshold should find one soon.
	firstWindowSize = 256
	// windowCost is the fixed cost of a window for each list, in nanoseconds.
	windowCost = 150
)

// window sums the bounds of consecutive documents.
type window struct {
	sums       [windowSize]float32
	candidates [windowSize / 64]uint64
	order      []*termList // from the lowest bound for its cost
}

// getSums returns those of documentCount documents, as Levels.AddBounds needs them.
func (w *window) getSums(documentCount uint32) []float32 {
	return w.sums[:(documentCount+segment.LevelGroupSize-1)&^(segment.LevelGroupSize-1)]
}

// excludedLevelBounds rules out the documents that have a term.
var excludedLevelBounds = func() (bounds [segment.LevelCount]float32) {
	for level := 1; level < len(bounds); level++ {
		bounds[level] = float32(ruledOut)
	}
	return bounds
}()

// windowScanner sums whole lists of the planner's current segment, one window at a time.
type windowScanner struct {
	*prober
	ranker *ranker

	window window
	chunks chunkScanner
}

// searchWindows considers every document of s.source, by MaxScore: the lists that cannot make a document
// competitive by themselves are probed, and only for the documents that the sum of the others proposes.
// It sums by chunk if there are many lists, or one without levels must be summed.
func (s *windowScanner) searchWindows() error {
	if s.hasManyTerms() && s.chunks.deferScan() {
		return nil
	} else if s.hasManyTerms() {
		return s.chunks.searchChunks()
	}
	w, scanCost := &s.window, 0.0
	w.order = append(w.order[:0], s.lists...)
	for _, list := range w.order {
		cost := list.getScanCost(s.source.segment)
		list.scanPriority, scanCost = list.bound/cost, scanCost+cost
	}
	slices.SortFunc(w.order, func(left, right *termList) int { return cmp.Compare(left.scanPriority, right.scanPriority) })
	if slices.ContainsFunc(w.order[s.countProbedLists():], func(list *termList) bool { return list.Levels == nil }) {
		return s.chunks.searchChunks()
	}
	for _, readable := range s.listReadableRanges(int(scanCost), windowCost*len(w.order)) {
		for window := (documentRange{end: readable.first}); window.end < readable.end && sumBounds(w.order) >= s.getMinTermScore(); {
			window = s.cutWindow(window.end, readable.end)
			probedCount := s.countProbedLists()
			if err := s.searchWindow(window, w.order[:probedCount], w.order[probedCount:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutWindow returns the first window of the documents from first to end.
func (s *windowScanner) cutWindow(first, end uint32) documentRange {
	if s.collector.threshold == 0 && first == 0 {
		return documentRange{first, min(firstWindowSize, end)}
	}
	return documentRange{first, min(first+windowSize, end)}
}

// countProbedLists returns the number of leading lists of s.window.order that are not summed.
func (s *windowScanner) countProbedLists() (count int) {
	order, maxBound := s.window.order, s.getMinTermScore()
	for ; count < len(order)-1 && !order[count].isRequired && order[count].bound < maxBound; count++ {
		maxBound -= order[count].bound
	}
	return count
}

// searchWindow considers the documents of window, by the levels of the summed lists and the probes of the others.
func (s *windowScanner) searchWindow(window documentRange, probed, summed []*termList) error {
	w, first, end := &s.window, window.first, window.end
	candidates := documentSet(w.candidates[:(end-first+63)/64])
	clear(w.sums[:64*len(candidates)])
	sums := w.getSums(end - first)
	for _, index := range s.query.ExcludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			levels.AddBounds(sums, first, &excludedLevelBounds)
		}
	}
	for _, list := range summed {
		list.Levels.AddBounds(sums, first, new(list.getProbeBounds()))
	}
	probedBound := sumBounds(probed)
	minSum := float32(max((s.getMinTermScore()-probedBound)*(1-boundTolerance), minBound/2))
	segment.MarkSums(candidates, w.sums[:], minSum)
	if s.mask != nil {
		candidates.RetainAll(s.mask[first/64:][:len(candidates)])
	}
	s.documents, s.sums, s.unprobedBound = s.documents[:0], s.sums[:0], probedBound
	for offset := range candidates.ListBits {
		s.documents, s.sums = append(s.documents, first+offset), append(s.sums, w.sums[offset])
	}
	count := len(s.documents)
	if s.mask == nil {
		s.removeUnmasked()
	}
	s.probeLists(probed, nil)
	return s.ranker.addPending(s.listBounded(), count)
}
