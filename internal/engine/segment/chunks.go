package segment

import (
	"encoding/binary"
	"math"
)

const (
	// ChunkBlockSize is the number of consecutive chunks within which a sparse entry names one.
	ChunkBlockSize = 1 << 12
	// ChunkGroupSize is the number of chunks that the kernels process at a time.
	ChunkGroupSize = 32
	// A term is dense if it is in one of denseChunkShare chunks or more.
	denseChunkShare = 8
	// Adding up to minCutEntries entries of a block costs less than finding the needed ones.
	minCutEntries  = 64
	maxChunkLevel  = LevelCount - 1
	chunkEntrySize = 2
)

// chunkTable numbers the chunks of a segment in the order of its documents. A document without a body has one.
type chunkTable struct {
	count       uint32
	firstChunks []uint32
	// ranks has, for each 32 chunks, the number of documents that start before them, and a bit for each that starts one.
	ranks []passageRank
}

// GetChunkCount returns a number above every chunk.
func (s *Segment) GetChunkCount() uint32 { return s.chunks.count }

// GetFirstChunk returns the first chunk of document. For the number of documents, it returns GetChunkCount.
func (s *Segment) GetFirstChunk(document uint32) uint32 { return s.chunks.firstChunks[document] }

// GetChunkDocument returns the document of chunk.
func (s *Segment) GetChunkDocument(chunk uint32) uint32 {
	return s.chunks.ranks[chunk/32].getNumber(chunk) - 1
}

// chunkEntry is a level from 1 to maxChunkLevel, plus LevelCount times a chunk's index in its block.
type chunkEntry [chunkEntrySize]byte

func (e *chunkEntry) get() uint32 { return uint32(binary.LittleEndian.Uint16(e[:])) }

type chunkListForm uint8

const (
	// A short list has its entries and then the block of each.
	shortChunkList chunkListForm = iota
	// A sparse list has the index of each block's first entry, the number of entries, and then the entries.
	sparseChunkList
	// A dense list has a level for every chunk, which is 0 without the term. In each group of 16 bytes, the low
	// halves are those of 16 chunks and the high halves those of the next 16.
	denseChunkList
)

// getChunkListForm returns the form and the size of a list with count of a segment's chunkCount chunks.
func getChunkListForm(count, chunkCount uint32) (form chunkListForm, size int) {
	switch directorySize := 4 * int(chunkCount/ChunkBlockSize+2); {
	case uint64(count)*denseChunkShare >= uint64(chunkCount) && count >= ChunkGroupSize:
		return denseChunkList, int(chunkCount+ChunkGroupSize-1) / ChunkGroupSize * ChunkGroupSize / 2
	case chunkEntrySize*int(count) >= directorySize:
		return sparseChunkList, directorySize + chunkEntrySize*int(count)
	}
	return shortChunkList, 2 * chunkEntrySize * int(count)
}

// ChunkList is the chunks of a segment that have a term, each with a level that bounds its impact there.
type ChunkList struct {
	data  []byte
	count uint32
	form  chunkListForm
	// The levels from 1 to maxChunkLevel divide the impacts from minImpact to maxImpact evenly.
	minImpact, maxImpact byte
}

// GetSize returns the bytes of l.
func (l *ChunkList) GetSize() int { return len(l.data) }

// IsDense reports whether reading l costs the same for every chunk, with or without the term.
func (l *ChunkList) IsDense() bool { return l.form == denseChunkList }

// GetImpact bounds the impacts of a level above 0.
func (l *ChunkList) GetImpact(level uint32) float64 {
	return float64(l.minImpact) + float64(int32(level)-1)*l.getImpactStep()
}

func (l *ChunkList) getImpactStep() float64 {
	return float64(l.maxImpact-l.minImpact) * (1.0 / (maxChunkLevel - 1))
}

