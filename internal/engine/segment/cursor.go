package segment

import "math"

// NoDocument is above every document number.
const NoDocument = math.MaxUint32

// seekStride is the number of postings that a search passes in one step.
const seekStride = 8

// Cursor reads the postings of one term, one block at a time. It decodes a block's documents when
// it enters the block, and the other columns only for scans and positions. It is reused between terms.
type Cursor struct {
	segment           *Segment
	impacts           []byte // nil unless they are stored
	data              []byte // from the skip table, or the only block, to the end of the segment
	postingCount      int
	blockCount        int
	blocksPerDocument int // times 2^32
	counts            TermCounts

	block                 int
	blockStart, blockLast uint32 // Seek finds every target in this inclusive range in block
	length                int    // postings in block
	index                 int    // current posting in block
	columns               [columnCount]packedArray
	hasFrequencies        bool // frequencies is unpacked
	hasAllColumns         bool // titleFrequencies and peaks are unpacked too

	positionsOffset uint // bit offset of the block's positions
	offsetIndex     int  // a posting in block whose positions start at positionsOffset+indexOffset
	indexOffset     uint
	positions       Positions

	documents                            [BlockSize + seekStride]uint32 // followed by NoDocument
	frequencies, titleFrequencies, peaks [BlockSize]uint32
}

// Positions is the increasing sequence of a term's positions in one document.
type Positions struct {
	array packedArray
	Count int
}

// Get returns the position at index.
func (p *Positions) Get(index int) uint32 { return p.array.get(index) }

// FindIndex returns the first index, from the given one on, whose position is at least target, or Count.
func (p *Positions) FindIndex(index int, target uint32) int {
	for count := p.Count - index; count > 0; count /= 2 {
		index += (count - count/2) & maskBelow(p.Get(index+count/2), target)
	}
	return index
}

// NoPosition is above every position.
const NoPosition = math.MaxUint32

// FindPosition returns the first position that is at least target, or NoPosition.
func (p *Positions) FindPosition(target uint32) uint32 {
	if index := p.FindIndex(0, target); index < p.Count {
		return p.Get(index)
	}
	return NoPosition
}

func (p *Positions) unpack(buffer []uint32) []uint32 {
	_ = p.array.data[p.Count>>3] // A damaged count must fail before it is allocated.
	buffer = resize(buffer, p.Count)
	p.array.unpack(buffer)
	return buffer
}

// Reset makes c read term in s, and reads only the term's header. It has no current posting until Seek.
func (c *Cursor) Reset(s *Segment, term Term) {
	c.segment = s
	c.postingCount, c.counts, c.data = s.readTermHeader(term)
	c.blockCount = (c.postingCount + BlockSize - 1) / BlockSize
	c.impacts, c.blocksPerDocument = nil, c.blockCount<<32/max(s.documents.count, 1)
	if c.postingCount >= minStoredPostings {
		size := getImpactsSize(c.postingCount, c.GetTitleCount(), s.documents.count)
		c.impacts, c.data = c.data[:size], c.data[size:]
	}
	// No block is loaded yet, and no target is inside this range.
	c.block, c.blockStart, c.blockLast = -1, 1, 0
}

// Release drops c's references to its segment.
func (c *Cursor) Release() {
	c.segment, c.impacts, c.data, c.positions.array.data = nil, nil, nil, nil
	clear(c.columns[:])
}

// GetPostingCount returns the number of documents that contain the term.
func (c *Cursor) GetPostingCount() int { return c.postingCount }

// GetBlockCount returns the number of blocks.
func (c *Cursor) GetBlockCount() int { return c.blockCount }

func (c *Cursor) getSkipField(block, field int) uint32 {
	return getUint32(c.data, block*skipFieldCount+field)
}

// GetTitleCount returns the number of documents whose title contains the term.
func (c *Cursor) GetTitleCount() int { return int(c.counts.Titles) }

// locateBlock returns the block's offset in c.data, and the document after the previous block's last.
func (c *Cursor) locateBlock(block int) (bitOffset uint, start uint32) {
	if c.blockCount > 1 {
		bitOffset = uint(c.getSkipField(block, skipBlockOffset))
	}
	if block > 0 {
		start = c.getSkipField(block-1, skipLastDocument) + 1
	}
	return bitOffset, start
}

func (c *Cursor) loadBlock(block int) {
	var bitOffset uint
	bitOffset, c.blockStart = c.locateBlock(block)
	length := min(BlockSize, c.postingCount-block*BlockSize)
	c.block, c.length, c.index, c.offsetIndex, c.indexOffset = block, length, 0, 0, 0
	c.hasFrequencies, c.hasAllColumns = false, false
	widths := uint(loadBits(c.data, bitOffset))
	bitOffset += blockHeaderBits
	for i := range c.columns {
		column, width := &c.columns[i], widths&(1<<widthBits-1)
		column.data, column.bitOffset, column.width = c.data, bitOffset, width
		bitOffset, widths = bitOffset+uint(length)*width, widths>>widthBits
	}
	c.blockLast = c.columns[gapColumn].unpackGaps(c.documents[:length], c.blockStart)
	*(*[seekStride]uint32)(c.documents[length:]) = [seekStride]uint32{
		NoDocument, NoDocument, NoDocument, NoDocument, NoDocument, NoDocument, NoDocument, NoDocument,
	}
	if c.blockCount > 1 {
		c.positionsOffset = uint(c.getSkipField(block, skipPositionOffset))
	} else {
		c.positionsOffset = (bitOffset + 7) &^ 7
	}
}

