//go:build !amd64

package segment

func getListedBucketsPerSeek() int { return portablePositionsPerSeek }

func listBucketEnds(ends []uint16, data []byte, firstBit uint) bool {
	return listBucketEndsPortable(ends, data, firstBit)
}

func (l *PositionList) matchLowBits(positions, indexes []uint32, lowestBits uint64) (present, undecided uint64) {
	return l.matchLowBitsPortable(positions, indexes, lowestBits)
}

// PrefetchBuckets does nothing, since Go has no prefetch instruction.
func (l *PositionList) PrefetchBuckets([]uint32) {}

func (x *Intersector) matchListed(l *PositionList, positions []uint32, lowestBits uint64) {
	x.matchListedPortable(l, positions, lowestBits)
}
