package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Bytes per document in each fixed-width column of the document table.
const (
	identitySize     = 16
	startSize        = 4
	lengthsSize      = 16
	recordOffsetSize = 4
	documentRowSize  = identitySize + startSize + lengthsSize + recordOffsetSize
)

// Fields of a lengthsRow. The first three count tokens.
const (
	titleLengthField = iota
	maxChunkLengthField
	regularLengthField // of the body if the document is regular, and otherwise 0
	chunkCountField
)

type lengthsRow [lengthsSize / 4]uint32Row

// getGranuleShift returns the logarithm of the size of a granule, which is a range of positions of about
// a third of an average document.
func getGranuleShift(documentCount int, positionCount uint32) uint {
	const minShift = 6
	return uint(max(bits.Len(uint(positionCount)/uint(max(documentCount, 1)))-2, minShift))
}

func countGranules(documentCount int, positionCount uint32) int {
	return int(positionCount>>getGranuleShift(documentCount, positionCount)) + 1
}

// getColumnsSize returns the size of a document table without its records.
func getColumnsSize(documentCount int, positionCount uint32) int {
	return documentCount*documentRowSize + startSize + 4*countGranules(documentCount, positionCount)
}

// Counts are the collection statistics of a set of documents.
type Counts struct {
	Documents, TitleTokens, Chunks, ChunkTokens uint64
	// SectionChunks are those of sections, which no other count includes. No score may depend on it.
	SectionChunks uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Documents += other.Documents
	c.TitleTokens += other.TitleTokens
	c.Chunks += other.Chunks
	c.ChunkTokens += other.ChunkTokens
	c.SectionChunks += other.SectionChunks
}

// Subtract subtracts other from c.
func (c *Counts) Subtract(other Counts) {
	c.Documents -= other.Documents
	c.TitleTokens -= other.TitleTokens
	c.Chunks -= other.Chunks
	c.ChunkTokens -= other.ChunkTokens
	c.SectionChunks -= other.SectionChunks
}

// documentTable holds one column per access pattern, so that scoring touches only starts and lengths.
type documentTable struct {
	schemeParameters
	count         int
	positionCount uint32
	granuleShift  uint
	identities    []byte // key hash, text timestamp
	starts        []byte // the first position of each document, and then positionCount
	lengths       []byte // a lengthsRow for each document
	recordOffsets []byte // into records
	granules      []byte // the document of each granule's first position
	records       []byte
}

func parseDocumentTable(data []byte, count int, positionCount uint32, parameters schemeParameters) documentTable {
	cutColumn := func(size int) []byte {
		column := data[:size]
		data = data[size:]
		return column
	}
	table := documentTable{schemeParameters: parameters, count: count, positionCount: positionCount}
	table.granuleShift = getGranuleShift(count, positionCount)
	table.identities = cutColumn(identitySize * count)
	table.starts = cutColumn(startSize * (count + 1))
	table.lengths = cutColumn(lengthsSize * count)
	table.recordOffsets = cutColumn(recordOffsetSize * count)
	table.granules = cutColumn(4 * countGranules(count, positionCount))
	table.records = data
	return table
}

// GetStart returns the first position of document. For the number of documents, it returns the number of positions.
func (s *Segment) GetStart(document uint32) uint32 {
	return viewRows[uint32Row](s.documents.starts)[document].get()
}

// FindStarts replaces each of documents, which never decrease, by its GetStart.
func (s *Segment) FindStarts(documents []uint32) {
	starts := viewRows[uint32Row](s.documents.starts)
	prefetchIndexed(&s.documents.starts[0], documents, 0, startSize)
	for i, document := range documents {
		documents[i] = starts[document].get()
	}
}

// GetPositionCount returns a number above every position.
func (s *Segment) GetPositionCount() uint32 { return s.documents.positionCount }

func (s *Segment) getGranuleShift() uint { return s.documents.granuleShift & 31 }

// FindDocuments returns the document of each of increasing positions, in buffer. Each step has a loop of its own, in
// which the cache misses overlap.
func (s *Segment) FindDocuments(buffer, positions []uint32) []uint32 {
	documents, shift := resize(buffer[:0], len(positions))[:len(positions)], s.getGranuleShift()
	granules, ends := viewRows[uint32Row](s.documents.granules), viewRows[uint32Row](s.documents.starts)[1:]
	prefetchIndexed(&s.documents.granules[0], positions, shift, 4)
	for i, position := range positions {
		documents[i] = granules[position>>shift].get()
	}
	prefetchIndexed(&s.documents.starts[0], documents, 0, startSize)
	for i, position := range positions {
		document := documents[i]
		document += uint32(1 + maskBelow(position, ends[document].get()))
		documents[i] = document + uint32(1+maskBelow(position, ends[document].get()))
	}
	for i, position := range positions {
		// Few positions follow more than two starts in their granule.
		for position >= ends[documents[i]].get() {
			documents[i]++
		}
	}
	return documents
}

