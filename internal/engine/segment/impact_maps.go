package segment

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// ImpactBlockSize is the number of chunks or documents in a block of an ImpactMap.
	ImpactBlockSize  = 256
	blockBitmapBytes = ImpactBlockSize / 8
	// A term has a map of chunks if it is in one of mappedChunkShare or more. A rarer one costs less to sum from its positions.
	// If it is in over a third of them, its weight is so low that levels bound it well enough.
	mappedChunkShare = 32
	// A term has a map of titles if it has a title, and one document in mappedTitleShare or more is its champion.
	mappedTitleShare = 128
	// MaxImpactScale is the highest sum that one step of an impact can stand for.
	MaxImpactScale = math.MaxUint16 / (MaxImpact + 1)
	// MaxSummedMaps is the highest number of maps in an ImpactSummer.
	MaxSummedMaps = math.MaxUint8
)

// ImpactMap has the impact of one term in each chunk of a ChunkTable, or in each title.
type ImpactMap struct {
	// A block is a bit for each of its elements, which is set if that has the term, and then the impacts of those.
	blocks  []byte
	offsets []uint32 // of each block, and of the end of the last
}

func (m *ImpactMap) getSize() int { return int(unsafe.Sizeof(*m)) + len(m.blocks) + 4*len(m.offsets) }

// impactPacker turns an impact for each element into an ImpactMap.
type impactPacker struct{ blocks []byte }

// packImpacts takes whole blocks, in which 0 stands for an absent term, and clears them.
func (p *impactPacker) packImpacts(impacts []byte) *ImpactMap {
	blockCount, offset := len(impacts)/ImpactBlockSize, 0
	p.blocks = resize(p.blocks[:0], len(impacts)+blockCount*blockBitmapBytes+kernelPadding)
	offsets := make([]uint32, 1, blockCount+1)
	for block := range slices.Chunk(impacts, ImpactBlockSize) {
		offset += packImpactBlock((*[blockBitmapBytes + ImpactBlockSize]byte)(p.blocks[offset:]), (*[ImpactBlockSize]byte)(block))
		offsets = append(offsets, uint32(offset))
	}
	clear(impacts)
	return &ImpactMap{bytes.Clone(p.blocks[:offset+kernelPadding]), offsets}
}

// packImpactBlockPortable returns the size of the block.
func packImpactBlockPortable(block *[blockBitmapBytes + ImpactBlockSize]byte, impacts *[ImpactBlockSize]byte) int {
	const lowBits, gatherHighBits = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	size := blockBitmapBytes
	for i := range blockBitmapBytes {
		group := getUint64(impacts[:], i)
		block[i] = byte((group&lowBits + lowBits | group) &^ lowBits * gatherHighBits >> 56)
	}
	for i := range ImpactBlockSize / 64 {
		for word := getUint64(block[:], i); word != 0; word, size = word&(word-1), size+1 {
			block[size] = impacts[64*i+bits.TrailingZeros64(word)]
		}
	}
	return size
}

type termMaps struct{ chunks, titles *ImpactMap }

// ImpactMaps has the maps of the frequent terms of a segment. It is immutable.
type ImpactMaps struct {
	byTerm    map[Term]termMaps
	byteCount int
}

// GetSize returns the bytes of m.
func (m *ImpactMaps) GetSize() int { return m.byteCount }

// FindTerm returns the maps of a term. Either may be nil.
func (m *ImpactMaps) FindTerm(term Term) (chunks, titles *ImpactMap) {
	found := m.byTerm[term]
	return found.chunks, found.titles
}

// NeedsChunkMap reports whether ImpactMaps have a map of chunks for a term of s.
func (s *Segment) NeedsChunkMap(p *Postings) bool {
	return p.GetCount() >= minRankedCount && p.Counts.Chunks*mappedChunkShare >= s.totals.Chunks && 3*p.Counts.Chunks <= s.totals.Chunks
}

// impactMapper holds the buffers for deriving the maps of one segment.
type impactMapper struct {
	impactPacker
	segment   *Segment
	table     *ChunkTable
	batch     positionBatch
	positions []uint32
	// These are 0 between two terms.
	chunkImpacts, titleImpacts []byte
	// impacts is by the length code of a chunkRow, and by frequency.
	impacts [maxLengthCode + 1][8]byte
}

func newImpactMapper(s *Segment) *impactMapper {
	m := &impactMapper{segment: s, table: s.NewChunkTable()}
	m.chunkImpacts, m.titleImpacts = make([]byte, len(m.table.rows)|(ImpactBlockSize-1)+1), make([]byte, s.documents.count|(ImpactBlockSize-1)+1)
	for code := range m.impacts {
		for frequency := range m.impacts[code] {
			m.impacts[code][frequency] = m.computeImpact(chunkRow(code), uint32(frequency))
		}
	}
	return m
}

