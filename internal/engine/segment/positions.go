package segment

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

const (
	// NoPosition is above every position.
	NoPosition = math.MaxUint32

	bucketsPerSample = 64
	sampleSize       = 4
	// A list of up to maxWholeListBytes is loaded in one read, which costs less than those of its parts.
	maxWholeListBytes = 16 << 10
	runMask           = 1<<maxRunBits - 1
)

// PositionList is the increasing positions of a term in a segment, in the Elias-Fano encoding. A position's low bits
// are in a packed array. Its high bits select a bucket, and each bucket is a 1 for each of its positions and then a 0.
type PositionList struct {
	data []byte // from the samples to the end of the segment
	// bucketsOffset and lowOffset count bits of data.
	count, bucketsOffset, lowOffset, lowWidth uint32
	blocks                                    *blockcache.File
}

func newPositionList(data []byte, count, positionCount uint32) PositionList {
	lowWidth := uint32(bits.Len32(positionCount/count | 1))
	bucketCount := positionCount>>lowWidth + 1
	bucketsOffset := 8 * sampleSize * (bucketCount / bucketsPerSample)
	return PositionList{data, count, bucketsOffset, bucketsOffset + bucketCount + count, lowWidth, nil}
}

// appendPositionList appends increasing positions that are below positionCount.
func (w *bitWriter) appendPositionList(positions []uint32, positionCount uint32) {
	list := newPositionList(nil, uint32(len(positions)), positionCount)
	start, width := w.getSize(), uint(list.lowWidth)&63
	buffer, _ := w.reserve(8 + 8*wordSize + uint(list.lowOffset))
	data := buffer[start:]
	clear(data[:list.lowOffset/8+1])
	samples, buckets := data[:list.bucketsOffset/8], data[list.bucketsOffset/8:]
	setBucketBits(buckets, positions, width)
	index := 0
	for sample := range len(samples) / sampleSize {
		index += countBelow(positions[index:], uint64(sample+1)*bucketsPerSample<<width)
		binary.LittleEndian.PutUint32(samples[sampleSize*sample:], uint32(index))
	}
	w.bitCount = 8*uint(start) + uint(list.lowOffset)
	w.appendValues(positions, width)
}

// setBucketBitsPortable sets bit i + positions[i]>>width of buckets for each i. It overwrites the words that have such a bit.
func setBucketBitsPortable(buckets []byte, positions []uint32, width uint) {
	var word uint64
	var wordIndex uint
	for i, position := range positions {
		bit := uint(position)>>(width&63) + uint(i)
		// The mask starts a new word without a branch.
		word, wordIndex = word&^uint64(int64(wordIndex-bit/64)>>63)|1<<(bit%64), bit/64
		binary.LittleEndian.PutUint64(buckets[wordSize*wordIndex:wordSize*wordIndex+wordSize], word)
	}
}

// countBelow returns the number of increasing values that are below limit. It is fastest if they are about a hundred.
func countBelow(values []uint32, limit uint64) (count int) {
	const stride = 128
	for count+stride <= len(values) && uint64(values[count+stride-1]) < limit {
		count += stride
	}
	for rest := min(stride-1, len(values)-count); rest > 0; rest /= 2 {
		count += (rest - rest/2) & int((int64(values[count+rest/2])-int64(limit))>>63)
	}
	return count
}

// GetCount returns the number of positions.
func (l *PositionList) GetCount() int { return int(l.count) }

// getSample returns the number of positions before the last sampled bucket up to bucket.
func (l *PositionList) getSample(bucket uint) uint {
	if bucket < bucketsPerSample {
		return 0
	}
	return uint(getUint32(l.data, int(bucket/bucketsPerSample)-1))
}

// getSize returns the encoded size in bytes.
func (l *PositionList) getSize() int {
	return int((uint(l.lowOffset) + uint(l.count)*uint(l.lowWidth) + 7) / 8)
}

// requireRange requires what finding and decoding the positions from start to end, inclusive, reads. It reports whether that is the whole list.
func (l *PositionList) requireRange(start, end uint32) (isWhole bool) {
	return l.blocks.IsResident() || l.requireSamples(uint(start>>l.lowWidth)/bucketsPerSample, uint(end>>l.lowWidth+1)/bucketsPerSample+1)
}

