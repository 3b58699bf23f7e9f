package segment

import (
	"encoding/binary"
	"math/bits"
)

// Over half of the terms of a small segment have one position, in a body. Their postings fit a word, so the rounds and merges of
// edits write and read them without the kernels, whose setup would cost more than the term (journal/edit-batches.md).
const (
	// oneChunkHeader and twoChunkHeader are the headers of such a term, in little-endian order.
	oneChunkHeader = 1 << termFlagBits
	twoChunkHeader = oneChunkHeader | hasChunkCountFlag | 2<<8
	// The list has one bucket, which is a 1 and a 0, and then the position.
	singleBucket, singleBucketBits = 0b01, 2
)

// tryAddSinglePosition is addTerm for a term with one position. It adds nothing if that is in a title, or may be in over two chunks.
func (w *postingsWriter) tryAddSinglePosition(position uint32) (location Term, combinedImpact byte, isAdded bool) {
	number := w.ranks[position/32].getNumber(position)
	current := &w.passages[number]
	if current.field%2 == 0 || w.hasDeepOverlap {
		return 0, 0, false
	}
	header, headerBits, density := uint64(oneChunkHeader), uint(8), current.density
	if position < w.passages[number-1].end {
		header, headerBits, density = twoChunkHeader, 16, max(density, current.previousDensity)
	}
	offset := w.getSize()
	buffer, _ := w.reserve(8 * (wordSize + 1))
	binary.LittleEndian.PutUint64(buffer[offset:], header|(singleBucket|uint64(position)<<singleBucketBits)<<headerBits)
	w.bitCount = 8*uint(offset) + headerBits + singleBucketBits + uint(bits.Len32(w.table.positionCount))
	return Term(offset), w.table.combineImpacts(Impacts{Chunk: w.saturations.Chunk.computeImpact(density)}), true
}

// readSinglePosition returns the position of a term that tryAddSinglePosition could have written. The term's blocks must be resident.
func (s *Segment) readSinglePosition(term Term) (position uint32, isSingle bool) {
	word, positionCount := binary.LittleEndian.Uint64(s.postings[term:]), s.GetPositionCount()
	switch {
	case s.storedChunkCount > 0:
		return 0, false
	case byte(word) == oneChunkHeader:
		word >>= 8
	case uint16(word) == twoChunkHeader:
		word >>= 16
	default:
		return 0, false
	}
	position = uint32(word >> singleBucketBits & (1<<bits.Len32(positionCount) - 1))
	return position, position < positionCount
}
