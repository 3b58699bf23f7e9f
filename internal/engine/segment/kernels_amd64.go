package segment

import "golang.org/x/sys/cpu"

//go:noescape
func addLevelBoundsAVX2(sums []float32, levels []byte, bounds *[LevelCount]float32)

//go:noescape
func markSumsAVX2(words []uint64, sums []float32, minSum float32)

//go:noescape
func markChampionsAVX2(words []uint64, entries []byte, width uint64, titleStep, chunkStep, minBound float32)

//go:noescape
func countBeforeBMI2(buckets []uint32, samples, bits *byte)

//go:noescape
func decodePositionsAVX512(values []uint32, data *byte, bit, lowBit, bucket, width uint64, indexes *[64]byte)

//go:noescape
func selectByGranuleAVX512(positions []uint32, granules *uint64, shift, lastGranule uint64) int

//go:noescape
func intersectAVX512(output, left, right []uint32) int

// prefetchBytes starts loading data into the CPU cache.
//
//go:noescape
func prefetchBytes(data []byte)

func intersect(output, left, right []uint32) int {
	if !hasVBMI2 {
		return intersectPortable(output, left, right)
	}
	const blockSize = 16
	leftPadding, rightPadding := left[len(left):][:blockSize], right[len(right):][:blockSize]
	for i := range blockSize {
		leftPadding[i], rightPadding[i] = NoPosition, NoPosition-1
	}
	return intersectAVX512(output, left, right)
}

func selectByGranule(positions []uint32, granules GranuleSet, shift uint) int {
	if hasVBMI2 {
		return selectByGranuleAVX512(positions, &granules[0], uint64(shift), uint64(64*len(granules)-1))
	}
	return selectByGranulePortable(positions, granules, shift)
}

func addLevelBounds(sums []float32, levels []byte, bounds *[LevelCount]float32) {
	if cpu.X86.HasAVX2 {
		addLevelBoundsAVX2(sums, levels, bounds)
	} else {
		addLevelBoundsPortable(sums, levels, bounds)
	}
}

func markSums(words []uint64, sums []float32, minSum float32) {
	if cpu.X86.HasAVX2 {
		markSumsAVX2(words, sums, minSum)
	} else {
		markSumsPortable(words, sums, minSum)
	}
}

func markChampions(words []uint64, entries []byte, width uint8, titleStep, chunkStep, minBound float32) {
	if cpu.X86.HasAVX2 {
		markChampionsAVX2(words, entries, uint64(width), titleStep, chunkStep, minBound)
	} else {
		markChampionsPortable(words, entries, width, titleStep, chunkStep, minBound)
	}
}

// hasVBMI2 also selects countBeforeBMI2, since some processors without it take hundreds of cycles for PDEP.
var hasVBMI2 = cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512BW && cpu.X86.HasBMI2

// getPositionsPerSeek returns the number of positions that can be decoded and scanned for the cost of finding one.
func getPositionsPerSeek() int {
	if hasVBMI2 {
		return 32
	}
	return portablePositionsPerSeek
}

func (l *PositionList) countBefore(buckets []uint32) {
	if hasVBMI2 {
		countBeforeBMI2(buckets, &l.data[0], &l.data[l.bucketsOffset/8])
	} else {
		l.countBeforePortable(buckets)
	}
}

func (l *PositionList) decodePositions(values []uint32, bucket, first uint) {
	// Wider low bits can span five bytes.
	const maxVectorWidth = 25
	if hasVBMI2 && l.lowWidth <= maxVectorWidth {
		bit, lowBit := uint(l.bucketsOffset)+bucket+first, uint(l.lowOffset)+first*uint(l.lowWidth)
		decodePositionsAVX512(values, &l.data[0], uint64(bit), uint64(lowBit), uint64(bucket), uint64(l.lowWidth), &byteIndexes)
	} else {
		l.decodePositionsPortable(values, bucket, first)
	}
}

var byteIndexes = func() (indexes [64]byte) {
	for i := range indexes {
		indexes[i] = byte(i)
	}
	return indexes
}()
