package segment

import (
	"encoding/binary"
	"math/bits"
)

// chunkPosting is a term in one passage that is a chunk. Its value is first a frequency and then an impact.
type chunkPosting struct{ passage, value uint32 }

// chunkWriter encodes the chunk table and the chunk lists of an extended segment.
type chunkWriter struct {
	chunkCount uint32 // 0 unless the segment is extended
	table      []byte
	numbers    []uint32 // the chunk of each passage
	// These describe the term that is being written.
	postings  []chunkPosting
	minImpact byte
}

// prepareChunks makes the segment an extended one. It must follow prepareDocuments.
func (w *postingsWriter) prepareChunks() {
	c := &w.chunks
	c.numbers = resize(c.numbers, len(w.passages))
	var starts []uint32
	for document, passage := uint32(0), 2; ; document++ {
		c.table = binary.LittleEndian.AppendUint32(c.table, c.chunkCount)
		starts = append(starts, make([]uint32, int(c.chunkCount/32)+1-len(starts))...)
		if int(document) == w.table.count {
			break
		}
		first := c.chunkCount
		starts[first/32] |= 1 << (first % 32)
		for ; passage < len(w.passages) && w.passages[passage].field/2 == document; passage++ {
			c.numbers[passage], c.chunkCount = c.chunkCount, c.chunkCount+w.passages[passage].field%2
		}
		c.chunkCount = max(c.chunkCount, first+1)
	}
	documentCount := 0
	for _, word := range starts {
		c.table = binary.LittleEndian.AppendUint64(c.table, uint64(documentCount)|uint64(word)<<32)
		documentCount += bits.OnesCount32(word)
	}
}

// collectChunks returns the frequency of the term with positions in each chunk that has it.
func (w *postingsWriter) collectChunks(positions []uint32) []chunkPosting {
	postings, lastCollected := w.chunks.postings[:0], uint32(0)
	for _, position := range positions {
		rank := w.ranks[position/32]
		last := rank.countBefore + uint32(bits.OnesCount32(rank.starts<<(^position%32)))
		if w.passages[last].field%2 == 0 {
			continue
		}
		passage := last
		for position < w.passages[passage-1].end {
			passage--
		}
		for ; passage <= lastCollected; passage++ {
			postings[len(postings)-1-int(lastCollected-passage)].value++
		}
		for lastCollected = last; passage <= last; passage++ {
			postings = append(postings, chunkPosting{passage, 1})
		}
	}
	w.chunks.postings = postings
	return postings
}

// collectChunkImpacts sets w.chunks.postings for the current term, and returns its lowest impact in any chunk.
func (w *postingsWriter) collectChunkImpacts(positions []uint32) byte {
	postings, minImpact := w.collectChunks(positions), w.term.MaxImpacts.Chunk
	for i, next := range postings {
		impact := w.saturations.Chunk.computeImpact(float32(int32(next.value)) * w.passages[next.passage].density)
		postings[i].value, minImpact = uint32(min(impact, w.term.MaxImpacts.Chunk)), min(minImpact, impact)
	}
	w.chunks.minImpact = minImpact
	return minImpact
}

// appendChunkList must follow collectChunkImpacts.
func (w *postingsWriter) appendChunkList() {
	postings, minImpact, maxImpact := w.chunks.postings, uint32(w.chunks.minImpact), uint32(w.term.MaxImpacts.Chunk)
	form, size := getChunkListForm(uint32(len(postings)), w.chunks.chunkCount)
	data, impactRange := w.extend(size), max(maxImpact-minImpact, 1)
	clear(data)
	// A short list has its blocks there, and a sparse one its entries.
	tail := data[max(size-chunkEntrySize*len(postings), 0):]
	for i, next := range postings {
		chunk, level := w.chunks.numbers[next.passage], 1+((next.value-minImpact)*(maxChunkLevel-1)+impactRange-1)/impactRange
		switch entry := uint16(chunk%ChunkBlockSize*LevelCount + level); form {
		case denseChunkList:
			data[chunk/32*16+chunk%16] |= byte(level << (chunk / 4 & 4))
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
}
