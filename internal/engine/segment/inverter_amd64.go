package segment

// inversionLookahead is the number of occurrences by which the kernels' prefetches precede their loads and stores.
const inversionLookahead = 64

// countOccurrencesAMD64 reads inversionLookahead more occurrences. Their number is a positive multiple of 4.
//
//go:noescape
func countOccurrencesAMD64(occurrences []occurrence, counts *uint32)

// scatterPositionsAMD64 has the requirements of countOccurrencesAMD64, and needs at least inversionLookahead occurrences.
//
//go:noescape
func scatterPositionsAMD64(occurrences []occurrence, counts, positions *uint32, position uint32) (last uint32)

// getKernelLength returns the number of leading occurrences that suit the kernels.
func getKernelLength(occurrences []occurrence) int {
	if length := min(len(occurrences), cap(occurrences)-inversionLookahead) &^ 3; length >= inversionLookahead {
		return length
	}
	return 0
}

func countOccurrences(occurrences []occurrence, counts []uint32) {
	length := getKernelLength(occurrences)
	if length > 0 {
		countOccurrencesAMD64(occurrences[:length], &counts[0])
	}
	countOccurrencesPortable(occurrences[length:], counts)
}

func scatterPositions(occurrences []occurrence, counts, positions []uint32, position uint32) uint32 {
	length := getKernelLength(occurrences)
	if length > 0 {
		position = scatterPositionsAMD64(occurrences[:length], &counts[0], &positions[0], position)
	}
	return scatterPositionsPortable(occurrences[length:], counts, positions, position)
}
