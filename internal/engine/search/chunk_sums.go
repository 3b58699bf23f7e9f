package search

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	minCellSize = 16
	// incrementBatchSize bounds the positions whose increments are in memory. Each has one for every chunk that contains it.
	incrementBatchSize = 1 << 12
)

// chunkSummer sums the weights of lists by chunk, since the sum of their best chunks bounds a long document poorly.
type chunkSummer struct {
	source      *segment.Segment
	windowStart uint32
	first, end  uint32      // the range of documents that is being summed
	lists       []*termList // from the rarest
	// positions and documents are parallel. They hold one list after another, for a range of documents.
	positions, documents []uint32
	limits               []int // of each list

	// roughSums bounds each document of the window as if all its terms were in one chunk.
	roughSums  [windowSize]float32
	candidates [windowSize / 64]uint64
	granules   segment.GranuleSet

	increments segment.IncrementReader
	// A chunk can have millions of increments, whose rounding errors in a float32 sum would exceed boundMargin.
	chunkSums []float64
	// bestSums is by document, and addedSums is the part of it that the window's sums include.
	bestSums, addedSums [windowSize]float64
}

// sumChunks adds the score of s.summer.lists to the window's sums of the documents from windowStart to windowEnd. It
// may omit chunks that cannot lift a sum to minSum.
func (s *windowScanner) sumChunks(windowStart, windowEnd uint32, minSum float32) error {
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
	clear(c.addedSums[:windowEnd-windowStart])
	for first, end := range listRanges(source, windowStart, windowEnd, 8*rangePositionCount) {
		decodedCount := c.decodeLists(first, end, minSum)
		c.chunkSums, c.first, c.end = c.chunkSums[:0], first, end
		for i, list := range c.lists {
			s.addBestChunks(list, c.documents[c.limits[i]:c.limits[i+1]], c.positions[c.limits[i]:c.limits[i+1]])
		}
		if err := s.lookup.AddWork(decodedCount + positionCost*len(c.lists)); err != nil {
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
			if count := candidates.CountBits(); count < min(2*len(added), granuleDocumentCount/3) {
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
	for offset := range candidates.ListBits {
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
			count += candidates.GetBit(document - c.windowStart)
		}
		c.limits[i] = count
	}
}

// addBestChunks adds positions of list to the sums of their chunks, and raises the window's sums with the best of those.
// It stops once a checkpoint has failed.
func (s *windowScanner) addBestChunks(list *termList, documents, positions []uint32) {
	if len(positions) == 0 {
		return
	}
	c, sums := &s.summer, &s.window.sums
	// Chunks of one document that start in the same cell of positions share a sum, which only raises it.
	cellShift := bits.Len64(uint64(c.source.GetPositionCount())/(c.source.GetTotals().Chunks+1)|minCellSize) - 1
	start, factor := c.source.GetStart(c.first), boundMargin*list.term.chunk.factor
	if len(c.chunkSums) == 0 {
		c.chunkSums = resetSlice(c.chunkSums, int((c.source.GetStart(c.end)-start)>>cellShift+c.end-c.first))
	}
	for first := 0; first < len(positions); first += incrementBatchSize {
		end := min(first+incrementBatchSize, len(positions))
		increments := c.increments.ComputeIncrements(c.source, documents[first:end], positions[first:end], &s.saturations.Chunk)
		for _, next := range increments {
			best := &c.bestSums[(next.Document-c.windowStart)%windowSize]
			sum := &c.chunkSums[(next.ChunkStart-start)>>(cellShift&31)+next.Document-c.first]
			*sum += factor*float64(next.Saturation) + minBound
			// Non-negative floats are ordered like their bits, and an integer maximum needs no branch.
			*best = math.Float64frombits(max(math.Float64bits(*sum), math.Float64bits(*best)))
		}
		if s.lookup.AddWork(positionCost*len(increments)) != nil {
			return
		}
	}
	for _, document := range documents {
		offset := (document - c.windowStart) % windowSize
		sums[offset], c.addedSums[offset] = sums[offset]+float32(c.bestSums[offset]-c.addedSums[offset]), c.bestSums[offset]
	}
}
