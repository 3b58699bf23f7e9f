package segment

import "encoding/binary"

// BlockSize is the number of postings in each block of a term but the last.
const BlockSize = 32

// Packed columns of a block, in stored order. The block starts with their widths.
const (
	gapColumn = iota
	frequencyColumn
	titleFrequencyColumn
	peakColumn
	columnCount

	widthBits       = 5
	blockHeaderBits = columnCount * widthBits
)

// 32-bit fields of a skip entry. A term has one entry per block, or none if it has only one block.
const (
	skipLastDocument = iota
	skipBlockOffset
	skipPositionOffset
	skipFieldCount
	skipEntrySize = 4 * skipFieldCount
)

// TermCounts are the document frequencies of a term.
type TermCounts struct {
	Titles, Chunks uint64 // that contain the term
}

// Add adds other to c.
func (c *TermCounts) Add(other TermCounts) {
	c.Titles += other.Titles
	c.Chunks += other.Chunks
}

// Subtract subtracts other from c.
func (c *TermCounts) Subtract(other TermCounts) {
	c.Titles -= other.Titles
	c.Chunks -= other.Chunks
}

// Posting describes the occurrences of a term in one document.
type Posting struct {
	BodyFrequency, TitleFrequency uint32
	// Peak bounds the term's weight in a body of several chunks without reading positions. With L
	// tokens in the longest chunk, every chunk has frequency/length <= Peak/L. It is 0 if the body
	// has one chunk or does not contain the term.
	Peak uint32
}

// GetChunkBound returns an upper bound of the frequency in any chunk, and the peak. If the body has
// one chunk, both are the exact frequency.
func (p Posting) GetChunkBound() (frequency, peak uint32) {
	peak = p.Peak
	if peak == 0 {
		peak = p.BodyFrequency
	}
	return min(p.BodyFrequency, peak), peak
}

// Postings is a run of postings of one term, as parallel columns.
type Postings struct {
	Documents        []uint32 // increasing
	frequencies      []uint32 // occurrences in the title and the body
	titleFrequencies []uint32
	peaks            []uint32
}

// Get returns the posting of Documents[index].
func (p *Postings) Get(index int) Posting {
	titleFrequency := p.titleFrequencies[index]
	return Posting{p.frequencies[index] - titleFrequency, titleFrequency, p.peaks[index]}
}

func (p *Postings) resize(length int) {
	p.Documents, p.frequencies = resize(p.Documents, length), resize(p.frequencies, length)
	p.titleFrequencies, p.peaks = resize(p.titleFrequencies, length), resize(p.peaks, length)
}

func (p *Postings) getRange(start, end int) Postings {
	return Postings{p.Documents[start:end], p.frequencies[start:end], p.titleFrequencies[start:end], p.peaks[start:end]}
}

// countPositionBits returns the size of the positions of the given postings.
func countPositionBits(documents, frequencies []uint32, positionWidths []byte) uint {
	var bitCount uint
	frequencies = frequencies[:len(documents)]
	for i, document := range documents {
		bitCount += uint(frequencies[i]) * uint(positionWidths[document])
	}
	return bitCount
}

// termData is the content of one term, before it is encoded.
type termData struct {
	Postings
	counts    TermCounts
	positions bitWriter // of all postings, each at its document's position width
}

// postingsWriter accumulates the postings section.
type postingsWriter struct {
	bitWriter
	gaps, extraFrequencies [BlockSize]uint32
	impacts                impactEncoder
}

// addTerm appends term, which must have a posting, and returns its location.
func (w *postingsWriter) addTerm(term *termData, documents *documentWriter) Term {
	location, postingCount := Term(w.getSize()), len(term.Documents)
	w.appendUvarint(uint64(postingCount)<<1 | min(term.counts.Titles, 1))
	if term.counts.Titles != 0 {
		w.appendUvarint(term.counts.Titles)
	}
	w.appendUvarint(term.counts.Chunks)
	table := &documents.table
	if postingCount >= minStoredPostings {
		saturations := NewFieldSaturations(table.saturation, documents.totals)
		w.impacts.appendImpacts(&w.bitWriter, &term.Postings, int(term.counts.Titles), table, &saturations)
	}
	if postingCount <= BlockSize {
		w.appendBlock(&term.Postings, 0)
	} else {
		w.appendSkippableBlocks(&term.Postings, table)
	}
	w.appendBytes(term.positions.getBytes())
	return location
}

