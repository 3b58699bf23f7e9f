//go:build !amd64

package segment

func (w *postingsWriter) collectFields(positions []uint32) uint32 {
	return w.collectFieldsPortable(positions)
}

func prefetchElements(_, _ []uint32) {}

func setBucketBits(buckets []byte, positions []uint32, width uint) {
	setBucketBitsPortable(buckets, positions, width)
}

func (s bitStream) putValues(buffer []byte, values []uint32, width uint) {
	s.putValuesPortable(buffer, values, width)
}

func convertFields(fields []fieldPosting, documents []uint32, impacts []Impacts, isBM25 bool) impactSummary {
	return convertFieldsPortable(fields, documents, impacts, isBM25)
}
