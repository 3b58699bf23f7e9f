//go:build !amd64

package segment

func (w *postingsWriter) collectFields(positions []uint32) uint32 {
	return w.collectFieldsPortable(positions)
}

func countOccurrences(occurrences []occurrence, counts []uint32) {
	countOccurrencesPortable(occurrences, counts)
}

func scatterPositions(occurrences []occurrence, counts, positions []uint32, position uint32) uint32 {
	return scatterPositionsPortable(occurrences, counts, positions, position)
}

func setBucketBits(buckets []byte, positions []uint32, width uint) {
	setBucketBitsPortable(buckets, positions, width)
}

func (s bitStream) putValues(buffer []byte, values []uint32, width uint) {
	s.putValuesPortable(buffer, values, width)
}

func convertFields(fields []fieldPosting, documents []uint32, impacts []Impacts, isBM25 bool) impactSummary {
	return convertFieldsPortable(fields, documents, impacts, isBM25)
}