// record is the variable-width part of a document's entry.
type record struct {
	data            []byte // from the record's start to the end of the segment
	chunkTokenCount uint64
	id              []byte
	layoutOffset    int // into data
}

func (t *documentTable) getRecord(document int) record {
	r := record{data: t.records[min(int(getUint32(t.recordOffsets, document)), len(t.records)):]}
	idLength, offset := readUvarint(r.data, 0)
	idEnd := offset + int(min(idLength, uint64(len(r.data)-offset)))
	r.id = r.data[offset:idEnd:idEnd]
	r.chunkTokenCount, r.layoutOffset = readUvarint(r.data, idEnd)
	return r
}

// getSearchColumns returns all columns but the identities.
func (t *documentTable) getSearchColumns() []byte {
	return t.starts[:getColumnsSize(t.count, t.positionCount)-len(t.identities)]
}

// requireRecord must precede getRecord.
func (s *Segment) requireRecord(document int) {
	if s.blocks.IsResident() {
		return
	}
	t, end := &s.documents, len(s.documents.records)-len(s.postings)
	s.blocks.Require(t.recordOffsets[recordOffsetSize*document : recordOffsetSize*min(document+2, t.count)])
	if document+1 < t.count {
		end = int(getUint32(t.recordOffsets, document+1))
	}
	s.blocks.Require(t.records[getUint32(t.recordOffsets, document):end])
}

func (s *Segment) readRecord(document int) record {
	s.requireRecord(document)
	return s.documents.getRecord(document)
}

// readIdentity returns a field of the identities, which has two for each document.
func (s *Segment) readIdentity(index int) uint64 {
	field := s.documents.identities[wordSize*index:][:wordSize]
	s.blocks.Require(field)
	return binary.LittleEndian.Uint64(field)
}

// GetDocumentCount returns the number of documents.
func (s *Segment) GetDocumentCount() int { return s.documents.count }

// GetID returns the document's ID, which is read-only and valid until the current read ends.
func (s *Segment) GetID(document int) []byte { return s.readRecord(document).id }

// GetKeyHash returns the document's Document.KeyHash.
func (s *Segment) GetKeyHash(document int) uint64 { return s.readIdentity(2 * document) }

// HasMatchingKeyHashes reports whether the table is readable and each key hash is that of its
// document's ID. Only the first call reads the IDs, which are spread over the largest part of the table.
func (s *Segment) HasMatchingKeyHashes() bool {
	s.keyHashCheck.Do(func() {
		t, matchCount := s.documents, 0
		err := readPinned([]*Segment{s}, func() error {
			if !s.blocks.IsResident() {
				// A copy evicts nothing from the cache.
				table := bytes.NewBuffer(make([]byte, 0, len(s.getTableBytes())))
				if err := s.blocks.WritePart(table, s.getTableBytes()); err != nil {
					return err
				}
				t = parseDocumentTable(table.Bytes(), t.count, t.positionCount, t.schemeParameters)
			}
			for matchCount < t.count && getUint64(t.identities, 2*matchCount) == keyspace.HashName(string(t.getRecord(matchCount).id)) {
				matchCount++
			}
			return nil
		})
		s.hasMatchingKeyHashes = err == nil && matchCount == t.count
	})
	return s.hasMatchingKeyHashes
}

// GetTextTimestamp returns the document's Document.TextTimestamp.
func (s *Segment) GetTextTimestamp(document int) uint64 { return s.readIdentity(2*document + 1) }

// GetCounts returns the document's contribution to the collection statistics.
func (s *Segment) GetCounts(document int) Counts {
	var layout Layout
	layout.Reset(s, uint32(document))
	chunkTokenCount, sectionChunkCount := s.readRecord(document).chunkTokenCount, layout.countSectionChunks()
	return Counts{1, uint64(layout.TitleLength), uint64(layout.chunkCount - sectionChunkCount), chunkTokenCount, uint64(sectionChunkCount)}
}

// documentWriter accumulates a document table. Its table is incomplete until completeTable.
type documentWriter struct {
	table         documentTable
	records       bitWriter
	totals        Counts
	positionCount uint64
	column        []uint32
}

