package segment

import (
	"encoding/binary"
)

// positionsPerChunkRead is about the number of positions that a ChunkListBuilder decodes at a time.
const positionsPerChunkRead = 4096

// chunkPosting is a term in one chunk. Its impact is at first a frequency.
type chunkPosting struct{ chunk, impact uint32 }

// ChunkListBuilder derives chunk lists from positions. It holds only buffers. Each of its steps is a loop without a branch that
// depends on the positions, in which the cache misses overlap.
type ChunkListBuilder struct {
	positions, numbers []uint32
	// counts has, in its halves, the positions that are in the chunk of numbers and those that are in the previous one.
	counts   []uint64
	postings []chunkPosting
}

// ChunkLocator finds the chunks of positions. It takes a quarter of a byte for each position, and 8 bytes for each chunk.
type ChunkLocator struct {
	// ranks gives the last chunk that starts at or before a position, plus locatorOffset. That is its index in rows.
	ranks []passageRank
	rows  []chunkRow
}

const locatorOffset = 2

type chunkRow struct {
	end     uint32  // exclusive position
	density float32 // of one occurrence
}

// GetSize returns the bytes of l.
func (l *ChunkLocator) GetSize() int { return 8 * (len(l.ranks) + len(l.rows)) }

// NewChunkLocator must be called inside a read. It returns nil if some position of s is in more than two chunks.
func (s *Segment) NewChunkLocator() *ChunkLocator {
	l := &ChunkLocator{make([]passageRank, s.GetPositionCount()/32+1), make([]chunkRow, locatorOffset, locatorOffset+s.totals.Chunks+s.totals.Documents)}
	var layout Layout
	for document := range uint32(s.documents.count) {
		layout.Reset(s, document)
		for chunk := range uint32(max(layout.chunkCount, 1)) {
			start, row := layout.start, chunkRow{}
			if layout.chunkCount > 0 {
				start, row.end = layout.GetPositionRange(chunk)
				row.density = s.saturations.Chunk.getDensity(layout.getChunkLength(chunk))
			}
			if start < l.rows[len(l.rows)-2].end {
				return nil
			}
			l.ranks[start/32].starts |= 1 << (start % 32)
			l.rows = append(l.rows, row)
		}
	}
	setRankCounts(l.ranks, locatorOffset-1)
	return l
}

// PrepareChunks must precede every use of the chunk numbers of s, inside a read. They take about 6 bytes of heap for each document.
func (s *Segment) PrepareChunks() {
	s.chunksOnce.Do(func() {
		t, rows := &s.chunks, viewRows[lengthsRow](s.documents.lengths)
		t.firstChunks = make([]uint32, len(rows)+1)
		for document := range rows {
			t.firstChunks[document+1] = t.firstChunks[document] + max(rows[document][chunkCountField].get(), 1)
		}
		t.count = t.firstChunks[len(rows)]
		t.ranks = make([]passageRank, t.count/32+1)
		for _, first := range t.firstChunks[:len(rows)] {
			t.ranks[first/32].starts |= 1 << (first % 32)
		}
		setRankCounts(t.ranks, 0)
	})
}

// BuildList returns the chunk list of a term of s. It must follow PrepareChunks. It ends at the first error of addWork, which
// gets the number of positions that have been read since its last call.
func (b *ChunkListBuilder) BuildList(s *Segment, locator *ChunkLocator, p *Postings, addWork func(positionCount int) error) (*ChunkList, error) {
	b.postings = b.postings[:0]
	documentCount := uint64(s.documents.count)
	step := documentCount*positionsPerChunkRead/uint64(p.count) + 1
	for first := uint64(0); first < documentCount; first += step {
		b.positions = p.AppendRange(b.positions[:0], s.GetStart(uint32(first)), s.GetStart(uint32(min(first+step, documentCount))))
		if b.collectPostings(locator, s.saturations.Chunk); addWork(len(b.positions)) != nil {
			return nil, addWork(0)
		}
	}
	return b.encodeList(s.chunks.count, uint32(p.MaxImpacts.Chunk)), nil
}