// getGroups returns the bytes of a dense list that cover the chunks from first to end.
func (l *ChunkList) getGroups(first, end uint32) []byte {
	const groupBytes = ChunkGroupSize / 2
	return l.data[first/ChunkGroupSize*groupBytes : (end+ChunkGroupSize-1)/ChunkGroupSize*groupBytes]
}

func (l *ChunkList) getDenseLevel(chunk uint32) uint32 {
	return uint32(l.data[chunk/32*16+chunk%16]) >> (chunk / 4 & 4) % LevelCount
}

// getBlock returns the entries of one block of a list that is not dense.
func (l *ChunkList) getBlock(block uint32) []chunkEntry {
	if l.form == sparseChunkList {
		limits := l.data[4*block:][:8]
		entries := l.data[len(l.data)-chunkEntrySize*int(l.count):][chunkEntrySize*getUint32(limits, 0) : chunkEntrySize*getUint32(limits, 1)]
		return viewRows[chunkEntry](entries)
	}
	entries := viewRows[chunkEntry](l.data)
	blocks, first := entries[l.count:], 0
	for rest := len(blocks); rest > 0; rest /= 2 {
		first += (rest - rest/2) & maskBelow(blocks[first+rest/2].get(), block)
	}
	end := first
	for end < len(blocks) && blocks[end].get() == block {
		end++
	}
	return entries[first:end]
}

// skipEntries returns the entries of a block from the chunk with the given index in it on.
func skipEntries(entries []chunkEntry, index uint32) []chunkEntry {
	// Chunks are spread evenly enough for an interpolation to end in the right cache line.
	first, target := len(entries)*int(index)/ChunkBlockSize, index*LevelCount
	for first > 0 && entries[first-1].get() >= target {
		first = max(first-4, 0)
	}
	for first < len(entries) && entries[first].get() < target {
		first++
	}
	return entries[first:]
}

// PrefetchRange starts loading what the chunks from first to end begin with.
func (l *ChunkList) PrefetchRange(first, end uint32) {
	switch l.form {
	case denseChunkList:
		Prefetch(l.data[first/2 : end/2])
	case sparseChunkList:
		for block := first / ChunkBlockSize; block*ChunkBlockSize < end; block++ {
			Prefetch(l.getBlock(block))
		}
	case shortChunkList:
	}
}

// PrefetchChunk starts loading the byte at which chunk probably is.
func (l *ChunkList) PrefetchChunk(chunk uint32) {
	switch l.form {
	case denseChunkList:
		prefetchBytes(l.data[chunk/2:][:1])
	case sparseChunkList:
		if entries := l.getBlock(chunk / ChunkBlockSize); len(entries) > 0 {
			prefetchBytes(entries[len(entries)*int(chunk%ChunkBlockSize)/ChunkBlockSize][:])
		}
	case shortChunkList:
	}
}

// FindMaxLevel returns the highest level of the chunks from first to end, or 0 if none has the term.
func (l *ChunkList) FindMaxLevel(first, end uint32) (maxLevel uint32) {
	if l.IsDense() {
		for ; first < end; first++ {
			maxLevel = max(maxLevel, l.getDenseLevel(first))
		}
		return maxLevel
	}
	for ; first < end; first = first | (ChunkBlockSize - 1) + 1 {
		endIndex := end - first&^(ChunkBlockSize-1)
		for _, entry := range skipEntries(l.getBlock(first/ChunkBlockSize), first%ChunkBlockSize) {
			if entry.get()/LevelCount >= endIndex {
				break
			}
			maxLevel = max(maxLevel, entry.get()%LevelCount)
		}
	}
	return maxLevel
}

// DocumentLevel is a document times LevelCount, plus a term's highest level in its chunks.
type DocumentLevel uint32

// GetDocument returns the document.
func (d DocumentLevel) GetDocument() uint32 { return uint32(d) / LevelCount }

// GetLevel returns the level.
func (d DocumentLevel) GetLevel() uint32 { return uint32(d) % LevelCount }