// appendSkippableBlocks appends a skip table and its blocks. Offsets count from the table's start.
func (w *postingsWriter) appendSkippableBlocks(postings *Postings, table *documentTable) {
	postingCount, tableOffset := len(postings.Documents), w.getSize()
	blockCount := (postingCount + BlockSize - 1) / BlockSize
	w.extend(blockCount * skipEntrySize)
	setField := func(block, field int, value uint32) {
		binary.LittleEndian.PutUint32(w.buffer[tableOffset+block*skipEntrySize+4*field:], value)
	}
	var firstDocument, positionOffset uint32
	for i := range blockCount {
		block := postings.getRange(i*BlockSize, min((i+1)*BlockSize, postingCount))
		lastDocument := block.Documents[len(block.Documents)-1]
		setField(i, skipLastDocument, lastDocument)
		setField(i, skipBlockOffset, uint32(w.bitCount-8*uint(tableOffset)))
		setField(i, skipPositionOffset, positionOffset)
		w.appendBlock(&block, firstDocument)
		firstDocument = lastDocument + 1
		positionOffset += uint32(countPositionBits(block.Documents, block.frequencies, table.positionWidths))
	}
	positionsStart := 8 * uint32(w.getSize()-tableOffset)
	for i := range blockCount {
		setField(i, skipPositionOffset, positionsStart+getUint32(w.buffer[tableOffset:], i*skipFieldCount+skipPositionOffset))
	}
}

// appendBlock appends postings whose documents are all at least nextDocument.
func (w *postingsWriter) appendBlock(block *Postings, nextDocument uint32) {
	count := len(block.Documents)
	gaps, extraFrequencies := w.gaps[:count], w.extraFrequencies[:count]
	for i, document := range block.Documents {
		gaps[i], nextDocument = document-nextDocument, document+1
		extraFrequencies[i] = block.frequencies[i] - 1
	}
	gapWidth, frequencyWidth := computeWidth(gaps), computeWidth(extraFrequencies)
	titleWidth, peakWidth := computeWidth(block.titleFrequencies), computeWidth(block.peaks)
	buffer, stream := w.reserve(blockHeaderBits + uint(count)*(gapWidth+frequencyWidth+titleWidth+peakWidth))
	stream = stream.put(buffer, uint64(gapWidth|frequencyWidth<<widthBits|titleWidth<<(2*widthBits)|peakWidth<<(3*widthBits)), blockHeaderBits)
	stream = stream.putValues(buffer, gaps, gapWidth)
	stream = stream.putValues(buffer, extraFrequencies, frequencyWidth)
	stream = stream.putValues(buffer, block.titleFrequencies, titleWidth)
	w.bitCount = stream.putValues(buffer, block.peaks, peakWidth).bitCount
}

// readTermHeader returns the number of postings and the counts of term, and the bytes that follow.
func (s *Segment) readTermHeader(term Term) (postingCount int, counts TermCounts, rest []byte) {
	first, offset := readUvarint(s.postings, int(term))
	if first&1 != 0 {
		counts.Titles, offset = readUvarint(s.postings, offset)
	}
	counts.Chunks, offset = readUvarint(s.postings, offset)
	return int(min(first>>1, uint64(s.documents.count))), counts, s.postings[offset:]
}

// GetTermCounts returns the number of documents that contain term, and its document frequencies.
func (s *Segment) GetTermCounts(term Term) (postingCount int, counts TermCounts) {
	postingCount, counts, _ = s.readTermHeader(term)
	return postingCount, counts
}
