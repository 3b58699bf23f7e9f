package search

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const minCellSize = 16

// chunkSummer sums the weights of lists by chunk, since the sum of their best chunks bounds a long document poorly.
type chunkSummer struct {
	source      *segment.Segment
	windowStart uint32
	lists       []*termList // from the rarest
	// positions and documents are parallel. They hold one list after another, for a range of documents.
	positions, documents []uint32
	limits               []int // of each list

	// roughSums bounds each document of the window as if all its terms were in one chunk.
	roughSums  [windowSize]float32
	candidates [windowSize / 64]uint64
	granules   segment.GranuleSet

	increments segment.IncrementReader
	chunkSums  []float32
	bestSums   [windowSize]float32 // by document
}

// sumChunks adds the score of s.summer.lists to the window's sums of the documents from windowStart to windowEnd. It
// may omit chunks that cannot lift a sum to minSum.
func (s *searcher) sumChunks(windowStart, windowEnd uint32, minSum float32) error {
	c, sums, source := &s.summer, &s.window.sums, s.source.segment
	copy(c.roughSums[:], sums[:windowEnd-windowStart])
	for _, list := range c.lists {
		for i := list.Champions.FindIndex(0, windowStart); i < list.Champions.GetCount() && !list.readChampions; i++ {
			document, impacts := list.Champions.Get(i)
			if document >= windowEnd {
				break
			}
			sums[document-windowStart] += float32(float64(impacts.Title) * list.titleStep)
			c.roughSums[document-windowStart] += float32(max(list.computeBound(impacts)-list.getRestBound(), 0))
		}
	}
	c.source, c.windowStart = source, windowStart
	defer func() { c.source = nil }()
	slices.SortFunc(c.lists, func(left, right *termList) int { return cmp.Compare(left.GetCount(), right.GetCount()) })
	clear(c.bestSums[:windowEnd-windowStart])
	for first, end := range listRanges(source, windowStart, windowEnd, 8*rangePositionCount) {
		decodedCount := c.decodeLists(first, end, minSum)
		if len(c.positions) > 0 {
			c.addBestChunks(source, &s.saturations, first, end, sums[first-windowStart:], c.bestSums[first-windowStart:])
		}
		if err := s.lookup.addWork(decodedCount + positionCost*(len(c.positions)+len(c.lists))); err != nil {
			return err
		}
	}
	return nil
}

// decodeLists sets c.positions to those of the documents from first to end whose rough sums reach minSum. Finding
// a position's document costs most, so it drops the positions of documents that the earlier lists have ruled out.
func (c *chunkSummer) decodeLists(first, end uint32, minSum float32) (decodedCount int) {
	remainingBound, positionCount := 0.0, 0
	for _, list := range c.lists {
		remainingBound, positionCount = remainingBound+list.getRestBound(), positionCount+list.GetCount()
	}
	if 2*positionCount > c.source.GetDocumentCount() {
		c.source.PrefetchDocuments(first, end)
	}
	candidates, granuleDocumentCount := documentSet(c.candidates[:(end-c.windowStart+63)/64]), int(end-first)
	c.positions, c.limits, c.granules = c.positions[:0], append(c.limits[:0], 0), c.granules[:0]
	for _, list := range c.lists {
		offset := len(c.positions)
		c.positions = list.AppendRange(c.positions, c.source.GetStart(first), c.source.GetStart(end))
		added := c.positions[offset:]
		if decodedCount += len(added); len(added) > len(candidates) {
			segment.MarkSums(candidates, c.roughSums[:], minSum-float32(remainingBound))
			if count := candidates.countDocuments(); count < min(2*len(added), granuleDocumentCount/3) {
				c.selectGranules(candidates, end)
				granuleDocumentCount = count
			}
		}
		if len(c.granules) > 0 {
			added = c.granules.SelectPositions(c.source, added)
		}
		c.positions, c.documents = c.positions[:offset+len(added)], extendSlice(c.documents, offset+len(added))
		c.addRoughBound(c.source.FindDocuments(c.documents[offset:], added), float32(list.getRestBound()))
		c.limits, remainingBound = append(c.limits, len(c.positions)), remainingBound-list.getRestBound()
	}
	if len(c.positions) > len(candidates) {
		segment.MarkSums(candidates, c.roughSums[:], minSum)
		c.selectCandidates(candidates)
	}
	return decodedCount
}

func (c *chunkSummer) selectGranules(candidates documentSet, end uint32) {
	c.granules.Reset(c.source)
	for offset := range candidates.listDocuments {
		if document := c.windowStart + offset; document < end {
			c.granules.AddDocument(c.source, document)
		}
	}
}

// addRoughBound adds bound once for each of documents, which never decrease.
func (c *chunkSummer) addRoughBound(documents []uint32, bound float32) {
	bounds, last := [...]float32{0, bound}, c.windowStart-1
	for _, document := range documents {
		c.roughSums[(document-c.windowStart)%windowSize] += bounds[(last-document)>>31]
		last = document
	}
}

func (c *chunkSummer) selectCandidates(candidates documentSet) {
	positions, documents, index, count := c.positions, c.documents[:len(c.positions)], 0, 0
	for i, limit := range c.limits {
		for ; index < limit; index++ {
			document := documents[index]
			positions[count], documents[count] = positions[index], document
			count += candidates.getBit(document - c.windowStart)
		}
		c.limits[i] = count
	}
}

// addBestChunks raises bestSums, and sums by as much. Both start with the document first.
func (c *chunkSummer) addBestChunks(source *segment.Segment, saturations *segment.FieldSaturations, first, end uint32, sums, bestSums []float32) {
	// Chunks of one document that start in the same cell of positions share a sum, which only raises it.
	cellShift := bits.Len64(uint64(source.GetPositionCount())/(source.GetTotals().Chunks+1)|minCellSize) - 1
	start := source.GetStart(first)
	c.chunkSums = resetSlice(c.chunkSums, int((source.GetStart(end)-start)>>cellShift+end-first))
	for i, list := range c.lists {
		factor := float32(boundMargin * list.term.chunk.factor)
		documents, positions := c.documents[c.limits[i]:c.limits[i+1]], c.positions[c.limits[i]:c.limits[i+1]]
		for _, next := range c.increments.ComputeIncrements(source, documents, positions, &saturations.Chunk) {
			offset := next.Document - first
			sum := &c.chunkSums[(next.ChunkStart-start)>>(cellShift&31)+offset]
			*sum += factor*next.Saturation + minBound
			// Non-negative floats are ordered like their bits, and an integer maximum needs no branch.
			best := math.Float32frombits(max(math.Float32bits(*sum), math.Float32bits(bestSums[offset])))
			sums[offset], bestSums[offset] = sums[offset]+(best-bestSums[offset]), best
		}
	}
}
