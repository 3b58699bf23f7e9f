package search

import (
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	minCellSize = 16
	// From minFilteredListCount lists on, a sum by document rules out most positions for less than finding their chunks.
	minFilteredListCount = 3
)

// chunkSummer sums the weights of lists by chunk, since the sum of their best chunks bounds a long document poorly.
type chunkSummer struct {
	lists      []*termList
	positions  []uint32            // of all lists in a range of documents
	limits     []int               // of each list in positions
	documents  []uint32            // parallel to positions
	roughSums  [windowSize]float32 // by document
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
	clear(c.bestSums[:windowEnd-windowStart])
	for first, end := range listRanges(source, windowStart, windowEnd, 8*rangePositionCount) {
		if c.decodeLists(source, first, end); len(c.positions) == 0 {
			continue
		}
		if len(c.lists) >= minFilteredListCount && minSum > minBound {
			c.selectByDocument(windowStart, s.window.candidates[:], minSum)
		}
		c.addBestChunks(source, &s.saturations, first, end, sums[first-windowStart:], c.bestSums[first-windowStart:])
		if err := s.lookup.addWork(positionCost * (len(c.positions) + len(c.lists))); err != nil {
			return err
		}
	}
	return nil
}

func (c *chunkSummer) decodeLists(source *segment.Segment, first, end uint32) {
	c.positions, c.limits = c.positions[:0], append(c.limits[:0], 0)
	for _, list := range c.lists {
		c.positions = list.AppendRange(c.positions, source.GetStart(first), source.GetStart(end))
		c.limits = append(c.limits, len(c.positions))
	}
	if len(c.positions) > int(end-first)/4 {
		source.PrefetchDocuments(first, end)
	}
	c.documents = extendSlice(c.documents, len(c.positions))
	for i := range c.lists {
		source.FindDocuments(c.documents[c.limits[i]:], c.positions[c.limits[i]:c.limits[i+1]])
	}
}

// selectByDocument leaves the positions of the documents that would reach minSum with all their terms in one chunk.
func (c *chunkSummer) selectByDocument(windowStart uint32, selected documentSet, minSum float32) {
	positions, documents := c.positions, c.documents[:len(c.positions)]
	for i, list := range c.lists {
		bounds, last := [...]float32{0, float32(list.getRestBound())}, windowStart-1
		for _, document := range documents[c.limits[i]:c.limits[i+1]] {
			c.roughSums[(document-windowStart)%windowSize] += bounds[(last-document)>>31]
			last = document
		}
	}
	segment.MarkSums(selected, c.roughSums[:], minSum)
	index, count := 0, 0
	for i := range c.lists {
		for ; index < c.limits[i+1]; index++ {
			document := documents[index]
			positions[count], documents[count] = positions[index], document
			count += selected.getBit(document - windowStart)
		}
		c.limits[i+1] = count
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
