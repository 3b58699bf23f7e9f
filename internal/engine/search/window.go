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
	// With more terms, the sum of the dense ones' best chunks rules out no long document, so they too are summed by chunk.
	maxLeveledTermCount = 200
)

// window sums the bounds of consecutive documents.
type window struct {
	sums       [windowSize]float32
	candidates [windowSize / 64]uint64
	order      []*termList // from the lowest bound for its cost
}

// excludedLevelBounds rules out the documents that have a term.
var excludedLevelBounds = func() (bounds [segment.LevelCount]float32) {
	for level := 1; level < len(bounds); level++ {
		bounds[level] = float32(ruledOut)
	}
	return bounds
}()

// searchWindows considers every document of s.source, by MaxScore: the lists that cannot make a document
// competitive by themselves are probed, and only for the documents that the sum of the others proposes.
func (s *searcher) searchWindows() error {
	w, documentCount := &s.window, s.source.segment.GetDocumentCount()
	w.order = append(w.order[:0], s.lists...)
	slices.SortFunc(w.order, func(left, right *termList) int {
		return cmp.Compare(left.bound*right.getScanCost(documentCount), right.bound*left.getScanCost(documentCount))
	})
	for first, size := 0, 0; first < documentCount && sumBounds(w.order) >= s.getMinTermScore(); first += size {
		if size = windowSize; s.collector.threshold == 0 && first == 0 {
			size = firstWindowSize
		}
		size = min(size, documentCount-first)
		if err := s.searchWindow(uint32(first), uint32(first+size)); err != nil {
			return err
		}
	}
	return nil
}

// countProbedLists returns the number of leading lists of s.window.order that are not summed.
func (s *searcher) countProbedLists() (count int) {
	order, maxBound := s.window.order, s.getMinTermScore()
	if len(order) > maxSteppedTermCount {
		maxBound *= longQueryProbedShare
	}
	for ; count < len(order)-1 && !order[count].term.isRequired && order[count].bound < maxBound; count++ {
		maxBound -= order[count].bound
	}
	return count
}

func (s *searcher) searchWindow(first, end uint32) error {
	w, probedCount := &s.window, s.countProbedLists()
	candidates := documentSet(w.candidates[:(end-first+63)/64])
	clear(w.sums[:64*len(candidates)])
	sums := w.sums[:(end-first+segment.LevelGroupSize-1)&^(segment.LevelGroupSize-1)]
	for _, index := range s.query.excludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			levels.AddBounds(sums, first, &excludedLevelBounds)
		}
	}
	if len(w.order) > maxSteppedTermCount {
		s.filter.ruleOutImplausible(s.source, first, w.sums[:end-first])
	}
	s.summer.lists, s.summer.leveled = s.summer.lists[:0], s.summer.leveled[:0]
	for i := probedCount; i < len(w.order); i++ {
		if list := w.order[i]; list.Levels != nil && (len(w.order) <= maxLeveledTermCount || list.term.isRequired ||
			list.term.chunk.factor < 1) {
			list.Levels.AddBounds(sums, first, new(list.getProbeBounds()))
			s.summer.leveled = append(s.summer.leveled, list)
		} else {
			s.summer.lists = append(s.summer.lists, list)
		}
	}
	probedBound := sumBounds(w.order[:probedCount])
	minSum := float32(max((s.getMinTermScore()-probedBound)*(1-boundTolerance), minBound/2))
	if len(s.summer.lists) > 0 {
		if err := s.sumChunks(first, end, minSum); err != nil {
			return err
		}
	}
	segment.MarkSums(candidates, w.sums[:], minSum)
	s.bounded = s.bounded[:0]
	for offset := range candidates.listDocuments {
		s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, first + offset, probedBound + float64(w.sums[offset])})
	}
	return s.addPending(s.probeDocuments(w.order[:probedCount], nil))
}
