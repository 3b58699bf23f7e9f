package segment

import (
	"math"
	"math/bits"
)

// chunkRow describes a chunk of a ChunkTable. From the highest bit, it has the low bits of the position before its first,
// the positions that it shares with the previous chunk plus overlapBias, rounded up, and its token count, rounded down.
// The last two are floats with an exponent of 4 bits, so the bits below the position are never all 0.
type chunkRow uint32

const (
	rowStartShift, rowOverlapShift    = 18, 10
	rowStartModulus                   = 1 << (32 - rowStartShift)
	maxOverlapCode, maxLengthCode     = 1<<(rowStartShift-rowOverlapShift) - 1, 1<<rowOverlapShift - 1
	overlapCodeShift, lengthCodeShift = 19, 17 // from the bits of a float32
	overlapBias                       = 2
	floatOneBits                      = 0x3f800000

	// rowGroupSize is the number of rows that the kernels process at a time.
	rowGroupSize = 8
	// The chunks below firstChunk are in no document. They start at position 0.
	firstChunk = 2
	// A cell has 2 to 4 chunks on average, and far fewer positions than rowStartModulus.
	maxChunksPerCell, maxCellShift = 4, 12
)

func newChunkRow(start, overlap, length uint32) chunkRow {
	overlapCode := (math.Float32bits(float32(overlap+overlapBias)) - floatOneBits + 1<<overlapCodeShift - 1) >> overlapCodeShift
	lengthCode := (math.Float32bits(float32(max(length, 1))) - floatOneBits) >> lengthCodeShift
	return chunkRow((start-1)<<rowStartShift | min(overlapCode, maxOverlapCode)<<rowOverlapShift | min(lengthCode, maxLengthCode))
}

// getOffset returns the distance from the chunk's start to position, modulo rowStartModulus.
func (r chunkRow) getOffset(position uint32) uint32 {
	return (position<<rowStartShift - uint32(r)) >> rowStartShift
}

func (r chunkRow) getOverlap() uint32 {
	return uint32(int32(math.Float32frombits(uint32(r)>>rowOverlapShift&maxOverlapCode<<overlapCodeShift+floatOneBits))) - overlapBias
}

func (r chunkRow) getLength() float32 {
	return math.Float32frombits(uint32(r)&maxLengthCode<<lengthCodeShift + floatOneBits)
}

// ChunkTable numbers the chunks of a segment, and finds those of a position in a few instructions. It takes about 6 bytes for each.
//
// It serves bounds only, so its chunks may cover more than the real ones. Each extends to the start of the next, which gives a
// title to the previous document. A document without a body has one. Chunks are joined so that no position is in more than two.
type ChunkTable struct {
	rows []chunkRow
	// cells has, for each 2^cellShift positions, the last chunk that starts before them.
	cells     []uint32
	cellShift uint32
	// firstChunks is by document, and ends with the number of chunks.
	firstChunks []uint32
	ranks       []documentRank
	hasOverlap  bool
}

// documentRank has the document of the first of 32 chunks, and a bit for each that is the last of its document.
type documentRank struct{ document, ends uint32 }

// NewChunkTable derives the table of s. It must be called inside a read.
func (s *Segment) NewChunkTable() *ChunkTable {
	documentCount, maxChunkCount := uint32(s.documents.count), s.totals.Chunks+s.totals.SectionChunks+uint64(s.countEmptyBodies())
	shift := min(uint32(bits.Len64(maxChunksPerCell*uint64(s.GetPositionCount())/(maxChunkCount+1)|1)-1), maxCellShift)
	t := &ChunkTable{
		rows: make([]chunkRow, 0, firstChunk+maxChunkCount+rowGroupSize), cells: make([]uint32, s.GetPositionCount()>>shift+2),
		cellShift: shift, firstChunks: make([]uint32, documentCount+1),
	}
	for range firstChunk {
		t.rows = append(t.rows, newChunkRow(0, 0, math.MaxUint32))
	}
	var layout Layout
	for document := range documentCount {
		t.firstChunks[document] = uint32(len(t.rows))
		layout.Reset(s, document)
		t.appendChunks(&layout)
	}
	t.firstChunks[documentCount], t.cells[0] = uint32(len(t.rows)), firstChunk-1
	for i := 1; i < len(t.cells); i++ {
		t.cells[i] += t.cells[i-1]
	}
	t.ranks = make([]documentRank, len(t.rows)/64*2+2)
	for _, first := range t.firstChunks {
		t.ranks[(first-1)/32].ends |= 1 << ((first - 1) % 32)
	}
	for i, document := 0, uint32(NoDocument); i < len(t.ranks); i++ {
		t.ranks[i].document, document = document, document+uint32(bits.OnesCount32(t.ranks[i].ends))
	}
	t.rows = append(t.rows, make([]chunkRow, rowGroupSize)...)
	return t
}

