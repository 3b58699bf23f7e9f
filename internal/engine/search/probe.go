package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// championBatchSize is the number of champions that are probed at a time.
const championBatchSize = 4096

// ruledOut is the bound of a document that cannot match, or that an earlier step has considered.
var ruledOut = math.Inf(-1)

// getMinPendingBound returns a little less than the bound of a competitive pendingDocument.
func (s *planner) getMinPendingBound() float64 {
	return s.collector.threshold - s.prefixBound - roundingSlack
}

// getMinTermScore returns a little less than the sum of the terms' weights in a competitive document of the current plan.
func (s *planner) getMinTermScore() float64 { return s.getMinPendingBound() / s.boostFactor }

// prober bounds some documents of the planner's current segment, by looking each up in the terms' lists.
type prober struct {
	*planner
	documents []uint32 // increasing
	// The terms add at most sums[i] + unprobedBound to the score of documents[i]. A probe moves a list's part from the latter to the
	// former. It never subtracts from a sum, so boundMargin covers its rounding.
	sums          []float32
	unprobedBound float64

	levelPairs []byte
	bounded    []pendingDocument
}

// resetSums must follow a change of s.documents. It leaves all of their bounds to unprobedBound.
func (s *prober) resetSums(unprobedBound float64) {
	s.sums, s.unprobedBound = resetSlice(s.sums, len(s.documents)), unprobedBound
}

// getMinSum returns what a competitive document has in s.sums.
func (s *prober) getMinSum() float32 { return float32(s.getMinTermScore() - s.unprobedBound) }

// countIfReached returns 1 if sum is at least minSum, and otherwise 0.
func countIfReached(sum, minSum float32) int { return int(^math.Float32bits(sum-minSum) >> 31) }

// removeUncompetitive is not part of the loops that load bounds, because loads do not overlap across a store
// whose address depends on them.
func (s *prober) removeUncompetitive() {
	documents, sums, minSum, count := s.documents, s.sums[:len(s.documents)], s.getMinSum(), 0
	for i, document := range documents {
		sum := sums[i]
		documents[count], sums[count] = document, sum
		count += countIfReached(sum, minSum)
	}
	s.documents = documents[:count]
}

// removeUnmasked removes the documents that are outside the mask of s.source.
func (s *prober) removeUnmasked() {
	if mask := s.getMask(len(s.documents)); mask != nil {
		documents, sums, count := s.documents, s.sums[:len(s.documents)], 0
		for i, document := range documents {
			documents[count], sums[count] = document, sums[i]
			count += mask.GetBit(document)
		}
		s.documents = documents[:count]
	}
}

// listBounded returns s.documents with their bounds. The result is valid until the next call.
func (s *prober) listBounded() []pendingDocument {
	s.bounded = extendSlice(s.bounded[:0], len(s.documents))
	bounded, sums := s.bounded[:len(s.documents)], s.sums[:len(s.documents)]
	for i, document := range s.documents {
		bounded[i] = pendingDocument{s.sourceIndex, document, s.unprobedBound + float64(sums[i])}
	}
	return bounded
}

// probeLists leaves the documents that remain competitive once each of lists but the known one has been probed, the cheapest first.
func (s *prober) probeLists(lists []*termList, known *termList) {
	s.lookup.Work += positionsPerSeek * len(s.documents) * len(lists)
	if s.filter.options.Candidates != nil && !s.isMaskNarrowed {
		for i, document := range s.documents {
			if !s.filter.isCandidate(s.source, document) {
				s.sums[i] = float32(ruledOut)
			}
		}
		s.removeUncompetitive()
	}
	for _, index := range s.query.ExcludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			s.addLevels(levels, &excludedLevelBounds)
		}
	}
	for _, list := range lists {
		if list != known && list.Levels != nil && len(s.documents) > 0 {
			s.probeLevels(list)
		}
	}
	for _, list := range lists {
		if list != known && list.Levels == nil && !list.readChampions && len(s.documents) > 0 {
			s.probeChampions(list)
		}
	}
	for _, list := range lists {
		if list != known && list.Levels == nil && len(s.documents) > 0 {
			s.probePositions(list)
		}
	}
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

