package segment

import "math/bits"

// Each kernel has a portable version here, and one in assembly that is selected by the processor's features.

// kernelPadding is the number of bytes that a kernel may read, and of elements that it may write, past its arguments.
const kernelPadding = 64

const portablePositionsPerSeek = 4

// LevelGroupSize is the number of documents that the kernels process at a time.
const LevelGroupSize = 8

// AddBounds adds bounds[level] to the sum of each document from first on. first and len(sums) must be multiples of LevelGroupSize.
func (l Levels) AddBounds(sums []float32, first uint32, bounds *[LevelCount]float32) {
	addLevelBounds(sums, l[first/2:][:len(sums)/2], bounds)
}

// MarkSums sets the bit of each of sums that is at least minSum, and clears the others. sums has 64 elements for each of words.
func MarkSums(words []uint64, sums []float32, minSum float32) {
	markSums(words, sums[:64*len(words)], minSum)
}

func addLevelBoundsPortable(sums []float32, levels []byte, bounds *[LevelCount]float32) {
	for i, pair := range levels {
		sums[2*i] += bounds[pair%LevelCount]
		sums[2*i+1] += bounds[pair/LevelCount]
	}
}

func markSumsPortable(words []uint64, sums []float32, minSum float32) {
	clear(words)
	for i, sum := range sums {
		if sum >= minSum {
			words[i/64] |= 1 << (i % 64)
		}
	}
}

// selectChampionsPortable copies the entries whose impacts times the steps reach minBound to selected, and returns their number.
func selectChampionsPortable(selected []uint32, entries []byte, width uint8, titleStep, chunkStep, minBound float32) (count int) {
	for i, mask := 0, uint32(1)<<width-1; i < len(entries)/championSize; i++ {
		entry := getUint32(entries, i)
		if float32(float32(entry>>width&mask)*titleStep)+float32(float32(entry&mask)*chunkStep) >= minBound {
			selected[count], count = entry, count+1
		}
	}
	return count
}

// selectByBitmapPortable appends to kept each of positions for which bitmap has the bit (position-offset)>>shift. kept may
// end at or before the start of positions, in the same array. bitmap has whole words, in which other goroutines may set bits.
//
//go:norace
func selectByBitmapPortable(kept, positions []uint32, bitmap []byte, offset, shift uint32) []uint32 {
	count := len(kept)
	kept = kept[:count+len(positions)]
	for _, position := range positions {
		bit := (position - offset) >> (shift & 31)
		kept[count] = position
		count += int(uint32(bitmap[bit/8]) >> (bit % 8) & 1)
	}
	return kept[:count]
}

// countBeforePortable replaces each of buckets by the number of positions in the buckets before it.
func (l *PositionList) countBeforePortable(buckets []uint32) {
	for i, bucket := range buckets {
		zeroCount := uint(bucket % bucketsPerSample)
		for bit := uint(bucket) - zeroCount + l.getSample(uint(bucket)); ; bit += maxRunBits {
			zeros := ^loadBits(l.data, uint(l.bucketsOffset)+bit) & runMask
			count := uint(bits.OnesCount64(zeros))
			if count >= zeroCount {
				buckets[i] = uint32(bit+selectBit(zeros<<1|1, zeroCount)) - bucket
				break
			}
			zeroCount -= count
		}
	}
}

// decodePositionsPortable fills values with the positions from index first on, which is in bucket or the first after it.
func (l *PositionList) decodePositionsPortable(values []uint32, bucket, first uint) {
	width := uint(l.lowWidth) & 63
	lows := packedArray{l.data, uint(l.lowOffset) + first*width, width}
	lows.unpack(values)
	for index, bit := 0, uint(l.bucketsOffset)+bucket+first; index < len(values); bit, bucket = bit+maxRunBits, bucket+maxRunBits {
		for word := loadBits(l.data, bit) & runMask; word != 0 && index < len(values); word, index = word&(word-1), index+1 {
			values[index] |= uint32((bucket + uint(bits.TrailingZeros64(word)-index)) << width)
		}
	}
}

// selectBit returns the index of the set bit of word that has rank set bits below it.
func selectBit(word uint64, rank uint) uint {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	counts := word - word>>1&0x5555555555555555
	counts = counts&0x3333333333333333 + counts>>2&0x3333333333333333
	// Each byte of sums counts the set bits up to the end of that byte.
	sums := (counts + counts>>4) & 0x0f0f0f0f0f0f0f0f * lowBits
	shift := uint(bits.OnesCount64(((uint64(rank)*lowBits|highBits)-sums)&highBits)) * 8 & 63
	return shift + uint(bitsByRank[byte(word>>shift)][(rank-uint(sums<<8>>shift))&7])
}

// bitsByRank lists the indexes of the set bits of each byte.
var bitsByRank = func() (table [256][8]byte) {
	for value := range table {
		for rest, rank := uint(value), 0; rest != 0; rest, rank = rest&(rest-1), rank+1 {
			table[value][rank] = byte(bits.TrailingZeros(rest))
		}
	}
	return table
}()