func (s *Segment) countEmptyBodies() (count int) {
	for _, row := range viewRows[lengthsRow](s.documents.lengths) {
		count -= maskBelow(row[chunkCountField].get(), 1)
	}
	return count
}

// appendChunks appends the rows of a document, and counts each in the cell after its start.
func (t *ChunkTable) appendChunks(layout *Layout) {
	if layout.chunkCount == 0 {
		t.rows = append(t.rows, newChunkRow(layout.start, 0, math.MaxUint32))
		t.cells[layout.start>>t.cellShift+1]++
	}
	var lastEnd, earlierEnd uint32
	for chunk := range uint32(layout.chunkCount) {
		start, end := layout.GetPositionRange(chunk)
		row := newChunkRow(start, max(lastEnd, start)-start, layout.getChunkLength(chunk))
		if start < earlierEnd {
			last := &t.rows[len(t.rows)-1]
			*last, lastEnd = *last&^maxLengthCode|min(*last&maxLengthCode, row&maxLengthCode), end
			continue
		}
		t.hasOverlap = t.hasOverlap || start < lastEnd
		t.rows, lastEnd, earlierEnd = append(t.rows, row), end, lastEnd
		t.cells[start>>t.cellShift+1]++
	}
}

// GetSize returns the bytes of t.
func (t *ChunkTable) GetSize() int {
	return 4 * (cap(t.rows) + len(t.cells) + len(t.firstChunks) + 2*len(t.ranks))
}

// GetFirstChunk returns the first chunk of document. For the number of documents, it returns a number above every chunk.
func (t *ChunkTable) GetFirstChunk(document uint32) uint32 { return t.firstChunks[document] }

// HasOneChunk reports whether document has no further chunk.
func (t *ChunkTable) HasOneChunk(document uint32) bool {
	return t.firstChunks[document+1]-t.firstChunks[document] == 1
}

// GetDocument returns the document of chunk, or NoDocument for a chunk before the first document.
func (t *ChunkTable) GetDocument(chunk uint32) uint32 {
	rank := t.ranks[chunk/32]
	return rank.document + uint32(bits.OnesCount32(rank.ends&(1<<(chunk%32)-1)))
}

// GetExtent returns positions that cover a chunk of a document of s, and at most its token count.
func (t *ChunkTable) GetExtent(s *Segment, document, chunk uint32) (extent PositionRange, length float32) {
	extent = PositionRange{t.findStart(chunk, s.GetStart(document)), s.GetStart(document + 1)}
	if chunk+1 < t.firstChunks[document+1] {
		extent.End = t.findEnd(chunk, extent.Start, extent.End)
	}
	return extent, t.rows[chunk].getLength()
}

// findEnd returns a position up to maxEnd that is after those of chunk, which starts at start and is not the last.
func (t *ChunkTable) findEnd(chunk, start, maxEnd uint32) uint32 {
	if overlap := t.rows[chunk+1].getOverlap(); overlap < rowStartModulus {
		return min(t.findStart(chunk+1, start)+overlap, maxEnd)
	}
	return maxEnd
}

// findStart returns the first position of chunk, which is at least minStart.
func (t *ChunkTable) findStart(chunk, minStart uint32) uint32 {
	start := minStart + -t.rows[chunk].getOffset(minStart)%rowStartModulus
	for t.cells[start>>t.cellShift+1] < chunk {
		start += rowStartModulus
	}
	return start
}

// getStoredChunkListSize returns the bytes that an extended segment with chunkCount chunks has for a term in count of them.
func getStoredChunkListSize(count, chunkCount uint32) int {
	switch directorySize := 4 * int(chunkCount/4096+2); {
	case uint64(count)*8 >= uint64(chunkCount) && count >= 32:
		return int(chunkCount+31) / 32 * 16
	case 2*int(count) >= directorySize:
		return directorySize + 2*int(count)
	}
	return 4 * int(count)
}