// NewImpactMaps derives the maps of s. It calls checkpoint after each term, and stops at its first error. A damaged segment
// causes a *CorruptionError.
func (s *Segment) NewImpactMaps(checkpoint func() error) (*ImpactMaps, error) {
	maps := &ImpactMaps{byTerm: map[Term]termMaps{}}
	return maps, s.Read(func() error {
		m := newImpactMapper(s)
		s.blocks.Require(s.dictionary.entries)
		var postings Postings
		for terms := (termIterator{dictionary: &s.dictionary}); terms.advance(); {
			postings.ReadHeader(s, terms.location)
			hasChunks, hasTitles := s.NeedsChunkMap(&postings), postings.Counts.Titles > 0 && postings.Champions.GetCount()*mappedTitleShare >= s.documents.count
			if !hasChunks && !hasTitles {
				continue
			}
			var added termMaps
			if hasChunks {
				added.chunks = m.mapChunks(&postings)
				maps.byteCount += added.chunks.getSize()
			}
			if hasTitles {
				added.titles = m.mapTitles(&postings)
				maps.byteCount += added.titles.getSize()
			}
			maps.byTerm[terms.location] = added
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (m *impactMapper) computeImpact(row chunkRow, frequency uint32) byte {
	saturation := &m.segment.saturations.Chunk
	return saturation.computeImpact(float32(frequency) * saturation.getDensity(uint32(row.getLength())))
}

// getImpact is computeImpact, mostly from a table.
func (m *impactMapper) getImpact(row chunkRow, frequency uint32) byte {
	if byFrequency := &m.impacts[row&maxLengthCode]; frequency < uint32(len(byFrequency)) {
		return byFrequency[frequency]
	}
	return m.computeImpact(row, frequency)
}

// mapChunks rewrites the impacts of a chunk and of the previous one for each position, so that no branch depends on where a chunk ends.
func (m *impactMapper) mapChunks(p *Postings) *ImpactMap {
	b, impacts, maxImpact := &m.batch, m.chunkImpacts, p.MaxImpacts.Chunk
	m.positions = p.AppendRange(m.positions[:0], 0, m.segment.GetPositionCount())
	var lastChunk, frequency, previousFrequency uint32
	for positions := range slices.Chunk(m.positions, sumBatchSize) {
		b.locatePositions(m.table, copy(b.positions[:], positions))
		for i, position := range positions {
			chunk, rows := b.chunks[i], b.rows[i]
			isSame, isSameOrNext := uint32(maskBelow(chunk, lastChunk+1)), uint32(maskBelow(chunk, lastChunk+2))
			previousFrequency = previousFrequency&isSame | frequency&isSameOrNext&^isSame
			previousFrequency -= uint32(maskBelow(rows[1].getOffset(position), rows[1].getOverlap()))
			lastChunk, frequency = chunk, frequency&isSame+1
			impacts[chunk-1], impacts[chunk] = min(m.getImpact(rows[0], previousFrequency), maxImpact), min(m.getImpact(rows[1], frequency), maxImpact)
		}
	}
	return m.packImpacts(impacts)
}

func (m *impactMapper) mapTitles(p *Postings) *ImpactMap {
	p.RequireImpacts()
	for i, width := 0, p.Champions.impactWidth; i < p.Champions.GetCount(); i++ {
		if document, impacts := p.Champions.Get(i); getUint32(p.Champions.data, i)>>width%(1<<width) != 0 {
			m.titleImpacts[document] = impacts.Title
		}
	}
	return m.packImpacts(m.titleImpacts)
}

// ImpactSummer adds up the maps of several terms, each times a scale.
type ImpactSummer struct{ cursors []impactCursor }

// impactCursor is at a block of a map. The kernel depends on its fields.
type impactCursor struct {
	ImpactMap
	offset uint32
	// scale is 256 times the sum for which one step of an impact stands.
	scale uint16
}

// Reset removes all maps.
func (s *ImpactSummer) Reset() {
	clear(s.cursors)
	s.cursors = s.cursors[:0]
}

// IsEmpty reports whether s has no map.
func (s *ImpactSummer) IsEmpty() bool { return len(s.cursors) == 0 }

// AddMap includes m in the sums. scale must be at most MaxImpactScale, and s may have MaxSummedMaps.
func (s *ImpactSummer) AddMap(m *ImpactMap, scale float64) {
	s.cursors = append(s.cursors, impactCursor{ImpactMap: *m, scale: uint16(math.Ceil(256 * scale))})
}

// PrefetchOffsets starts loading what PrefetchBlocks reads.
func (s *ImpactSummer) PrefetchOffsets(first uint32) {
	for i := range s.cursors {
		Prefetch(s.cursors[i].offsets[first/ImpactBlockSize:][:2])
	}
}

// PrefetchBlocks starts loading what SetSums reads first for the elements from first on.
func (s *ImpactSummer) PrefetchBlocks(first uint32) {
	for i := range s.cursors {
		c := &s.cursors[i]
		prefetchPart(&c.blocks[0], uint(c.offsets[first/ImpactBlockSize]), impactLookaheadBytes)
	}
}

// impactLookaheadBytes is the distance at which the kernel prefetches each map.
const impactLookaheadBytes = 384

// SetSums sets sums, which is whole blocks from the element first on, to at least the sums of the scaled impacts, up to MaxChunkSum.
// A sum is 0 only if no map has the element.
func (s *ImpactSummer) SetSums(sums []uint32, first uint32) {
	if s.IsEmpty() {
		clear(sums)
		return
	}
	for i := range s.cursors {
		c := &s.cursors[i]
		c.offset = c.offsets[first/ImpactBlockSize:][:len(sums)/ImpactBlockSize+1][0]
	}
	sumImpacts(sums, s.cursors)
}

func sumImpactsPortable(sums []uint32, cursors []impactCursor) {
	clear(sums)
	for i := range cursors {
		blocks, scale := cursors[i].blocks[cursors[i].offset:], uint32(cursors[i].scale)
		for block := range slices.Chunk(sums, ImpactBlockSize) {
			offset := blockBitmapBytes
			for index := range ImpactBlockSize / 64 {
				for word, elements := getUint64(blocks, index), (*[64]uint32)(block[64*index:]); word != 0; word, offset = word&(word-1), offset+1 {
					elements[bits.TrailingZeros64(word)%64] += uint32(blocks[offset])*scale>>8 + 1
				}
			}
			blocks = blocks[offset:]
		}
	}
	for i, sum := range sums {
		sums[i] = min(sum, MaxChunkSum)
	}
}
