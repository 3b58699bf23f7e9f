package segment

import (
	"encoding/binary"
	"math/bits"
	"runtime"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Bytes per document in each fixed-width column of the document table.
const (
	identitySize     = 16
	lengthsSize      = 12
	recordOffsetSize = 4
	documentRowSize  = identitySize + lengthsSize + recordOffsetSize + 1
)

// Counts are the collection statistics of a set of documents.
type Counts struct {
	Documents, TitleTokens, Chunks, ChunkTokens uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Documents += other.Documents
	c.TitleTokens += other.TitleTokens
	c.Chunks += other.Chunks
	c.ChunkTokens += other.ChunkTokens
}

// Subtract subtracts other from c.
func (c *Counts) Subtract(other Counts) {
	c.Documents -= other.Documents
	c.TitleTokens -= other.TitleTokens
	c.Chunks -= other.Chunks
	c.ChunkTokens -= other.ChunkTokens
}

// documentTable holds one column per access pattern, so that scoring touches only lengths and
// positionWidths.
type documentTable struct {
	schemeParameters
	count          int
	identities     []byte // key hash, text timestamp
	lengths        []byte // tokens in the title, in the longest chunk, and in the body if it is regular
	recordOffsets  []byte // into records
	positionWidths []byte // bits per stored position
	records        []byte
}

func parseDocumentTable(data []byte, count int, parameters schemeParameters) documentTable {
	cutColumn := func(size int) []byte {
		column := data[:size*count]
		data = data[size*count:]
		return column
	}
	table := documentTable{schemeParameters: parameters, count: count}
	table.identities = cutColumn(identitySize)
	table.lengths = cutColumn(lengthsSize)
	table.recordOffsets = cutColumn(recordOffsetSize)
	table.positionWidths = cutColumn(1)
	table.records = data
	return table
}

// getLengths returns the token counts of the document's title and of its longest chunk.
func (t *documentTable) getLengths(document uint32) (titleLength, maxChunkLength uint32) {
	offset := lengthsSize * int(document)
	lengths := binary.LittleEndian.Uint64(t.lengths[offset : offset+8])
	return uint32(lengths), uint32(lengths >> 32)
}

// getRegularLength returns the token count of the document's body if it is regular, and otherwise 0.
func (t *documentTable) getRegularLength(document uint32) uint32 {
	return getUint32(t.lengths[lengthsSize*int(document):], 2)
}

// record is the variable-width part of a document's entry.
type record struct {
	data                        []byte // from the record's start to the end of the segment
	chunkCount, chunkTokenCount uint64
	id                          []byte
	layoutOffset                int // into data
}

func (t *documentTable) getRecord(document int) record {
	r := record{data: t.records[min(int(getUint32(t.recordOffsets, document)), len(t.records)):]}
	idLength, offset := readUvarint(r.data, 0)
	idEnd := offset + int(min(idLength, uint64(len(r.data)-offset)))
	r.id = r.data[offset:idEnd:idEnd]
	r.chunkCount, offset = readUvarint(r.data, idEnd)
	r.chunkTokenCount, r.layoutOffset = readUvarint(r.data, offset)
	return r
}

// GetDocumentCount returns the number of documents.
func (s *Segment) GetDocumentCount() int { return s.documents.count }

// GetID returns the document's ID, which is read-only and valid while s is reachable.
func (s *Segment) GetID(document int) []byte {
	id := s.documents.getRecord(document).id
	runtime.KeepAlive(s)
	return id
}

// GetKeyHash returns the document's Document.KeyHash.
func (s *Segment) GetKeyHash(document int) uint64 {
	keyHash := getUint64(s.documents.identities, 2*document)
	runtime.KeepAlive(s)
	return keyHash
}

// HasMatchingKeyHashes reports whether the table is readable and each key hash is that of its
// document's ID. Only the first call reads the IDs, which are spread over the largest part of the table.
func (s *Segment) HasMatchingKeyHashes() bool {
	s.keyHashCheck.Do(func() {
		s.file.prefetchRange(s.fileOffset, len(s.data)-len(s.postings))
		matchCount := 0
		err := s.ReadTable(func() {
			for matchCount < s.documents.count && s.GetKeyHash(matchCount) == keyspace.HashName(string(s.GetID(matchCount))) {
				matchCount++
			}
		})
		s.hasMatchingKeyHashes = err == nil && matchCount == s.documents.count
	})
	return s.hasMatchingKeyHashes
}

// GetTextTimestamp returns the document's Document.TextTimestamp.
func (s *Segment) GetTextTimestamp(document int) uint64 {
	timestamp := getUint64(s.documents.identities, 2*document+1)
	runtime.KeepAlive(s)
	return timestamp
}

// GetCounts returns the document's contribution to the collection statistics.
func (s *Segment) GetCounts(document int) Counts {
	r := s.documents.getRecord(document)
	titleLength, _ := s.documents.getLengths(uint32(document))
	runtime.KeepAlive(s)
	return Counts{Documents: 1, TitleTokens: uint64(titleLength), Chunks: r.chunkCount, ChunkTokens: r.chunkTokenCount}
}

// GetLengths returns the token counts of the document's title and of its longest chunk.
func (s *Segment) GetLengths(document uint32) (titleLength, maxChunkLength uint32) {
	return s.documents.getLengths(document)
}

// documentWriter accumulates a document table. Its table has no records until it is assembled.
type documentWriter struct {
	table   documentTable
	records bitWriter
	totals  Counts
	column  []uint32
}

func (w *documentWriter) reset() {
	t := &w.table
	*t = documentTable{
		schemeParameters: t.schemeParameters, identities: t.identities[:0], lengths: t.lengths[:0],
		recordOffsets: t.recordOffsets[:0], positionWidths: t.positionWidths[:0],
	}
	w.records.reset()
	w.totals = Counts{}
}

// addRow appends the fixed-width columns of a document whose record the caller appends next.
func (w *documentWriter) addRow(keyHash, textTimestamp uint64, counts Counts, maxChunkLength, regularLength uint32, positionWidth byte) {
	t := &w.table
	t.count++
	t.identities = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(t.identities, keyHash), textTimestamp)
	t.lengths = binary.LittleEndian.AppendUint64(t.lengths, counts.TitleTokens|uint64(maxChunkLength)<<32)
	t.lengths = binary.LittleEndian.AppendUint32(t.lengths, regularLength)
	t.recordOffsets = binary.LittleEndian.AppendUint32(t.recordOffsets, uint32(w.records.getSize()))
	t.positionWidths = append(t.positionWidths, positionWidth)
	w.totals.Add(counts)
}

