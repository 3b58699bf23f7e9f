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
	// The closer the bound of the probed lists is to the threshold, the fewer documents the summed ones
	// rule out. With many terms, the further probes cost more than summing another list.
	longQueryProbedShare = 0.1
	// windowCost is the fixed cost of a window for each list, in nanoseconds.
	windowCost = 150
	// With more terms, the sum of the dense ones' best chunks rules out no long document, so they too are summed by chunk.
	maxLeveledTermCount = 200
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

	window       window
	scan         chunkScan   // with chunk lists
	summer       chunkSummer // without them
	chunkBuilder segment.ChunkListBuilder
}

// searchWindows considers every document of s.source, by MaxScore: the lists that cannot make a document
// competitive by themselves are probed, and only for the documents that the sum of the others proposes.
func (s *windowScanner) searchWindows() error {
	w, source := &s.window, s.source.segment
	sumsByChunk, err := s.loadChunkLists()
	if err != nil {
		return err
	}
	w.order = append(w.order[:0], s.lists...)
	for _, list := range w.order {
		if sumsByChunk {
			list.scanPriority = list.getChunkBound()
		} else {
			list.scanPriority = list.bound / list.getScanCost(source)
		}
	}
	slices.SortFunc(w.order, func(left, right *termList) int { return cmp.Compare(left.scanPriority, right.scanPriority) })
	searchWindow, countProbedLists := s.searchWindow, s.countProbedLists
	if sumsByChunk {
		searchWindow, countProbedLists = s.scanChunks, s.countProbedChunkLists
	}
	for _, readable := range s.listReadableRanges(int(s.estimateScanCost(sumsByChunk)), windowCost*len(w.order)) {
		for window := (documentRange{end: readable.first}); window.end < readable.end && sumBounds(w.order) >= s.getMinTermScore(); {
			window = s.cutWindow(window.end, readable.end, sumsByChunk)
			probedCount := countProbedLists()
			if err := searchWindow(window, w.order[:probedCount], w.order[probedCount:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutWindow returns the first window of the documents from first to end.
func (s *windowScanner) cutWindow(first, end uint32, sumsByChunk bool) documentRange {
	source, size := s.source.segment, uint32(windowSize)
	if !sumsByChunk && s.collector.threshold == 0 && first == 0 {
		size = firstWindowSize
	}
	for sumsByChunk && size > 64 && source.GetFirstChunk(min(first+size, end))-source.GetFirstChunk(first) > maxWindowChunks {
		size /= 2
	}
	return documentRange{first, min(first+size, end)}
}

// countProbedLists returns the number of leading lists of s.window.order that are not summed.
func (s *windowScanner) countProbedLists() (count int) {
	order, maxBound := s.window.order, s.getMinTermScore()
	if len(order) > maxSteppedTermCount {
		maxBound *= longQueryProbedShare
	}
	for ; count < len(order)-1 && !order[count].isRequired && order[count].bound < maxBound; count++ {
		maxBound -= order[count].bound
	}
	return count
}

// searchWindow is scanChunks without chunk lists.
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
	if deltas := [...]float32{float32(ruledOut), 0}; len(w.order) > maxSteppedTermCount && s.mask != nil {
		for offset := range end - first {
			sums[offset] += deltas[s.mask.GetBit(first+offset)]
		}
	}
	s.summer.lists, s.summer.leveled = s.summer.lists[:0], s.summer.leveled[:0]
	for _, list := range summed {
		if list.Levels != nil && (len(w.order) <= maxLeveledTermCount || list.isRequired ||
			list.term.chunk.factor < 1) {
			list.Levels.AddBounds(sums, first, new(list.getProbeBounds()))
			s.summer.leveled = append(s.summer.leveled, list)
		} else {
			s.summer.lists = append(s.summer.lists, list)
		}
	}
	probedBound := sumBounds(probed)
	minSum := float32(max((s.getMinTermScore()-probedBound)*(1-boundTolerance), minBound/2))
	if len(s.summer.lists) > 0 {
		if err := s.sumChunks(first, end, minSum); err != nil {
			return err
		}
	}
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
