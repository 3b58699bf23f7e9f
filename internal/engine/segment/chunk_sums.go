package segment

import (
	"math"
	"math/bits"
)

const (
	// MaxChunkSum is the highest sum of a chunk, at which it saturates.
	MaxChunkSum = 1<<15 - 1
	// sumBatchSize keeps the buffers of a batch in the CPU's first cache.
	sumBatchSize = 256
	// An occurrence counts up to countedOccurrences earlier ones in its chunk. Each adds less than the one before, so the sum remains a bound.
	countedOccurrences = 5
	selectionShift     = 6
)

// ChunkSums bounds the sum of some terms' weights in each of a range of chunks, from their positions. Each step is a loop of its
// own without a branch that depends on the positions, because a load waits for the addresses of all earlier stores.
type ChunkSums struct {
	table *ChunkTable
	base  uint32 // the chunk of sums[0]; a multiple of ImpactBlockSize
	// The low half of an element is for its chunk, and the high half for the previous chunk, which overlaps it.
	sums  []uint32
	batch positionBatch
	// selected has a bit for each 2^selectionShift positions from firstPosition. If it is empty, all positions are selected.
	selected                   []uint64
	firstPosition, endPosition uint32
}

// positionBatch has, for each position, the last chunk that starts at or before it, the rows of the previous chunk and
// of that one, and what it adds to their sums.
type positionBatch struct {
	earlier    [rowGroupSize]uint32 // the positions before the batch, or NoPosition
	positions  [sumBatchSize]uint32
	chunks     [sumBatchSize]uint32
	rows       [sumBatchSize][2]chunkRow
	increments [sumBatchSize]uint32
}

// incrementFunction gives what each occurrence of a term adds to its saturation in a chunk.
type incrementFunction struct {
	isBM25          bool
	constant, slope float32
}

func newIncrementFunction(s *Saturation) incrementFunction {
	return incrementFunction{s.IsBM25, float32(max(s.Constant, minDivisor)), float32(s.Slope)}
}

// computeIncrement returns the saturation of frequency less that of frequency-1.
func (f *incrementFunction) computeIncrement(frequency, length float32) float32 {
	if f.isBM25 {
		divisor := f.constant + f.slope*length
		return divisor / ((frequency + divisor) * (frequency - 1 + divisor))
	}
	return 1 / (float32(math.Sqrt(float64(frequency*length))) + float32(math.Sqrt(float64((frequency-1)*length))))
}

// ChunkWeight is the weight of a term in a chunk, in the unit of a ChunkSums.
type ChunkWeight struct {
	function incrementFunction
	scale    float32
}

// NewChunkWeight returns scale times saturation.
func NewChunkWeight(saturation *Saturation, scale float64) ChunkWeight {
	return ChunkWeight{newIncrementFunction(saturation), float32(scale)}
}

// Compute returns the weight of frequency occurrences among length tokens.
func (w *ChunkWeight) Compute(frequency, length float32) float32 {
	if f := &w.function; f.isBM25 {
		return w.scale * frequency / (frequency + f.constant + f.slope*length)
	}
	return w.scale * float32(math.Sqrt(float64(frequency/length)))
}

// Reset makes c cover the documents of s from first to end, with arbitrary sums. table must be that of s.
func (c *ChunkSums) Reset(s *Segment, table *ChunkTable, first, end uint32) {
	c.table, c.base, c.selected = table, (table.firstChunks[first]-1)&^(ImpactBlockSize-1), c.selected[:0]
	c.firstPosition, c.endPosition = s.GetStart(first), s.GetStart(end)
	c.sums = resize(c.sums[:0], int((table.firstChunks[end]+ImpactBlockSize)&^(ImpactBlockSize-1)-c.base)+2)
}

// Release drops c's reference to its table.
func (c *ChunkSums) Release() { c.table = nil }

// SelectChunks lets AddPositions skip most positions outside the chunks that MarkChunks has marked in words.
func (c *ChunkSums) SelectChunks(words []uint64) {
	c.selected = resize(c.selected[:0], int((c.endPosition-c.firstPosition)>>selectionShift/64+1))
	clear(c.selected)
	t, start, selected, lastChunk := c.table, c.firstPosition, c.selected, c.table.firstChunks[len(c.table.firstChunks)-1]-1
	for i, word := range words {
		// Marked chunks are often consecutive.
		firsts, lasts := word&^(word<<1), word&^(word>>1)
		for ; firsts != 0; firsts, lasts = firsts&(firsts-1), lasts&(lasts-1) {
			start = t.findStart(c.base+uint32(64*i+bits.TrailingZeros64(firsts)), start)
			chunk, end := c.base+uint32(64*i+bits.TrailingZeros64(lasts)), c.endPosition
			if chunk < lastChunk {
				end = t.findEnd(chunk, start, end)
			}
			for first, last := (start-c.firstPosition)>>selectionShift, (end-1-c.firstPosition)>>selectionShift; first <= last; first = first | 63 + 1 {
				selected[first/64] |= getWordMask(first, last)
			}
		}
	}
}

// PrefetchRows starts loading what AddPositions reads for the documents of s from first to end.
func (c *ChunkSums) PrefetchRows(s *Segment, first, end uint32) {
	t := c.table
	prefetchAll(t.cells[s.GetStart(first)>>t.cellShift : s.GetStart(end)>>t.cellShift])
	prefetchAll(t.rows[t.firstChunks[first]:t.firstChunks[end]])
}

// GetBase returns the chunk of the first bit of MarkChunks.
func (c *ChunkSums) GetBase() uint32 { return c.base }