// addDocument appends an analyzed document, and returns the token count of its longest chunk.
func (w *documentWriter) addDocument(document *Document, title, body *analysis.Field) (maxChunkLength uint32) {
	counts := Counts{Documents: 1, TitleTokens: uint64(len(title.Terms)), Chunks: uint64(len(body.Chunks))}
	for _, chunk := range body.Chunks {
		length := uint32(chunk.EndToken - chunk.StartToken)
		counts.ChunkTokens += uint64(length)
		maxChunkLength = max(maxChunkLength, length)
	}
	// The width also holds the exclusive end of the last chunk.
	positionWidth := max(1, bits.Len32(getPositionCount(title)+getPositionCount(body)))
	regularLength := computeRegularLength(title, body, maxChunkLength, w.table.chunkStride)
	w.addRow(document.KeyHash, document.TextTimestamp, counts, maxChunkLength, regularLength, byte(positionWidth))
	w.records.appendUvarint(uint64(len(document.ID)))
	copy(w.records.extend(len(document.ID)), document.ID)
	w.records.appendUvarint(counts.Chunks)
	w.records.appendUvarint(counts.ChunkTokens)
	if regularLength != 0 {
		positionWidth = 0 // omits the chunk positions
	}
	w.appendLayout(getPositionCount(title), body, uint(positionWidth), uint(bits.Len(uint(len(document.Body)))))
	return maxChunkLength
}

// copyDocument appends a document of source unchanged.
func (w *documentWriter) copyDocument(source *Segment, document int, layout *Layout) {
	_, maxChunkLength := source.GetLengths(uint32(document))
	w.addRow(source.GetKeyHash(document), source.GetTextTimestamp(document), source.GetCounts(document),
		maxChunkLength, source.documents.getRegularLength(uint32(document)), source.documents.positionWidths[document])
	layout.Reset(source, uint32(document))
	w.records.appendBytes(layout.getRecordBytes())
}

// getPositionCount returns the exclusive upper bound of the field's positions.
func getPositionCount(field *analysis.Field) uint32 {
	if len(field.Positions) == 0 {
		return 0
	}
	return field.Positions[len(field.Positions)-1] + 1
}
