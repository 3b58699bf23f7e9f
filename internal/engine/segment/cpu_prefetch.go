package segment

import "unsafe"

const cacheLineSize = 64

// Prefetcher brings scattered bytes into the CPU cache. A cache miss takes some twenty times longer
// alone than among others, so it collects the addresses and then requests them in one short loop.
type Prefetcher struct{ addresses []*byte }

// prefetchBytes starts loading data into the CPU cache.
func prefetchBytes(data []byte) { prefetchPart(unsafe.SliceData(data), 0, uint(len(data))) }

// addRange adds the cache lines of size bytes from data[offset], as far as they exist.
func (p *Prefetcher) addRange(data []byte, offset, size int) {
	last := min(offset+size, len(data)) - 1
	for ; offset < last; offset += cacheLineSize {
		p.addresses = append(p.addresses, &data[offset])
	}
	if last >= 0 {
		p.addresses = append(p.addresses, &data[last])
	}
}

// AddRow adds what a Layout reads of a document in the table of s.
func (p *Prefetcher) AddRow(s *Segment, document uint32) {
	p.addresses = append(p.addresses, &s.documents.lengths[lengthsSize*int(document)], &s.documents.starts[startSize*int(document)])
}

// LoadRows loads what a Layout reads of documents that FindDocuments has returned.
func (p *Prefetcher) LoadRows(s *Segment, documents []uint32) {
	rows, irregularMask := viewRows[lengthsRow](s.documents.lengths), 0
	for _, document := range documents {
		irregularMask |= maskBelow(rows[document][regularLengthField].get(), 1)
	}
	if irregularMask == 0 {
		return
	}
	for _, document := range documents {
		p.AddRecordOffset(s, document)
	}
	p.LoadAll()
	for _, document := range documents {
		p.AddChunkTable(s, document)
	}
	p.LoadAll()
}

// AddChunkTable adds the start of a document's record and its chunks' positions, if a Layout needs them.
func (p *Prefetcher) AddChunkTable(s *Segment, document uint32) {
	const bytesPerChunk, maxBytes = 4, 8 * cacheLineSize
	if row := &viewRows[lengthsRow](s.documents.lengths)[document]; row[regularLengthField].get() == 0 {
		size := min(cacheLineSize/2+bytesPerChunk*int(row[chunkCountField].get()), maxBytes)
		p.addRange(s.documents.records, int(getUint32(s.documents.recordOffsets, int(document))), size)
	}
}

// AddRecordOffset adds what AddRecord reads.
func (p *Prefetcher) AddRecordOffset(s *Segment, document uint32) {
	p.addRange(s.documents.recordOffsets, recordOffsetSize*int(document), 1)
}

// AddRecord adds the ID of a document and the start of its layout.
func (p *Prefetcher) AddRecord(s *Segment, document uint32) {
	p.addRange(s.documents.records, int(getUint32(s.documents.recordOffsets, int(document))), 2*cacheLineSize)
}

// LoadAll starts loading what has been added.
func (p *Prefetcher) LoadAll() {
	prefetchAddresses(p.addresses)
	clear(p.addresses)
	p.addresses = p.addresses[:0]
}

// Prefetch starts loading the level of each of documents.
func (l Levels) Prefetch(documents []uint32) { prefetchIndexed(&l[0], documents, 1, 1) }

// AddTerm adds the header of a term of s.
func (p *Prefetcher) AddTerm(s *Segment, term Term) {
	p.addresses = append(p.addresses, &s.postings[term])
}

// AddSample adds what PositionList.PrefetchRange reads.
func (p *Prefetcher) AddSample(l *PositionList, position uint32) {
	if sample := position >> (l.lowWidth & 63) / bucketsPerSample; sample > 0 {
		p.addresses = append(p.addresses, &l.data[sampleSize*(sample-1)])
	}
}

// PrefetchRange starts loading what decoding the positions from start to end most likely reads first.
func (l *PositionList) PrefetchRange(start, end uint32) {
	// A bucket has 1 to 2 positions on average, and the index of the first is within about indexMargin of its estimate.
	const indexMargin, sampleBytes = 16, 24
	width := uint(l.lowWidth) & 31
	bucket, bucketCount := uint(start>>width), uint(max(end, start)-start)>>width+1
	index := l.getSample(bucket) // The sample may be absent, and hold any value.
	first := index + max(bucket%bucketsPerSample*3/2, indexMargin) - indexMargin
	prefetchPart(&l.data[0], (uint(l.bucketsOffset)+bucket&^(bucketsPerSample-1)+index)/8, sampleBytes+min(bucketCount/3, 2*cacheLineSize))
	prefetchPart(&l.data[0], (uint(l.lowOffset)+first*width)/8, min(2*(bucketCount+indexMargin)*width/8, maxPrefetchedSize/2))
}

// maxPrefetchedSize is the part of a list after which the processor's own prefetcher takes over.
const maxPrefetchedSize = 1024

// Prefetch starts loading the start of values, and does not wait for it.
func Prefetch[T any](values []T) {
	data := viewBytes(values)
	prefetchBytes(data[:min(len(data), maxPrefetchedSize)])
}

func prefetchAll[T any](values []T) { prefetchBytes(viewBytes(values)) }

// viewBytes returns the memory of values. The supported processors are little-endian.
func viewBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(*new(T))))
}

// PrefetchElements starts loading the element of values at each of indexes.
func PrefetchElements[T any](values []T, indexes []uint32) {
	prefetchIndexed((*byte)(unsafe.Pointer(unsafe.SliceData(values))), indexes, 0, uint(unsafe.Sizeof(*new(T))))
}

// Prefetch starts loading the start of l.
func (l *PositionList) Prefetch() {
	Prefetch(l.data[:(uint(l.lowOffset)+uint(l.count)*uint(l.lowWidth))/8+kernelPadding])
}

// Prefetch starts loading the start of c.
func (c *Champions) Prefetch() { Prefetch(c.data) }

// PrefetchTextTimestamp starts loading what GetTextTimestamp reads.
func (s *Segment) PrefetchTextTimestamp(document uint32) {
	prefetchBytes(s.documents.identities[identitySize*int(document)+wordSize:][:1])
}
