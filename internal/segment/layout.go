package segment

import "github.com/genswitch/genswitch/internal/analysis"

// checkpointInterval is the number of body positions between two stored byte offsets. It bounds the
// text that a snippet has to analyze.
const checkpointInterval = 32

// Columns of a chunk table, in stored order.
const (
	chunkStartColumn = iota
	chunkEndColumn
	chunkLengthColumn
	chunkPositionColumnCount
)

// Layout maps the positions of one document to its chunks and to byte ranges of its body. It is
// reused between documents.
type Layout struct {
	// BodyStart is the position of the body's position 0. Lower positions are in the title.
	BodyStart uint32

	chunkCount      int
	checkpointCount int
	chunkPositions  packedArray // start, end and length columns; starts and ends never decrease
	byteOffsets     packedArray // chunk start column, chunk end column, checkpoints
	chunks          []uint32    // chunkPositions unpacked; empty until it is needed
	positions       []uint32
	frequencies     []ChunkFrequency
}

// ChunkFrequency describes the occurrences of a term in one chunk.
type ChunkFrequency struct {
	Chunk         uint32
	Length        uint32 // tokens in the chunk
	Frequency     uint32 // at least 1
	FirstPosition uint32
}

func (w *documentWriter) appendLayout(bodyStart uint32, body *analysis.Field, positionWidth, offsetWidth uint) {
	chunkCount := len(body.Chunks)
	checkpointCount := (getPositionCount(body) + checkpointInterval - 1) / checkpointInterval
	w.records.appendUvarint(uint64(bodyStart))
	w.records.appendUvarint(uint64(checkpointCount))
	w.records.appendUvarint(uint64(offsetWidth))

	w.column = resize(w.column, chunkPositionColumnCount*chunkCount)
	for i, chunk := range body.Chunks {
		w.column[chunkStartColumn*chunkCount+i] = bodyStart + body.Positions[chunk.StartToken]
		w.column[chunkEndColumn*chunkCount+i] = bodyStart + body.Positions[chunk.EndToken-1] + 1
		w.column[chunkLengthColumn*chunkCount+i] = uint32(chunk.EndToken - chunk.StartToken)
	}
	w.records.appendValues(w.column, positionWidth)

	offsets := w.column[:2*chunkCount]
	for i, chunk := range body.Chunks {
		offsets[chunkStartColumn*chunkCount+i] = body.Starts[chunk.StartToken]
		offsets[chunkEndColumn*chunkCount+i] = body.Ends[chunk.EndToken-1]
	}
	// Positions increase strictly, so each checkpoint's token is at most checkpointInterval after
	// the previous one, and exactly that far if no token was removed.
	token := 0
	for checkpoint := range checkpointCount {
		token = min(token, len(body.Positions)-1)
		for token > 0 && body.Positions[token-1] >= checkpoint*checkpointInterval {
			token--
		}
		offsets = append(offsets, body.Starts[token])
		token += checkpointInterval
	}
	w.records.appendValues(offsets, offsetWidth)
	w.column = offsets
}

// Reset makes l describe a document of s.
func (l *Layout) Reset(s *Segment, document uint32) {
	r := s.documents.getRecord(int(document))
	bodyStart, offset := readUvarint(r.data, r.layoutOffset)
	checkpointCount, offset := readUvarint(r.data, offset)
	offsetWidth, offset := readUvarint(r.data, offset)
	// A chunk takes several bits, so the limit changes only damaged counts, which it keeps from
	// sizing an allocation.
	l.chunkCount = int(min(r.chunkCount, 4*uint64(len(r.data))))
	l.BodyStart, l.checkpointCount = uint32(bodyStart), int(uint32(checkpointCount))
	l.chunkPositions = packedArray{r.data, 8 * uint(offset), uint(s.documents.positionWidths[document])}
	l.byteOffsets = l.chunkPositions.getFollowing(chunkPositionColumnCount*l.chunkCount, uint(offsetWidth))
	l.chunks = l.chunks[:0]
}

// Release drops l's references to its segment and keeps its buffers.
func (l *Layout) Release() { l.chunkPositions.data, l.byteOffsets.data = nil, nil }

// getRecordBytes returns the document's whole record.
func (l *Layout) getRecordBytes() []byte {
	end := l.byteOffsets.getFollowing(2*l.chunkCount+l.checkpointCount, 0)
	return end.data[:(end.bitOffset+7)>>3]
}

// GetChunkCount returns the number of chunks in the body.
func (l *Layout) GetChunkCount() int { return l.chunkCount }

// ContainsPosition reports whether position is in the chunk.
func (l *Layout) ContainsPosition(chunk, position uint32) bool {
	return l.chunkPositions.get(chunkStartColumn*l.chunkCount+int(chunk)) <= position &&
		position < l.chunkPositions.get(chunkEndColumn*l.chunkCount+int(chunk))
}

// GetByteRange returns a range of the body, inside the chunk and about checkpointInterval positions
// long at most, in which the token at position starts. The chunk must contain position.
func (l *Layout) GetByteRange(chunk, position uint32) (start, end uint32) {
	checkpoint := int((position - l.BodyStart) / checkpointInterval)
	start = max(l.byteOffsets.get(chunkStartColumn*l.chunkCount+int(chunk)), l.byteOffsets.get(2*l.chunkCount+checkpoint))
	end = l.byteOffsets.get(chunkEndColumn*l.chunkCount + int(chunk))
	if checkpoint+1 < l.checkpointCount {
		// Tokens that a filter made from one character share their start.
		end = min(end, l.byteOffsets.get(2*l.chunkCount+checkpoint+1)+1)
	}
	return start, end
}

// ComputeChunkFrequencies returns an element for each chunk that contains any of positions, in
// chunk order. The result is valid until the next call.
func (l *Layout) ComputeChunkFrequencies(list *Positions) []ChunkFrequency {
	chunkCount := l.chunkCount
	if len(l.chunks) == 0 {
		l.chunks = resize(l.chunks, chunkPositionColumnCount*chunkCount)
		l.chunkPositions.unpack(l.chunks)
	}
	starts := l.chunks[chunkStartColumn*chunkCount:][:chunkCount]
	ends := l.chunks[chunkEndColumn*chunkCount:][:chunkCount]
	lengths := l.chunks[chunkLengthColumn*chunkCount:][:chunkCount]
	l.positions = list.unpack(l.positions)
	positions, frequencies := l.positions, l.frequencies[:0]
	first, last := 0, 0 // positions[first:last] are in the current chunk
	for chunk, end := range ends {
		for first < len(positions) && positions[first] < starts[chunk] {
			first++
		}
		if first == len(positions) {
			break
		}
		for last < len(positions) && positions[last] < end {
			last++
		}
		if last > first {
			frequencies = append(frequencies, ChunkFrequency{uint32(chunk), lengths[chunk], uint32(last - first), positions[first]})
		}
	}
	l.frequencies = frequencies
	return frequencies
}
