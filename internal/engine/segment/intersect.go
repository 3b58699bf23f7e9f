package segment

import (
	"math"
	"math/bits"
)

const (
	// A batch has probeBatchSize positions, or up to maxDenseBatchSize if their buckets are few enough to list.
	probeBatchSize, maxDenseBatchSize = 64, 512
	maxListedBuckets                  = 4096
	// maxListedBits keeps the offsets of Intersector.bucketStarts within 16 bits.
	maxListedBits = math.MaxUint16 - 128
)

// Intersector looks up increasing positions in a list, without decoding it: it finds the bucket of each, and compares all low bits of that
// bucket at once. No branch depends on a usual bucket.
type Intersector struct {
	// present and undecided have a bit for each position of a batch. Its bucket has more than maxRunBits low bits if it is undecided.
	present, undecided [maxDenseBatchSize / 64]uint64
	// indexes has the number of the list's positions before the bucket of each position.
	indexes [maxDenseBatchSize]uint32
	listed  listedBuckets
}

// listedBuckets has the bit at which each of consecutive buckets starts, and that at which the last one ends.
type listedBuckets struct {
	first, originBit uint32 // the bucket of starts[0], and the bit from which starts counts
	starts           [maxListedBuckets + 2*kernelPadding]uint16
}

// getIndex returns the number of positions before bucket.
func (b *listedBuckets) getIndex(bucket uint32) uint32 {
	return b.originBit + uint32(b.starts[bucket-b.first]) - bucket
}

// listBuckets makes b cover increasing positions, unless their buckets have more than about maxListedBits.
func (b *listedBuckets) listBuckets(l *PositionList, positions []uint32) bool {
	l.requireRange(positions[0], positions[len(positions)-1])
	b.first = positions[0] >> l.lowWidth
	counts := [...]uint32{b.first}
	l.countBefore(counts[:])
	bit := b.first + counts[0]
	b.originBit, b.starts[0] = bit&^7, uint16(bit%8)
	return listBucketEnds(b.starts[1:][:l.countSpannedBuckets(positions)], l.data[l.bucketsOffset/8+bit/8:], uint(bit%8))
}

// SelectPresent removes those of increasing positions that list lacks. They must be below the segment's position count.
func (x *Intersector) SelectPresent(list *PositionList, positions []uint32) []uint32 {
	kept, lowestBits := positions[:0], getLowestBits(list.lowWidth)
	for next, isNextDense := list.prefetchBatch(positions); len(next) > 0; {
		batch, isDense := next, isNextDense
		positions = positions[len(batch):]
		next, isNextDense = list.prefetchBatch(positions)
		if isDense = isDense && x.listed.listBuckets(list, batch); isDense {
			x.matchListed(list, batch, lowestBits)
		} else {
			x.seekBuckets(list, batch)
			x.matchIndexed(list, batch, lowestBits)
		}
		for word := range (len(batch) + 63) / 64 {
			for rest := (x.present[word] | x.undecided[word]) & (math.MaxUint64 >> max(64*(word+1)-len(batch), 0)); rest != 0; rest &= rest - 1 {
				i := 64*word + bits.TrailingZeros64(rest)
				if isDense {
					x.indexes[i] = x.listed.getIndex(batch[i] >> list.lowWidth)
				}
				if x.undecided[word]&rest&-rest == 0 || list.hasInLongBucket(batch[i], x.indexes[i], lowestBits) {
					kept = append(kept, batch[i])
				}
			}
		}
	}
	return kept
}

// getLowestBits returns the lowest bit of each element of a packed word.
func getLowestBits(width uint32) uint64 {
	lowestBits := uint64(1)
	for shift := width; shift < 64; shift *= 2 {
		lowestBits |= lowestBits << shift
	}
	return lowestBits
}

// countSpannedBuckets returns the number of buckets from the first to the last of increasing positions.
func (l *PositionList) countSpannedBuckets(positions []uint32) int {
	return int(positions[len(positions)-1]>>l.lowWidth-positions[0]>>l.lowWidth) + 1
}