// AppendDocuments appends the documents of s from firstDocument to endDocument whose body has the term, in increasing order.
func (l *ChunkList) AppendDocuments(documents []DocumentLevel, s *Segment, firstDocument, endDocument uint32) []DocumentLevel {
	if l.IsDense() {
		for document := firstDocument; document < endDocument; document++ {
			if level := l.FindMaxLevel(s.GetFirstChunk(document), s.GetFirstChunk(document+1)); level > 0 {
				documents = append(documents, DocumentLevel(document*LevelCount+level))
			}
		}
		return documents
	}
	// The loop rewrites the current document instead of branching at its end.
	best := int32(-1)
	for first, end := s.GetFirstChunk(firstDocument), s.GetFirstChunk(endDocument); first < end; first = first | (ChunkBlockSize - 1) + 1 {
		entries, blockStart := skipEntries(l.getBlock(first/ChunkBlockSize), first%ChunkBlockSize), first&^(ChunkBlockSize-1)
		index := len(documents) - 1
		documents = resize(documents, len(documents)+len(entries))
		for _, entry := range entries {
			chunk := blockStart + entry.get()/LevelCount
			if chunk >= end {
				break
			}
			next := int32(s.GetChunkDocument(chunk)*LevelCount + entry.get()%LevelCount)
			index -= int((best | maxChunkLevel - next) >> 31)
			best = max(best, next)
			documents[index] = DocumentLevel(best)
		}
		documents = documents[:index+1]
	}
	return documents
}

// AddBounds adds at least scale times the term's impact to the sum of each chunk from first to end, up to math.MaxUint16.
// sums holds all blocks of those chunks, in which it may change other elements too.
func (l *ChunkList) AddBounds(sums []uint16, first, end uint32, scale float64) {
	lowest, step := uint32(scale*float64(l.minImpact))+1, uint32(math.Ceil(scale*l.getImpactStep()))
	if l.IsDense() {
		groups := l.getGroups(first, end)
		addChunkBounds(sums[first%ChunkBlockSize&^(ChunkGroupSize-1):][:2*len(groups)], groups, uint16(lowest-step), uint16(step))
		return
	}
	var bounds [LevelCount]uint32
	for level := range uint32(LevelCount) {
		bounds[level] = lowest - step + level*step
	}
	for block := first / ChunkBlockSize; block*ChunkBlockSize < end; block, sums = block+1, sums[ChunkBlockSize:] {
		entries, blockStart := l.getBlock(block), block*ChunkBlockSize
		if len(entries) > minCutEntries && end < blockStart+ChunkBlockSize {
			entries = entries[:len(entries)-len(skipEntries(entries, end-blockStart))]
		}
		if len(entries) > minCutEntries && first > blockStart {
			entries = skipEntries(entries, first-blockStart)
		}
		addEntryBounds((*[ChunkBlockSize]uint16)(sums), entries, &bounds)
	}
}

// MaxScaledImpact limits the product of a scale of AddBounds and an impact, which leaves room for rounding.
const MaxScaledImpact = math.MaxUint16 - 2*LevelCount

// addEntryBounds is not inlined, so that its variables stay in registers.
//
//go:noinline
func addEntryBounds(sums *[ChunkBlockSize]uint16, entries []chunkEntry, bounds *[LevelCount]uint32) {
	_, _ = sums[0], bounds[0]
	addEntry := func(entry uint32) {
		sum := &sums[entry/LevelCount%ChunkBlockSize]
		next := uint32(*sum) + bounds[entry%LevelCount]
		if *sum = uint16(next); next > math.MaxUint16 {
			*sum = math.MaxUint16
		}
	}
	i := 0
	for ; i < len(entries)-3; i += 4 {
		addEntry(entries[i].get())
		addEntry(entries[i+1].get())
		addEntry(entries[i+2].get())
		addEntry(entries[i+3].get())
	}
	for ; i < len(entries); i++ {
		addEntry(entries[i].get())
	}
}
