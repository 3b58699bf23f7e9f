package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// ruledOut is the bound of a document that cannot match, or that an earlier step has considered.
var ruledOut = math.Inf(-1)

// getMinTermScore returns a little less than what the terms must add to the score of a competitive document.
func (s *searcher) getMinTermScore() float64 {
	return s.collector.threshold - s.prefixBound - roundingSlack
}

// probeDocuments makes the documents of s.bounded pending that remain competitive. Their bounds include that
// of each of lists but the known one, and it replaces these by the document's own, the cheapest first.
func (s *searcher) probeDocuments(lists []*termList, known *termList) error {
	documents, minScore := s.bounded, s.getMinTermScore()
	for _, index := range s.query.excludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			documents = slices.DeleteFunc(documents, func(next pendingDocument) bool { return levels.Get(next.document) != segment.AbsentLevel })
		}
	}
	documents = selectCompetitive(documents, minScore)
	for _, list := range lists {
		if list != known && list.Levels != nil && len(documents) > 0 {
			list.probeLevels(documents)
			documents = selectCompetitive(documents, minScore)
		}
	}
	documents = s.filter.selectPlausible(s.source, documents)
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
	s.pending = append(s.pending, documents...)
	s.consideredCount += len(s.bounded)
	if err := s.lookup.addWork(positionsPerSeek * len(s.bounded) * len(lists)); err != nil || s.usesMatchSet {
		return err
	}
	// Each evaluation raises the threshold, but most documents that enter the page early are displaced later.
	if len(s.pending) < maxPendingCount && (len(s.pending) < 4*s.collector.limit || s.consideredCount < s.nextEvaluationCount) {
		return nil
	}
	s.nextEvaluationCount = consideredGrowth * s.consideredCount
	return s.evaluatePending()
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
	if l.term.isRequired {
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
func (s *searcher) probePositions(list *termList, documents []pendingDocument) {
	absentDelta, r := -list.getRestBound(), &s.reader
	if list.term.isRequired {
		absentDelta = ruledOut
	}
	for batch := range slices.Chunk(documents, maxBatchSize) {
		for _, next := range batch {
			r.requests = append(r.requests, positionRequest{segment: s.source.segment, list: &list.PositionList, document: next.document})
		}
		for i, request := range r.prefetchRequests() {
			if !list.HasPositionIn(request.start, request.end) {
				batch[i].bound += absentDelta
			}
		}
		r.finishRequests()
	}
}