func (w *documentWriter) reset() {
	t := &w.table
	*t = documentTable{
		schemeParameters: t.schemeParameters, identities: t.identities[:0], starts: t.starts[:0], lengths: t.lengths[:0],
		recordOffsets: t.recordOffsets[:0], granules: t.granules[:0],
	}
	w.records.reset()
	w.totals, w.positionCount = Counts{}, 0
}

// addRow appends the fixed-width columns of a document whose record the caller appends next, and returns its first position.
func (w *documentWriter) addRow(keyHash, textTimestamp uint64, counts Counts, maxChunkLength, regularLength, positionCount uint32) uint32 {
	t, start := &w.table, uint32(w.positionCount)
	t.count++
	t.identities = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(t.identities, keyHash), textTimestamp)
	t.starts = binary.LittleEndian.AppendUint32(t.starts, start)
	t.lengths = binary.LittleEndian.AppendUint64(t.lengths, counts.TitleTokens|uint64(maxChunkLength)<<32)
	t.lengths = binary.LittleEndian.AppendUint64(t.lengths, uint64(regularLength)|(counts.Chunks+counts.SectionChunks)<<32)
	t.recordOffsets = binary.LittleEndian.AppendUint32(t.recordOffsets, uint32(w.records.getSize()))
	w.totals.Add(counts)
	w.positionCount += uint64(positionCount)
	return start
}

// addDocument appends an analyzed document, and returns what to add to the positions of its title and body. Unless sections is nil, body is its joined field.
func (w *documentWriter) addDocument(document *Document, title, body *analysis.Field, sections *sectionLayout) (titleStart, bodyStart uint32) {
	counts, maxChunkLength := Counts{Documents: 1, TitleTokens: uint64(len(title.Terms)), Chunks: uint64(len(body.Chunks))}, uint32(0)
	byteCount := len(document.Body)
	if sections != nil {
		counts.Chunks, counts.SectionChunks, byteCount = uint64(sections.bodyChunkCount), counts.Chunks-uint64(sections.bodyChunkCount), sections.maxByteCount
	}
	for i, chunk := range body.Chunks {
		length := uint32(chunk.EndToken - chunk.StartToken)
		if uint64(i) < counts.Chunks {
			counts.ChunkTokens += uint64(length)
		}
		maxChunkLength = max(maxChunkLength, length)
	}
	// An empty document takes a position too, which limits the documents that start in one granule.
	positionCount := max(getPositionCount(title)+getPositionCount(body), 1)
	regularLength := computeRegularLength(title, body, maxChunkLength, w.table.chunkStride)
	titleStart = w.addRow(document.KeyHash, document.TextTimestamp, counts, maxChunkLength, regularLength, positionCount)
	w.records.appendUvarint(uint64(len(document.ID)))
	copy(w.records.extend(len(document.ID)), document.ID)
	w.records.appendUvarint(counts.ChunkTokens)
	w.appendLayout(getPositionCount(title), body, sections, getChunkWidth(regularLength, positionCount), uint(bits.Len(uint(byteCount))))
	return titleStart, titleStart + getPositionCount(title)
}

// copyDocument appends a document of source unchanged, and returns what to add to its positions.
func (w *documentWriter) copyDocument(source *Segment, document int, layout *Layout) (positionDelta uint32) {
	layout.Reset(source, uint32(document))
	start := w.addRow(source.GetKeyHash(document), source.GetTextTimestamp(document), source.GetCounts(document),
		layout.maxChunkLength, layout.regularLength, source.GetStart(uint32(document+1))-layout.start)
	w.records.appendBytes(layout.getRecordBytes())
	return start - layout.start
}

// completeTable makes w.table readable. No document may be added afterwards.
func (w *documentWriter) completeTable() {
	t := &w.table
	t.positionCount, t.starts = uint32(w.positionCount), binary.LittleEndian.AppendUint32(t.starts, uint32(w.positionCount))
	t.records, _ = w.records.reserve(8)
	document, shift := 0, getGranuleShift(t.count, t.positionCount)
	for granule := range uint32(countGranules(t.count, t.positionCount)) {
		for document < t.count && getUint32(t.starts, document+1) <= granule<<shift {
			document++
		}
		t.granules = binary.LittleEndian.AppendUint32(t.granules, uint32(document))
	}
}

// getPositionCount returns the exclusive upper bound of the field's positions.
func getPositionCount(field *analysis.Field) uint32 {
	if len(field.Positions) == 0 {
		return 0
	}
	return field.Positions[len(field.Positions)-1] + 1
}