// prefetchBatch returns the first batch of increasing positions, and starts loading what it reads. isDense means that listing its
// buckets costs less than seeking them.
func (l *PositionList) prefetchBatch(positions []uint32) (batch []uint32, isDense bool) {
	for size := maxDenseBatchSize; size >= probeBatchSize && len(positions) > 0 && !isDense; size /= 2 {
		batch = positions[:min(len(positions), size)]
		isDense = l.countSpannedBuckets(batch) <= min(len(batch)*getListedBucketsPerSeek(), maxListedBuckets)
	}
	if len(batch) == 0 || !l.blocks.IsResident() {
		return batch, isDense
	} else if !isDense {
		l.PrefetchBuckets(batch)
		return batch, false
	}
	first, last, width := uint(batch[0]>>l.lowWidth), uint(batch[len(batch)-1]>>l.lowWidth), uint(l.lowWidth)
	firstIndex := l.getSample(first)
	lastIndex := min(l.getSample(last)+last%bucketsPerSample*3/2, firstIndex+2*maxListedBuckets, uint(l.count))
	prefetchBytes(l.data[(uint(l.bucketsOffset)+first&^(bucketsPerSample-1)+firstIndex)/8 : (uint(l.bucketsOffset)+last+lastIndex)/8+wordSize])
	prefetchBytes(l.data[(uint(l.lowOffset)+firstIndex*width)/8 : (uint(l.lowOffset)+lastIndex*width)/8+wordSize])
	return batch, true
}

// seekBuckets sets x.indexes.
func (x *Intersector) seekBuckets(l *PositionList, positions []uint32) {
	for _, position := range positions {
		if l.requireRange(position, position) {
			break
		}
	}
	indexes := x.indexes[:len(positions)]
	for i, position := range positions {
		indexes[i] = position >> (l.lowWidth & 31)
	}
	l.countBefore(indexes)
}

// matchIndexed sets x.present and x.undecided, given x.indexes.
func (x *Intersector) matchIndexed(l *PositionList, positions []uint32, lowestBits uint64) {
	for first := 0; first < len(positions); first += 64 {
		x.present[first/64], x.undecided[first/64] = l.matchLowBits(positions[first:min(first+64, len(positions))], x.indexes[first:], lowestBits)
	}
}

// matchListedPortable is matchIndexed, given x.listed.
func (x *Intersector) matchListedPortable(l *PositionList, positions []uint32, lowestBits uint64) {
	indexes := x.indexes[:len(positions)]
	for i, position := range positions {
		indexes[i] = x.listed.getIndex(position >> (l.lowWidth & 31))
	}
	x.matchIndexed(l, positions, lowestBits)
}

// listBucketEndsPortable fills ends with the offsets after the zero bits of data, from firstBit on. It returns false if the last
// one is beyond about maxListedBits. It may overwrite kernelPadding further elements.
func listBucketEndsPortable(ends []uint16, data []byte, firstBit uint) bool {
	count := 0
	for bit := firstBit; count < len(ends) && bit < maxListedBits; bit += maxRunBits {
		for zeros := ^loadBits(data, bit) & runMask; zeros != 0 && count < len(ends); zeros &= zeros - 1 {
			ends[count], count = uint16(bit)+uint16(bits.TrailingZeros64(zeros))+1, count+1
		}
	}
	return count == len(ends)
}

// compareLowBits returns a word that is not 0 if one of the list's low bits from index on, in bitCount <= maxRunBits, are those of position.
func (l *PositionList) compareLowBits(position uint32, index, bitCount uint, lowestBits uint64) uint64 {
	width := uint(l.lowWidth) & 63
	differences := loadBits(l.data, uint(l.lowOffset)+index*width) ^ uint64(position)&(1<<width-1)*lowestBits
	return (differences - lowestBits) &^ differences & (lowestBits << ((width - 1) & 63)) & (1<<(bitCount&63) - 1)
}

// getRunLength returns the number of positions from index to the end of the bucket of position. It may be too low if it is at least maxRunBits.
func (l *PositionList) getRunLength(position uint32, index uint) uint {
	return uint(bits.TrailingZeros64(^loadBits(l.data, uint(l.bucketsOffset)+uint(position>>(l.lowWidth&31))+index)))
}

// matchLowBitsPortable is matchIndexed for up to 64 positions.
func (l *PositionList) matchLowBitsPortable(positions, indexes []uint32, lowestBits uint64) (present, undecided uint64) {
	for i, position := range positions {
		if bitCount := uint(l.lowWidth) * l.getRunLength(position, uint(indexes[i])); bitCount > maxRunBits {
			undecided |= 1 << (i & 63)
		} else {
			present |= -l.compareLowBits(position, uint(indexes[i]), bitCount, lowestBits) >> 63 << (i & 63)
		}
	}
	return present, undecided
}

// hasInLongBucket reports whether l has position, whose bucket starts at firstIndex.
func (l *PositionList) hasInLongBucket(position, firstIndex uint32, lowestBits uint64) bool {
	maxCount := uint(bits.OnesCount64(lowestBits << ((l.lowWidth - 1) & 63) & runMask))
	for index := uint(firstIndex); index < uint(l.count); index += maxCount {
		count := l.getRunLength(position, index)
		if l.compareLowBits(position, index, min(count, maxCount)*uint(l.lowWidth), lowestBits) != 0 {
			return true
		} else if count < maxCount {
			break
		}
	}
	return false
}
