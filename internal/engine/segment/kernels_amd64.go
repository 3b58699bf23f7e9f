package segment

import "golang.org/x/sys/cpu"

// An integer of more than maxVectorWidth bits can span five bytes.
const maxVectorWidth = 25

//go:noescape
func addLevelBoundsAVX2(sums []float32, levels []byte, bounds *[LevelCount]float32)

// addLevelBoundsAVX512 ignores what is left after groups of 16 documents.
//
//go:noescape
func addLevelBoundsAVX512(sums []float32, levels []byte, bounds *[LevelCount]float32)

//go:noescape
func markSumsAVX2(words []uint64, sums []float32, minSum float32)

//go:noescape
func selectChampionsAVX2(selected []uint32, entries []byte, indexes *[256][8]byte, width uint64, titleStep, chunkStep, minBound float32) (count int)

//go:noescape
func countBeforeBMI2(buckets []uint32, samples, bits *byte)

//go:noescape
func decodePositionsAVX2(values []uint32, data *byte, bit, lowBit, bucket, width uint64, offsets *[256][8]byte)

//go:noescape
func selectByBitmapAVX2(positions []uint32, bitmap *byte, offset, shift uint32, indexes *[256][8]byte) (count int)

//go:noescape
func selectByBitmapAVX512(positions []uint32, bitmap []byte, offset, shift uint32) (count int)

func addLevelBounds(sums []float32, levels []byte, bounds *[LevelCount]float32) {
	if hasAVX512VBMI2 {
		addLevelBoundsAVX512(sums, levels, bounds)
		end := len(levels) &^ 7
		addLevelBoundsPortable(sums[2*end:], levels[end:], bounds)
	} else if cpu.X86.HasAVX2 {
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

func selectByBitmap(positions []uint32, bitmap []byte, offset, shift uint32) []uint32 {
	var end, count int
	if hasAVX512VBMI2 && len(positions) >= 16 {
		end = len(positions) &^ 15
		count = selectByBitmapAVX512(positions[:end], bitmap, offset, shift)
	} else if hasAVX2AndBMI2 && len(positions) >= 8 {
		end = len(positions) &^ 7
		count = selectByBitmapAVX2(positions[:end], &bitmap[0], offset, shift, &bitsByRank)
	}
	return selectByBitmapPortable(positions[:count], positions[end:], bitmap, offset, shift)
}

func selectChampions(selected []uint32, entries []byte, width uint8, titleStep, chunkStep, minBound float32) (count int) {
	if hasAVX2AndBMI2 {
		size := len(entries) &^ (8*championSize - 1)
		count = selectChampionsAVX2(selected[:size/championSize], entries[:size], &bitsByRank, uint64(width), titleStep, chunkStep, minBound)
		entries = entries[size:]
	}
	return count + selectChampionsPortable(selected[count:], entries, width, titleStep, chunkStep, minBound)
}

var (
	hasAVX2AndBMI2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
	// AMD's processors before Zen 3 take hundreds of cycles for PDEP. They are those that have BMI2 and lack ERMS.
	hasFastPDEP = hasAVX2AndBMI2 && (cpu.X86.HasERMS || cpu.X86.HasAVX512F)
)

// getPositionsPerSeek returns the number of positions that can be decoded and scanned for the cost of finding one.
func getPositionsPerSeek() int {
	if hasAVX2AndBMI2 {
		return 24
	}
	return portablePositionsPerSeek
}

func (l *PositionList) countBefore(buckets []uint32) {
	if hasFastPDEP {
		countBeforeBMI2(buckets, &l.data[0], &l.data[l.bucketsOffset/8])
	} else {
		l.countBeforePortable(buckets)
	}
}

func (l *PositionList) decodePositions(values []uint32, bucket, first uint) {
	if hasAVX2AndBMI2 && l.lowWidth <= maxVectorWidth {
		bit, lowBit := uint(l.bucketsOffset)+bucket+first, uint(l.lowOffset)+first*uint(l.lowWidth)
		if hasAVX512VBMI2 {
			decodePositionsAVX512(values, &l.data[0], uint64(bit), uint64(lowBit), uint64(bucket), uint64(l.lowWidth), &bitOffsets)
			return
		}
		decodePositionsAVX2(values, &l.data[0], uint64(bit), uint64(lowBit), uint64(bucket), uint64(l.lowWidth), &bitsByRank)
	} else {
		l.decodePositionsPortable(values, bucket, first)
	}
}