func (c *Cursor) loadFrequencies() {
	frequencies := c.frequencies[:c.length]
	c.columns[frequencyColumn].unpack(frequencies)
	for i := range frequencies {
		frequencies[i]++
	}
	c.hasFrequencies = true
}

// unpackBlock moves c into block and unpacks all its columns.
func (c *Cursor) unpackBlock(block int) {
	if block != c.block {
		c.loadBlock(block)
	}
	if !c.hasFrequencies {
		c.loadFrequencies()
	}
	if !c.hasAllColumns {
		c.columns[titleFrequencyColumn].unpack(c.titleFrequencies[:c.length])
		c.columns[peakColumn].unpack(c.peaks[:c.length])
		c.hasAllColumns = true
	}
}

// LoadPostings moves c into block and returns its postings, which are valid until c leaves it.
func (c *Cursor) LoadPostings(block int) Postings {
	c.unpackBlock(block)
	return Postings{c.documents[:c.length], c.frequencies[:c.length], c.titleFrequencies[:c.length], c.peaks[:c.length]}
}

// LoadDocuments is LoadPostings for the documents only.
func (c *Cursor) LoadDocuments(block int) []uint32 {
	if block != c.block {
		c.loadBlock(block)
	}
	return c.documents[:c.length]
}

// estimateBlock returns the block of target if the postings are spread evenly.
func (c *Cursor) estimateBlock(target uint32) int {
	// Before the first block is loaded, block and blockLast describe one that ends at document 0.
	return min(max(c.block+1+(int(target)-int(c.blockLast))*c.blocksPerDocument>>32, 0), c.blockCount-1)
}

// FindBlock returns the first block whose last document is at least target, or else the last block.
func (c *Cursor) FindBlock(target uint32) int {
	if c.blockStart <= target && target <= c.blockLast {
		return c.block
	}
	low := c.estimateBlock(target)
	high := low
	for step := 1; low > 0 && c.getSkipField(low-1, skipLastDocument) >= target; step *= 2 {
		low, high = max(low-step, 0), low-1
	}
	for step := 1; high < c.blockCount-1 && c.getSkipField(high, skipLastDocument) < target; step *= 2 {
		low, high = high+1, min(high+step, c.blockCount-1)
	}
	for count := high - low; count > 0; count /= 2 {
		low += (count - count/2) & maskBelow(c.getSkipField(low+count/2, skipLastDocument), target)
	}
	return low
}

// GetPostingIndex returns the number of postings before the current one.
func (c *Cursor) GetPostingIndex() int { return c.block*BlockSize + c.index }

// Seek moves c, in either direction, to the first posting whose document is at least target, and
// returns that document. If there is none, it returns NoDocument and c has no current posting.
func (c *Cursor) Seek(target uint32) uint32 {
	if target > c.blockLast || target < c.blockStart {
		if block := c.FindBlock(target); block != c.block {
			c.loadBlock(block)
		}
	}
	index := c.index
	if index > 0 && c.documents[index-1] >= target {
		index = 0
	}
	for c.documents[index+seekStride-1] < target {
		index += seekStride
	}
	// The sign bits count the documents below target without a branch.
	stride, wide := (*[seekStride]uint32)(c.documents[index:]), uint64(target)
	index += int((uint64(stride[0])-wide)>>63 + (uint64(stride[1])-wide)>>63 + (uint64(stride[2])-wide)>>63 +
		(uint64(stride[3])-wide)>>63 + (uint64(stride[4])-wide)>>63 + (uint64(stride[5])-wide)>>63 + (uint64(stride[6])-wide)>>63)
	c.index = index
	return c.documents[index]
}

// GetPosting returns the current posting.
func (c *Cursor) GetPosting() Posting {
	titleFrequency := c.columns[titleFrequencyColumn].get(c.index)
	return Posting{c.columns[frequencyColumn].get(c.index) + 1 - titleFrequency, titleFrequency, c.columns[peakColumn].get(c.index)}
}

// getPositionsOffset returns the bit offset of the positions of the block's posting index, which may
// be the block's length. The frequencies must be unpacked.
func (c *Cursor) getPositionsOffset(index int) uint {
	if index < c.offsetIndex {
		c.offsetIndex, c.indexOffset = 0, 0
	}
	c.indexOffset += countPositionBits(c.documents[c.offsetIndex:index], c.frequencies[c.offsetIndex:index], c.segment.documents.positionWidths)
	c.offsetIndex = index
	return c.positionsOffset + c.indexOffset
}

// GetPositions returns the positions of the current posting, those in the title first. They
// are valid until c moves.
func (c *Cursor) GetPositions() *Positions {
	if !c.hasFrequencies {
		c.loadFrequencies()
	}
	array := &c.positions.array
	array.data, array.bitOffset = c.data, c.getPositionsOffset(c.index)
	array.width, c.positions.Count = uint(c.segment.documents.positionWidths[c.documents[c.index]]), int(c.frequencies[c.index])
	return &c.positions
}

// GetOccurrences returns the current posting with its positions.
func (c *Cursor) GetOccurrences() Occurrences { return Occurrences{c.GetPosting(), *c.GetPositions()} }
