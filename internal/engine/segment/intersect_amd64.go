package segment

import "golang.org/x/sys/cpu"

var hasAVX512VBMI2 = hasAVX2AndBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2

//go:noescape
func listBucketEndsAVX2(ends []uint16, data *byte, firstBit uint64, offsets *[256][8]byte) (count int)

//go:noescape
func listBucketEndsAVX512(ends []uint16, data *byte, firstBit uint64, offsets *[64]byte) (count int)

//go:noescape
func matchLowBitsBMI2(positions []uint32, indexes *uint32, buckets *byte, lowBit, width, lowestBits uint64) (present, undecided uint64)

//go:noescape
func matchListedAVX512(x *Intersector, positions []uint32, data []byte, lowBit, width, lowestBits uint64)

//go:noescape
func decodePositionsAVX512(values []uint32, data *byte, bit, lowBit, bucket, width uint64, offsets *[64]byte)

//go:noescape
func prefetchBucketsBMI2(positions []uint32, samples, buckets *byte, lowBit, width uint64)

// bitOffsets has the offset of each bit of a word.
var bitOffsets = func() (offsets [64]byte) {
	for i := range offsets {
		offsets[i] = byte(i)
	}
	return offsets
}()

// getListedBucketsPerSeek returns the number of buckets that listBucketEnds passes for the cost of finding one by countBefore.
func getListedBucketsPerSeek() int {
	switch {
	case hasAVX512VBMI2:
		return 48
	case hasAVX2AndBMI2:
		return 12
	}
	return portablePositionsPerSeek
}

func listBucketEnds(ends []uint16, data []byte, firstBit uint) bool {
	_ = ends[:len(ends)+kernelPadding]
	switch {
	case hasAVX512VBMI2:
		return listBucketEndsAVX512(ends, &data[0], uint64(firstBit), &bitOffsets) >= len(ends)
	case hasAVX2AndBMI2:
		return listBucketEndsAVX2(ends, &data[0], uint64(firstBit), &bitsByRank) >= len(ends)
	}
	return listBucketEndsPortable(ends, data, firstBit)
}

func (l *PositionList) matchLowBits(positions, indexes []uint32, lowestBits uint64) (present, undecided uint64) {
	if !hasAVX2AndBMI2 {
		return l.matchLowBitsPortable(positions, indexes, lowestBits)
	}
	return matchLowBitsBMI2(positions, &indexes[0], &l.data[l.bucketsOffset/8], uint64(l.lowOffset-l.bucketsOffset), uint64(l.lowWidth), lowestBits)
}

// PrefetchBuckets starts loading what finding each of positions in l most likely reads.
func (l *PositionList) PrefetchBuckets(positions []uint32) {
	if hasAVX2AndBMI2 {
		prefetchBucketsBMI2(positions, &l.data[0], &l.data[l.bucketsOffset/8], uint64(l.lowOffset-l.bucketsOffset), uint64(l.lowWidth))
	}
}

func (x *Intersector) matchListed(l *PositionList, positions []uint32, lowestBits uint64) {
	if hasAVX512VBMI2 {
		matchListedAVX512(x, positions, l.data, uint64(l.lowOffset), uint64(l.lowWidth), lowestBits)
	} else {
		x.matchListedPortable(l, positions, lowestBits)
	}
}
