package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// markedChunk is a chunk whose sum includes that of its document.
type markedChunk struct {
	document uint32
	// A term is counted only from minLevel on. In a document of one chunk, the lower levels are tight bounds.
	minLevel    uint32
	extent      segment.PositionRange
	length, sum float32
}

// chunkCounter holds the buffers for counting dense terms in the marked chunks.
type chunkCounter struct {
	segment.PositionCounter
	chunks []markedChunk
	// extents and keys are parallel. A key is an index in chunks times segment.LevelCount, plus the term's level there.
	extents []segment.PositionRange
	keys    []uint32
	bounded []pendingDocument
}

// boundMarked counts lists in the marked chunks, and returns the documents of those that remain competitive. It stops counting once
// a checkpoint has failed.
func (s *chunkScanner) boundMarked(lists []*termList) []pendingDocument {
	c := &s.counter
	c.chunks, c.bounded = s.window.listMarked(c.chunks[:0]), c.bounded[:0]
	for _, list := range lists {
		if len(c.chunks) == 0 || s.lookup.AddWork(len(c.chunks)+positionsPerSeek*s.countList(list)) != nil {
			break
		}
	}
	for _, chunk := range c.chunks {
		bound := float64(chunk.sum) * s.unit
		if last := len(c.bounded) - 1; last >= 0 && c.bounded[last].document == chunk.document {
			c.bounded[last].bound = max(c.bounded[last].bound, bound)
		} else {
			c.bounded = append(c.bounded, pendingDocument{s.sourceIndex, chunk.document, bound})
		}
	}
	return c.bounded
}

// countList replaces the bound of a dense list by its weight in each of s.counter.chunks, and removes those that are no longer
// competitive. It returns the number of chunks in which it has counted.
func (s *chunkScanner) countList(list *termList) int {
	c, bounds, weight, minSum := &s.counter, s.getChunkBounds(list, removedShare), s.getWeight(list), s.getMinSum()
	c.extents, c.keys = extendSlice(c.extents, len(c.chunks)), extendSlice(c.keys, len(c.chunks))
	for i := range c.chunks {
		c.keys[i] = uint32(list.Levels.Get(c.chunks[i].document))
	}
	count := uint32(0)
	for i, level := range c.keys[:len(c.chunks)] {
		c.extents[count], c.keys[count] = c.chunks[i].extent, uint32(i)*segment.LevelCount+level
		count += ^(level - c.chunks[i].minLevel) >> 31
	}
	for i, frequency := range c.CountPositions(&list.PositionList, c.extents[:count]) {
		chunk := &c.chunks[c.keys[i]/segment.LevelCount]
		chunk.sum += min(weight.Compute(float32(int32(frequency)), chunk.length)-bounds[c.keys[i]%segment.LevelCount], 0)
	}
	c.chunks = slices.DeleteFunc(c.chunks, func(chunk markedChunk) bool { return chunk.sum < minSum })
	return int(count)
}