// collectPostings appends the chunks of b.positions, which are all that their documents have, to b.postings.
func (b *ChunkListBuilder) collectPostings(locator *ChunkLocator, saturation Saturation) {
	numbers, counts := b.countByLastChunk(locator)
	start := len(b.postings)
	b.postings = resize(b.postings, start+2*len(numbers)+1)
	postings, count := b.postings[start:], 0
	var lastNumber, lastFrequency uint32
	for i, number := range numbers {
		isContinued := maskBelow(lastNumber^(number-1), 1) & maskBelow(0, lastFrequency)
		frequency := uint32(counts[i]>>32) + lastFrequency&uint32(isContinued)
		count += isContinued
		postings[count] = chunkPosting{number - 1, frequency}
		count -= maskBelow(0, frequency)
		lastNumber, lastFrequency = number, uint32(counts[i])
		postings[count] = chunkPosting{number, lastFrequency}
		count -= maskBelow(0, lastFrequency)
	}
	for i, next := range postings[:count] {
		impact := saturation.computeImpact(float32(int32(next.impact)) * locator.rows[next.chunk].density)
		postings[i] = chunkPosting{next.chunk - locatorOffset, uint32(impact)}
	}
	b.postings = b.postings[:start+count]
}

// countByLastChunk returns the distinct last chunks of b.positions, as indexes in locator.rows, and the counts of each.
func (b *ChunkListBuilder) countByLastChunk(locator *ChunkLocator) (numbers []uint32, counts []uint64) {
	b.numbers, b.counts = resize(b.numbers, len(b.positions)), resize(b.counts, len(b.positions))
	positions, ranks, rows := b.positions, locator.ranks, locator.rows
	numbers, counts = b.numbers[:len(positions)], b.counts[:len(positions)]
	for i, position := range positions {
		numbers[i] = ranks[position/32].getNumber(position)
	}
	for i, position := range positions {
		counts[i] = uint64(-maskBelow(position, rows[numbers[i]].end)) | uint64(-maskBelow(position, rows[numbers[i]-1].end))<<32
	}
	index, lastNumber, sum := -1, uint32(0), uint64(0)
	for i, number := range numbers {
		isNew := maskBelow(lastNumber, number)
		index, lastNumber, sum = index-isNew, number, sum&^uint64(isNew)+counts[i]
		numbers[index], counts[index] = number, sum
	}
	return numbers[:index+1], counts[:index+1]
}

// encodeList returns the list of b.postings. impactLimit bounds the term in all chunks.
func (b *ChunkListBuilder) encodeList(chunkCount, impactLimit uint32) *ChunkList {
	postings, minImpact, maxImpact := b.postings, impactLimit, uint32(0)
	for _, next := range postings {
		minImpact, maxImpact = min(minImpact, next.impact), max(maxImpact, next.impact)
	}
	maxImpact = max(min(maxImpact, impactLimit), minImpact)
	var levels [MaxImpact + 1]byte
	for impact, impactRange := minImpact, max(maxImpact-minImpact, 1); impact <= MaxImpact; impact++ {
		levels[impact] = byte(1 + ((min(impact, maxImpact)-minImpact)*(maxChunkLevel-1)+impactRange-1)/impactRange)
	}
	form, size := getChunkListForm(uint32(len(postings)), chunkCount)
	data := make([]byte, size)
	// A short list has its blocks there, and a sparse one its entries.
	tail := data[max(size-chunkEntrySize*len(postings), 0):]
	for i, next := range postings {
		chunk, level := next.chunk, levels[byte(next.impact)]
		switch entry := uint16(chunk%ChunkBlockSize*LevelCount) + uint16(level); form {
		case denseChunkList:
			data[chunk/32*16+chunk%16] |= level << (chunk / 4 & 4)
		case sparseChunkList:
			binary.LittleEndian.PutUint16(tail[chunkEntrySize*i:], entry)
			binary.LittleEndian.PutUint32(data[4*(chunk/ChunkBlockSize+1):], uint32(i+1))
		case shortChunkList:
			binary.LittleEndian.PutUint16(data[chunkEntrySize*i:], entry)
			binary.LittleEndian.PutUint16(tail[chunkEntrySize*i:], uint16(chunk/ChunkBlockSize))
		}
	}
	for block := 1; form == sparseChunkList && 4*block < size-len(tail); block++ {
		binary.LittleEndian.PutUint32(data[4*block:], max(getUint32(data, block), getUint32(data, block-1)))
	}
	return &ChunkList{data, uint32(len(postings)), form, byte(minImpact), byte(maxImpact)}
}