// probeLevels replaces list.bound in the bound of each document by that of its level.
func (s *prober) probeLevels(list *termList) {
	s.unprobedBound -= list.bound
	s.addLevels(list.Levels, new(list.getProbeBounds()))
}

// addLevels adds bounds[level] to the sum of each document, and leaves the competitive ones.
func (s *prober) addLevels(levels segment.Levels, bounds *[segment.LevelCount]float32) {
	documents, minSum, count := s.documents, s.getMinSum(), 0
	s.levelPairs = extendSlice(s.levelPairs, len(documents))
	sums, pairs := s.sums[:len(documents)], s.levelPairs[:len(documents)]
	levels.Prefetch(documents)
	for i, document := range documents {
		pairs[i] = levels[document/2]
	}
	for i, document := range documents {
		sum := sums[i] + bounds[segment.GetPairedLevel(pairs[i], document)]
		documents[count], sums[count] = document, sum
		count += countIfReached(sum, minSum)
	}
	s.documents = documents[:count]
}

// probeChampions lowers list.bound in the bound of each document to its rest bound, and adds the excess of a champion.
func (s *prober) probeChampions(list *termList) {
	restBound, index := list.getRestBound(), 0
	s.unprobedBound += restBound - list.bound
	for i, document := range s.documents {
		if index = list.Champions.FindIndex(index, document); index == list.Champions.GetCount() {
			break
		} else if champion, impacts := list.Champions.Get(index); champion == document {
			s.sums[i] += float32(max(list.computeBound(impacts)-restBound, 0))
		}
	}
	s.removeUncompetitive()
}

// probePositions removes the rest bound of a sparse list from the bounds of the documents that lack it. It must follow probeChampions.
func (s *prober) probePositions(list *termList) {
	const absent, present = 0, 1
	deltas, r := [...]float32{present: float32(list.getRestBound())}, &s.reader
	if s.unprobedBound -= list.getRestBound(); list.isRequired {
		deltas[absent] = float32(ruledOut)
	}
	ranges, sums := r.findRanges(s.source.segment, s.documents), s.sums[:len(s.documents)]
	if list.IsScanCheaper(ranges[0], ranges[len(ranges)-1], 2*len(sums)) {
		r.scanned = list.AppendRange(r.scanned[:0], ranges[0], ranges[len(ranges)-1])
		const stride = 8
		for range stride {
			r.scanned = append(r.scanned, segment.NoPosition)
		}
		positions := r.scanned
		for i := range sums {
			for positions[stride-1] < ranges[2*i] {
				positions = positions[stride:]
			}
			sums[i] += deltas[(uint64(positions[countBelow(positions[:stride-1], ranges[2*i])])-uint64(ranges[2*i+1]))>>63]
		}
		s.removeUncompetitive()
		return
	}
	for first := 0; first < len(sums); first += maxBatchSize {
		for i := first; i < min(first+maxBatchSize, len(sums)); i++ {
			r.requests = append(r.requests, positionRequest{list: &list.PositionList, start: ranges[2*i], end: ranges[2*i+1]})
		}
		for i, request := range r.prefetchLists() {
			if list.HasPositionIn(request.start, request.end) {
				sums[first+i] += deltas[present]
			} else {
				sums[first+i] += deltas[absent]
			}
		}
		r.finishRequests()
	}
	s.removeUncompetitive()
}

// collectChampions sets s.documents to the champions from first to the returned end that are inside the mask and reach minScore with otherBound.
func (s *prober) collectChampions(list *termList, first int, otherBound, minScore float64) (end int) {
	end = min(first+championBatchSize, list.Champions.GetCount())
	champions := list.Champions.CutIndexes(first, end)
	s.documents = champions.SelectEntries(s.documents, list.titleStep, list.chunkStep, minScore-otherBound)
	if mask := s.getMask(len(s.documents)); mask != nil {
		s.documents = champions.RetainEntries(s.documents, mask)
	}
	s.sums, s.unprobedBound = extendSlice(s.sums, len(s.documents)), otherBound
	champions.DecodeEntries(s.documents, s.sums, list.titleStep, list.chunkStep)
	return end
}