// requireSamples is requireRange for the buckets from the sample first to the sample end.
func (l *PositionList) requireSamples(first, end uint) (isWhole bool) {
	if size := l.getSize(); size <= maxWholeListBytes {
		l.blocks.Require(l.data[:size])
		return true
	}
	sampleCount := uint(l.bucketsOffset) / (8 * sampleSize)
	l.blocks.Require(l.data[sampleSize*(max(first, 1)-1) : sampleSize*min(end, sampleCount)])
	firstIndex, endIndex := l.getSample(first*bucketsPerSample), uint(l.count)
	if end <= sampleCount {
		endIndex = l.getSample(end * bucketsPerSample)
	}
	bucketsOffset, lowOffset, width := uint(l.bucketsOffset), uint(l.lowOffset), uint(l.lowWidth)
	lows := l.data[(lowOffset+firstIndex*width)/8 : (lowOffset+endIndex*width+7)/8]
	l.blocks.Require(l.data[(bucketsOffset+first*bucketsPerSample+firstIndex)/8 : (min(bucketsOffset+end*bucketsPerSample+endIndex, lowOffset)+7)/8])
	l.blocks.Require(lows)
	return false
}

// AppendRange appends the positions from start to end, which is exclusive and at most the segment's position count.
func (l *PositionList) AppendRange(positions []uint32, start, end uint32) []uint32 {
	l.requireRange(start, end)
	limits := [...]uint32{start >> l.lowWidth, end>>l.lowWidth + 1}
	l.countBefore(limits[:])
	return l.appendIndexes(positions, start, end, uint(limits[0]), uint(limits[1]))
}

// appendIndexes is AppendRange, given the number of positions before the bucket of start and that up to the bucket of end.
func (l *PositionList) appendIndexes(positions []uint32, start, end uint32, first, last uint) []uint32 {
	width, offset := uint(l.lowWidth)&31, len(positions)
	bucket, lowMask := uint(start>>width), uint64(1)<<width-1
	for first < last && loadBits(l.data, uint(l.bucketsOffset)+bucket+first)&1 != 0 && loadBits(l.data, uint(l.lowOffset)+first*width)&lowMask < uint64(start)&lowMask {
		first++
	}
	count := int(last - first)
	if count == 0 {
		return positions
	}
	_ = l.data[count>>3] // A damaged count must fail before it is allocated.
	positions = resize(positions, offset+count+kernelPadding)[:offset+count]
	if count > kernelPadding {
		prefetchBytes(l.data[(uint(l.lowOffset)+first*width)/8:][:min(count*int(width)/8, maxPrefetchedSize)])
	}
	l.decodePositions(positions[offset:], bucket, first)
	for len(positions) > offset && positions[len(positions)-1] >= end {
		positions = positions[:len(positions)-1]
	}
	return positions
}

// RangeReader holds the buffer for reading many ranges of a list.
type RangeReader struct{ indexes []uint32 }

// AppendRanges is AppendRange for each pair of limits, with overlapping cache misses. It stops once positions has maxCount
// elements, and returns the number of ranges that it has read.
func (r *RangeReader) AppendRanges(l *PositionList, positions, limits []uint32, maxCount int) (_ []uint32, rangeCount int) {
	r.indexes = resize(r.indexes, len(limits))
	indexes, width := r.indexes, l.lowWidth&31
	for i := 0; i < len(limits) && !l.requireRange(limits[i], limits[i+1]); i += 2 {
	}
	l.PrefetchBuckets(limits)
	for i, limit := range limits {
		indexes[i] = limit>>width + uint32(i%2)
	}
	l.countBefore(indexes)
	for ; 2*rangeCount < len(limits) && len(positions) < maxCount; rangeCount++ {
		i := 2 * rangeCount
		positions = l.appendIndexes(positions, limits[i], limits[i+1], uint(indexes[i]), uint(indexes[i+1]))
	}
	return positions, rangeCount
}

// HasPositionIn reports whether AppendRange would append anything.
func (l *PositionList) HasPositionIn(start, end uint32) bool {
	l.requireRange(start, end)
	counts := [...]uint32{start >> l.lowWidth}
	l.countBefore(counts[:])
	width, index := uint(l.lowWidth)&63, uint(counts[0])
	for bit := uint(start)>>width + index; index < uint(l.count) && (bit-index)<<width < uint(end); bit += maxRunBits {
		for word := loadBits(l.data, uint(l.bucketsOffset)+bit) & runMask; word != 0; word, index = word&(word-1), index+1 {
			position := (bit + uint(bits.TrailingZeros64(word)) - index) << width
			if position >= uint(end) {
				return false
			}
			if position |= uint(loadBits(l.data, uint(l.lowOffset)+index*width)) & (1<<width - 1); position >= uint(start) {
				return position < uint(end)
			}
		}
	}
	return false
}

// IsScanCheaper reports whether decoding the positions from start to end probably costs less than seekCount seeks.
func (l *PositionList) IsScanCheaper(start, end uint32, seekCount int) bool {
	bucketCount := int((end - start) >> l.lowWidth)
	return bucketCount+bucketCount/2 <= seekCount*getPositionsPerSeek()
}
