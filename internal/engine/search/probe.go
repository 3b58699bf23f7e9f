package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// ruledOut is the bound of a document that cannot match, or that an earlier step has considered.
var ruledOut = math.Inf(-1)

// getMinTermScore returns a little less than what the terms must add to the score of a competitive document.
func (s *planner) getMinTermScore() float64 {
	return s.collector.threshold - s.prefixBound - roundingSlack
}

// prober lowers the bounds of some documents of the planner's current segment, by looking each up in the terms' lists.
type prober struct {
	*planner
	bounded []pendingDocument       // in increasing order
	marked  [windowSize / 64]uint64 // of collectChampions
}

// probeDocuments returns the documents of s.bounded that remain competitive. Their bounds include that of each
// of lists but the known one, and it replaces these by the document's own, the cheapest first.
func (s *prober) probeDocuments(lists []*termList, known *termList) []pendingDocument {
	s.lookup.Work += positionsPerSeek * len(s.bounded) * len(lists)
	documents, minScore := s.selectPlausible(s.bounded), s.getMinTermScore()
	for _, index := range s.query.ExcludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			documents = slices.DeleteFunc(documents, func(next pendingDocument) bool {
				return levels.Get(next.document) != segment.AbsentLevel
			})
		}
	}
	documents = selectCompetitive(documents, minScore)
	for _, list := range lists {
		if list != known && list.Levels != nil && len(documents) > 0 {
			list.probeLevels(documents)
			documents = selectCompetitive(documents, minScore)
		}
	}
	for _, list := range lists {
		if list != known && list.Levels == nil && !list.readChampions && len(documents) > 0 {
			list.probeChampions(documents)
			documents = selectCompetitive(documents, minScore)
		}
	}
	for _, list := range lists {
		if list != known && list.Levels == nil && len(documents) > 0 {
			s.probePositions(list, documents)
			documents = selectCompetitive(documents, minScore)
		}
	}
	return documents
}

// selectCompetitive is not part of the loops that load bounds, because loads do not overlap across a store
// whose address depends on them.
func selectCompetitive(documents []pendingDocument, minScore float64) []pendingDocument {
	var count uint64
	for _, next := range documents {
		documents[count] = next
		count += ^math.Float64bits(next.bound-minScore) >> 63
	}
	return documents[:count]
}

// getProbeBounds is getLevelBounds with the levels ruled out that no further step need consider.
func (l *termList) getProbeBounds() [segment.LevelCount]float32 {
	bounds := *l.getLevelBounds()
	if l.isRequired {
		bounds[segment.AbsentLevel] = float32(ruledOut)
	}
	for level := segment.RestLevel + 1; level < len(bounds) && l.readChampions; level++ {
		bounds[level] = float32(ruledOut)
	}
	return bounds
}

// probeLevels replaces l.bound in the bound of each of documents by that of its level.
func (l *termList) probeLevels(documents []pendingDocument) {
	bounds, levels, oldBound := l.getProbeBounds(), l.Levels, l.bound
	for i := range documents {
		documents[i].bound += float64(bounds[levels.Get(documents[i].document)]) - oldBound
	}
}

// probeChampions replaces l.bound in the bound of each of increasing documents by what the champions say.
func (l *termList) probeChampions(documents []pendingDocument) {
	restDelta, index := l.getRestBound()-l.bound, 0
	for i := range documents {
		next := &documents[i]
		next.bound += restDelta
		if index = l.Champions.FindIndex(index, next.document); index < l.Champions.GetCount() {
			if document, impacts := l.Champions.Get(index); document == next.document {
				next.bound += l.computeBound(impacts) - l.getRestBound()
			}
		}
	}
}

// probePositions lowers the bounds of the documents that lack a sparse term. It must follow probeChampions.
func (s *prober) probePositions(list *termList, documents []pendingDocument) {
	absentDelta, r := -list.getRestBound(), &s.reader
	if list.isRequired {
		absentDelta = ruledOut
	}
	ranges := r.findRanges(s.source.segment, documents)
	if list.IsScanCheaper(ranges[0], ranges[len(ranges)-1], 2*len(documents)) {
		r.scanned = list.AppendRange(r.scanned[:0], ranges[0], ranges[len(ranges)-1])
		const stride = 8
		for range stride {
			r.scanned = append(r.scanned, segment.NoPosition)
		}
		positions := r.scanned
		for i := range documents {
			for positions[stride-1] < ranges[2*i] {
				positions = positions[stride:]
			}
			deltas := [...]float64{absentDelta, 0}
			documents[i].bound += deltas[(uint64(positions[countBelow(positions[:stride-1], ranges[2*i])])-uint64(ranges[2*i+1]))>>63]
		}
		return
	}
	for first := 0; first < len(documents); first += maxBatchSize {
		for i := first; i < min(first+maxBatchSize, len(documents)); i++ {
			r.requests = append(r.requests, positionRequest{list: &list.PositionList, start: ranges[2*i], end: ranges[2*i+1]})
		}
		for i, request := range r.prefetchLists() {
			if !list.HasPositionIn(request.start, request.end) {
				documents[first+i].bound += absentDelta
			}
		}
		r.finishRequests()
	}
}

// collectChampions sets s.bounded to the champions from first to the returned end that reach minScore with otherBound.
func (s *prober) collectChampions(list *termList, first int, otherBound, minScore float64) (end int) {
	marked := documentSet(s.marked[:min(len(s.marked), (list.Champions.GetCount()-first+63)/64)])
	count := list.Champions.MarkCompetitive(marked, first, list.titleStep, list.chunkStep, minScore-otherBound)
	s.bounded = s.bounded[:0]
	if mask := s.getMask(marked.CountBits()); mask != nil {
		list.Champions.RetainDocuments(marked, first, mask)
	}
	for index := range marked.ListBits {
		document, impacts := list.Champions.Get(first + int(index))
		s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, document, otherBound + list.computeBound(impacts)})
	}
	return first + count
}