// GetWordCount returns the number of words that MarkChunks needs.
func (c *ChunkSums) GetWordCount() int { return len(c.sums) / 64 }

// StartSums sets the sums of the documents from first to end, and those of some neighbors, to the sums of maps.
func (c *ChunkSums) StartSums(first, end uint32, maps *ImpactSummer) {
	firstChunk, lastChunk := c.table.firstChunks[first]&^(ImpactBlockSize-1), c.table.firstChunks[end]|(ImpactBlockSize-1)
	maps.SetSums(c.sums[firstChunk-c.base:lastChunk-c.base+1], firstChunk)
}

// GetSum returns the sum of chunk.
func (c *ChunkSums) GetSum(chunk uint32) uint32 {
	return c.sums[chunk-c.base]&math.MaxUint16 + c.sums[chunk-c.base+1]>>16
}

// AddPositions adds at least the weight of a term in each chunk, for increasing positions of the covered documents.
// It may overwrite them.
func (c *ChunkSums) AddPositions(positions []uint32, weight *ChunkWeight) {
	if len(c.selected) > 0 {
		positions = selectByBitmap(positions, viewBytes(c.selected), c.firstPosition, selectionShift)
	}
	b := &c.batch
	for i := range b.earlier {
		b.earlier[i] = NoPosition
	}
	for len(positions) > 0 {
		count := copy(b.positions[:], positions)
		b.locatePositions(c.table, count)
		b.weighPositions(c.table, weight, count)
		addIncrements(c.sums, c.base, b.chunks[:count], b.increments[:count])
		if positions = positions[count:]; len(positions) > 0 {
			copy(b.earlier[:], b.positions[sumBatchSize-len(b.earlier):])
		}
	}
}

// addIncrements is not inlined, so that its variables stay in registers.
//
//go:noinline
func addIncrements(sums []uint32, base uint32, chunks, increments []uint32) {
	const overflowBits = (MaxChunkSum + 1) * (1<<16 + 1)
	increments = increments[:len(chunks)]
	for i, chunk := range chunks {
		sum := &sums[chunk-base]
		if *sum += increments[i]; *sum&overflowBits != 0 {
			*sum = min(*sum>>16, MaxChunkSum)<<16 | min(*sum&math.MaxUint16, MaxChunkSum)
		}
	}
}

// DocumentPadding is the number of elements that MarkChunks may read before and after those of its documents.
const DocumentPadding = 64 + 2*rowGroupSize

// MarkChunks sets the bit of each chunk of the documents from first to end whose sum, plus that of its document, is at least minSum,
// and clears the others. It writes whole words. documentSums has that of document first at the index DocumentPadding.
func (c *ChunkSums) MarkChunks(words []uint64, first, end uint32, documentSums []float32, minSum float32) {
	t := c.table
	firstWord, endWord := t.firstChunks[first]/64, (t.firstChunks[end]+63)/64
	ranks := t.ranks[2*firstWord : 2*endWord]
	documentSums = documentSums[ranks[0].document+DocumentPadding-first : end-first+2*DocumentPadding]
	markChunks(words[firstWord-c.base/64:endWord-c.base/64], c.sums[64*firstWord-c.base:64*endWord-c.base+2], ranks, documentSums, minSum)
}

func (b *positionBatch) locatePositionsPortable(t *ChunkTable, count int) {
	for i, position := range b.positions[:count] {
		cell := position >> (t.cellShift & 31)
		chunk, last := t.cells[cell], t.cells[cell+1]
		for chunk < last && t.rows[chunk+1].getOffset(position) < rowStartModulus/2 {
			chunk++
		}
		b.chunks[i], b.rows[i] = chunk, [2]chunkRow(t.rows[chunk-1:])
	}
}

func (b *positionBatch) weighPositionsPortable(weight *ChunkWeight, count int) {
	computeIncrement := func(index int, row chunkRow) uint32 {
		start, frequency := int32(b.positions[index]-row.getOffset(b.positions[index])), float32(1)
		for i := index - 1; i >= index-countedOccurrences; i-- {
			if i >= 0 && int32(b.positions[i]) < start || i < 0 && int32(b.earlier[len(b.earlier)+i]) < start {
				break
			}
			frequency++
		}
		return uint32(min(weight.scale*weight.function.computeIncrement(frequency, row.getLength()), MaxChunkSum-1)) + 1
	}
	for i, rows := range b.rows[:count] {
		if b.increments[i] = computeIncrement(i, rows[1]); rows[1].getOffset(b.positions[i]) < rows[1].getOverlap() {
			b.increments[i] |= computeIncrement(i, rows[0]) << 16
		}
	}
}

// markChunksPortable has the sum of the document of the first chunk at documentSums[0].
func markChunksPortable(words []uint64, sums []uint32, ranks []documentRank, documentSums []float32, minSum float32) {
	clear(words)
	for i, document := 0, uint32(0); i < 64*len(words); i++ {
		if float32(int32(sums[i]&math.MaxUint16+sums[i+1]>>16))+documentSums[document] >= minSum {
			words[i/64] |= 1 << (i % 64)
		}
		document += ranks[i/32].ends >> (i % 32) & 1
	}
}

// bitCountsBelow has, for each byte and bit, the number of set bits below it.
var bitCountsBelow = func() (table [256][8]byte) {
	for value := range table {
		for bit := range table[value] {
			table[value][bit] = byte(bits.OnesCount(uint(value) & (1<<bit - 1)))
		}
	}
	return table
}()
