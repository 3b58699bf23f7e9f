package segment

import "math/bits"

// PositionRange is the positions from Start to End, which is exclusive.
type PositionRange struct{ Start, End uint32 }

// PositionCounter holds the buffers for counting the positions of a list in many short extents.
type PositionCounter struct {
	prefetcher Prefetcher
	counts     []uint32
}

// CountPositions returns the number of positions of l in each of extents, which are not empty. The result is valid until the next call.
// It takes each step for all of them before the next one, so that their cache misses overlap.
func (c *PositionCounter) CountPositions(l *PositionList, extents []PositionRange) []uint32 {
	c.counts = resize(c.counts, len(extents))
	counts, width := c.counts[:len(extents)], uint(l.lowWidth)&63
	for _, extent := range extents {
		if l.requireRange(extent.Start, extent.End) {
			break
		}
	}
	for i, extent := range extents {
		counts[i] = uint32(uint(extent.Start) >> width)
		c.prefetcher.AddSample(l, extent.Start)
	}
	c.prefetcher.LoadAll()
	for _, extent := range extents {
		l.PrefetchRange(extent.Start, extent.Start)
	}
	l.countBefore(counts)
	for i, extent := range extents {
		counts[i] = l.countFrom(uint(counts[i]), uint(extent.Start), uint(extent.End))
	}
	return counts
}

// countFrom returns the number of positions from start to end. index is that of the first position in the bucket of start.
func (l *PositionList) countFrom(index, start, end uint) (count uint32) {
	width := uint(l.lowWidth) & 63
	for bit := start>>width + index; index < uint(l.count) && (bit-index)<<width < end; bit += maxRunBits {
		for word := loadBits(l.data, uint(l.bucketsOffset)+bit) & runMask; word != 0; word, index = word&(word-1), index+1 {
			position := (bit+uint(bits.TrailingZeros64(word))-index)<<width | uint(loadBits(l.data, uint(l.lowOffset)+index*width))&(1<<width-1)
			if position >= end {
				return count
			}
			count += uint32(^(position - start) >> 63)
		}
	}
	return count
}
