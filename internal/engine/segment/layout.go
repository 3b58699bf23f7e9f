package segment

import (
	"math/bits"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// checkpointInterval is the number of body positions between two stored byte offsets. It bounds the
// text that a snippet has to analyze.
const checkpointInterval = 32

// chunksPerSparseRun is the number of chunks for each position from which they are not all visited.
const chunksPerSparseRun = 4

// Columns of a chunk table, in stored order.
const (
	chunkStartColumn = iota
	chunkEndColumn
	chunkLengthColumn
	chunkPositionColumnCount
)

// Layout maps the positions of one document to its chunks and to byte ranges of its body. It is
// reused between documents.
//
// A document is regular if no filter removed a token, and its chunks start at equal intervals and
// are equally long, except the last. Its chunks are computed from its lengths, so scoring it does
// not touch its record, which would usually be a cache miss.
type Layout struct {
	// BodyStart is the position of the body's position 0. Lower positions are in the title.
	BodyStart   uint32
	TitleLength uint32 // in tokens

	segment         *Segment // nil for a table that is being written
	table           *documentTable
	document, start uint32
	chunkCount      int
	// The token counts of a regular document's body, which is otherwise 0, and of its longest chunk.
	regularLength, maxChunkLength uint32

	// From the record, which Reset loads only for an irregular document.
	checkpointCount int
	chunkPositions  packedArray // start, end and length columns, from the start of the document; starts and ends increase
	byteOffsets     packedArray // chunk start column, chunk end column, checkpoints

	runs []chunkRun
	// runCounts has, for a chunk at which runs start or end, the number that have done so by then.
	runCounts   []chunkRun
	frequencies []ChunkFrequency
	columns     []uint32 // of compareFrequencies

	// From the record. The last two are unspecified without sections.
	sectionCount, bodyChunkCount int
	sectionStarts                [document.MaxSectionCount]uint32
}

// chunkRun is the chunks that contain a position. It is never empty, and end is exclusive.
type chunkRun struct{ start, end uint32 }

// ChunkFrequency describes the occurrences of a term in one chunk.
type ChunkFrequency struct {
	Chunk     uint32
	Length    uint32 // tokens in the chunk
	Frequency uint32 // at least 1
}

func countRegularChunks(bodyLength, maxChunkLength, stride uint32) int {
	return 1 + int((bodyLength-maxChunkLength+stride-1)/stride)
}

// computeRegularLength returns the token count of body if the document is regular, and otherwise 0.
func computeRegularLength(title, body *analysis.Field, maxChunkLength, stride uint32) uint32 {
	length := getPositionCount(body)
	if int(getPositionCount(title)) != len(title.Terms) || int(length) != len(body.Terms) ||
		len(body.Chunks) != countRegularChunks(length, maxChunkLength, stride) {
		return 0
	}
	for i, chunk := range body.Chunks {
		if start := i * int(stride); chunk.StartToken != start || chunk.EndToken != min(start+int(maxChunkLength), int(length)) {
			return 0
		}
	}
	return length
}

func (w *documentWriter) appendLayout(bodyStart uint32, body *analysis.Field, sections *sectionLayout, positionWidth, offsetWidth uint) {
	chunkCount := len(body.Chunks)
	checkpointCount := (getPositionCount(body) + checkpointInterval - 1) / checkpointInterval
	w.records.appendUvarint(uint64(bodyStart))
	w.records.appendUvarint(uint64(checkpointCount))
	if sections == nil {
		w.records.appendUvarint(uint64(offsetWidth))
	} else {
		w.records.appendUvarint(uint64(len(sections.starts))<<sectionCountShift | uint64(offsetWidth))
		w.appendSectionTable(sections)
	}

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

// getChunkWidth returns the width of a document's chunk table, which a regular document omits.
func getChunkWidth(regularLength, positionCount uint32) uint {
	if regularLength != 0 {
		return 0
	}
	return uint(bits.Len32(positionCount))
}

// Reset makes l describe a document of s.
func (l *Layout) Reset(s *Segment, document uint32) {
	l.segment = s
	l.resetTable(&s.documents, document)
}

func (l *Layout) resetTable(table *documentTable, document uint32) {
	lengths := &viewRows[lengthsRow](table.lengths)[document]
	l.table, l.document, l.start = table, document, getUint32(table.starts, int(document))
	l.TitleLength, l.maxChunkLength = lengths[titleLengthField].get(), lengths[maxChunkLengthField].get()
	l.regularLength = lengths[regularLengthField].get()
	// A damaged count must not size an allocation. A chunk takes at least 2 bits of its record.
	l.BodyStart, l.chunkCount = l.start+l.TitleLength, min(int(lengths[chunkCountField].get()), 4*len(table.records))
	if l.regularLength == 0 {
		l.loadRecord()
	}
}

func (l *Layout) getChunkField(column int, chunk uint32) uint32 {
	return l.chunkPositions.get(column*l.chunkCount + int(chunk))
}

func (l *Layout) getChunkLength(chunk uint32) uint32 {
	if l.regularLength == 0 {
		return l.getChunkField(chunkLengthColumn, chunk)
	}
	return min(l.maxChunkLength, l.regularLength-chunk*l.table.chunkStride)
}

func (l *Layout) loadRecord() {
	if l.segment != nil {
		l.segment.requireRecord(int(l.document))
	}
	r := l.table.getRecord(int(l.document))
	bodyStart, offset := readUvarint(r.data, r.layoutOffset)
	checkpointCount, offset := readUvarint(r.data, offset)
	offsetWidth, offset := readUvarint(r.data, offset)
	l.BodyStart, l.checkpointCount = l.start+uint32(bodyStart), int(uint32(checkpointCount))
	if l.sectionCount = 0; offsetWidth>>sectionCountShift != 0 {
		offset, offsetWidth = l.loadSectionTable(r.data, offset, offsetWidth>>sectionCountShift), offsetWidth%(1<<sectionCountShift)
	}
	positionCount := getUint32(l.table.starts, int(l.document)+1) - l.start
	l.chunkPositions = packedArray{r.data, 8 * uint(offset), getChunkWidth(l.regularLength, positionCount)}
	l.byteOffsets = l.chunkPositions.getFollowing(chunkPositionColumnCount*l.chunkCount, uint(offsetWidth))
}

// Release drops l's references to its segment and keeps its buffers.
func (l *Layout) Release() {
	l.segment, l.table, l.chunkPositions.data, l.byteOffsets.data = nil, nil, nil, nil
}

// getRecordBytes returns the document's whole record.
func (l *Layout) getRecordBytes() []byte {
	l.loadRecord()
	end := l.byteOffsets.getFollowing(2*l.chunkCount+l.checkpointCount, 0)
	return end.data[:(end.bitOffset+7)>>3]
}

// GetChunkCount returns the number of chunks in the body.
func (l *Layout) GetChunkCount() int { return l.chunkCount }

// GetPositionRange returns the half-open range of the chunk's positions.
func (l *Layout) GetPositionRange(chunk uint32) (start, end uint32) {
	if l.regularLength == 0 {
		return l.start + l.getChunkField(chunkStartColumn, chunk), l.start + l.getChunkField(chunkEndColumn, chunk)
	}
	offset := chunk * l.table.chunkStride
	return l.BodyStart + offset, l.BodyStart + min(offset+l.maxChunkLength, l.regularLength)
}

// FindChunk returns the first chunk that contains a position of a token of the body.
func (l *Layout) FindChunk(position uint32) uint32 {
	if l.regularLength != 0 {
		stride := l.table.chunkStride
		return (max(position-l.BodyStart+stride, l.maxChunkLength) - l.maxChunkLength) / stride
	}
	return l.searchChunk(0, position)
}

// searchChunk is FindChunk in an irregular document, for a position that is in no chunk before first.
func (l *Layout) searchChunk(first int, position uint32) uint32 {
	data, width, offset := l.chunkPositions.data, l.chunkPositions.width&63, position-l.start
	ends, mask := l.chunkPositions.bitOffset+uint(chunkEndColumn*l.chunkCount)*width, uint32(uint64(1)<<width-1)
	for count := l.chunkCount - 1 - first; count > 0; count >>= 1 {
		first += (count - count>>1) &^ maskBelow(offset, uint32(loadBits(data, ends+uint(first+count>>1)*width))&mask)
	}
	return uint32(first)
}

// findChunkRange returns the half-open range of the chunks that contain the position of a token.
func (l *Layout) findChunkRange(position uint32) (first, end uint32) {
	first = l.FindChunk(position)
	for end = first + 1; int(end) < l.chunkCount; end++ {
		if start, _ := l.GetPositionRange(end); start > position {
			break
		}
	}
	return first, end
}

// GetByteRange returns a range of the body or of a section, inside the chunk and about checkpointInterval positions
// long at most, in which the token at position starts. The chunk must contain position. sectionNumber is that of Layout.FindSection.
func (s *Segment) GetByteRange(document, chunk, position uint32) (start, end uint32, sectionNumber int) {
	var l Layout
	l.Reset(s, document)
	s.readRecord(int(document))
	l.loadRecord()
	checkpoint := int((position - l.BodyStart) / checkpointInterval)
	start = max(l.byteOffsets.get(chunkStartColumn*l.chunkCount+int(chunk)), l.byteOffsets.get(2*l.chunkCount+checkpoint))
	end = l.byteOffsets.get(chunkEndColumn*l.chunkCount + int(chunk))
	if checkpoint+1 < l.checkpointCount {
		// Tokens that a filter made from one character share their start.
		end = min(end, l.byteOffsets.get(2*l.chunkCount+checkpoint+1)+1)
	}
	return start, end, l.FindSection(position)
}

// CutTitle returns the number of the document's increasing positions that are in its title, and the others.
func (l *Layout) CutTitle(positions []uint32) (titleFrequency uint32, bodyPositions []uint32) {
	for int(titleFrequency) < len(positions) && positions[titleFrequency] < l.BodyStart {
		titleFrequency++
	}
	return titleFrequency, positions[titleFrequency:]
}

// ComputeChunkFrequencies returns an element for each chunk that contains one of the increasing positions
// of the body, in chunk order. The result is valid until the next call.
func (l *Layout) ComputeChunkFrequencies(positions []uint32) []ChunkFrequency {
	switch {
	case len(positions) == 0:
		return nil
	case l.chunkCount == 1:
		l.frequencies = append(l.frequencies[:0], ChunkFrequency{0, l.maxChunkLength, uint32(len(positions))})
	case l.compareFrequencies(positions):
	case l.regularLength != 0:
		l.frequencies = l.computeRegularFrequencies(positions)
	default:
		l.frequencies = l.computeIrregularFrequencies(positions)
	}
	return l.frequencies
}

// computeRegularFrequencies marks where each position's run of chunks starts and ends, and then subtracts
// the marks. Neither loop has a branch that depends on the positions.
func (l *Layout) computeRegularFrequencies(positions []uint32) []ChunkFrequency {
	stride, size, lastChunk := l.table.chunkStride, l.maxChunkLength, uint32(l.chunkCount-1)
	if len(positions) == 1 {
		frequencies, offset := l.frequencies[:0], positions[0]-l.BodyStart
		for chunk, last := (max(offset+stride, size)-size)/stride, min(offset/stride, lastChunk); chunk <= last; chunk++ {
			frequencies = append(frequencies, ChunkFrequency{chunk, min(size, l.regularLength-chunk*stride), 1})
		}
		return frequencies
	}
	// A multiplication by the reciprocal is exact for every position, and faster than a division.
	l.runs = resize(l.runs, len(positions))
	runs, reciprocal, bodyStart := l.runs[:len(positions)], 1<<63/uint64(stride)+1, l.BodyStart
	for i, position := range positions {
		first, _ := bits.Mul64(2*uint64(max(position-bodyStart+stride, size)-size), reciprocal)
		last, _ := bits.Mul64(2*uint64(position-bodyStart), reciprocal)
		runs[i] = chunkRun{uint32(first), min(uint32(last), lastChunk) + 1}
	}
	if len(runs)*chunksPerSparseRun < l.chunkCount {
		return l.countSparseRuns(runs)
	}
	l.runCounts = resize(l.runCounts, l.chunkCount+1)
	first, end, counts := runs[0].start, runs[len(runs)-1].end, l.runCounts
	clear(counts[first:end])
	for i, run := range runs {
		counts[run.start].start, counts[run.end].end = uint32(i+1), uint32(i+1)
	}
	frequencies, length := resize(l.frequencies, l.chunkCount), l.regularLength
	var count, startedCount, endedCount uint32
	for chunk := first; chunk < end; chunk++ {
		startedCount += (counts[chunk].start - startedCount) & uint32(maskBelow(0, counts[chunk].start))
		endedCount += (counts[chunk].end - endedCount) & uint32(maskBelow(0, counts[chunk].end))
		frequencies[count] = ChunkFrequency{chunk, min(size, length-chunk*stride), startedCount - endedCount}
		count += (endedCount - startedCount) >> 31 // 1 unless the frequency is 0
	}
	return frequencies[:count]
}

// countSparseRuns visits only the chunks of runs, whose starts and ends never decrease.
func (l *Layout) countSparseRuns(runs []chunkRun) []ChunkFrequency {
	frequencies, first := l.frequencies[:0], 0 // runs[first:] end after the current chunk
	for last, run := range runs {
		end := run.end
		if last+1 < len(runs) {
			end = min(end, runs[last+1].start)
		}
		for chunk := run.start; chunk < end; chunk++ {
			for runs[first].end <= chunk {
				first++
			}
			length := min(l.maxChunkLength, l.regularLength-chunk*l.table.chunkStride)
			frequencies = append(frequencies, ChunkFrequency{chunk, length, uint32(last - first + 1)})
		}
	}
	return frequencies
}

func (l *Layout) computeIrregularFrequencies(positions []uint32) []ChunkFrequency {
	frequencies := l.frequencies[:0]
	for chunk := uint32(0); len(positions) > 0; {
		if len(positions)*chunksPerSparseRun < l.chunkCount-int(chunk) {
			chunk = l.searchChunk(int(chunk), positions[0])
		}
		end, count := l.start+l.getChunkField(chunkEndColumn, chunk), 1
		for ; end <= positions[0] && int(chunk)+1 < l.chunkCount; end = l.start + l.getChunkField(chunkEndColumn, chunk) {
			chunk++
		}
		for count < len(positions) && positions[count] < end {
			count++
		}
		frequencies = append(frequencies, ChunkFrequency{chunk, l.getChunkField(chunkLengthColumn, chunk), uint32(count)})
		if chunk++; int(chunk) >= l.chunkCount {
			break
		}
		// The next chunk may overlap this one.
		for start := l.start + l.getChunkField(chunkStartColumn, chunk); count > 0 && positions[count-1] >= start; {
			count--
		}
		positions = positions[count:]
	}
	return frequencies
}
