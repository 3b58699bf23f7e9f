package segment

import (
	"encoding/binary"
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
	// If it is in over half of them, its weight is so low that levels bound it well enough.
	mappedChunkShare = 64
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

// newImpactMap takes the elements of a bitmap of whole blocks in increasing order, and clears it.
func newImpactMap(words []uint64, takeImpact func(element uint32) byte) *ImpactMap {
	const wordsPerBlock = ImpactBlockSize / 64
	size := wordSize*len(words) + kernelPadding
	for _, word := range words {
		size += bits.OnesCount64(word)
	}
	m, offset := &ImpactMap{make([]byte, size), make([]uint32, 1, len(words)/wordsPerBlock+1)}, 0
	for first := 0; first < len(words); first += wordsPerBlock {
		bitmap := m.blocks[offset:]
		offset += blockBitmapBytes
		for i, word := range words[first : first+wordsPerBlock] {
			binary.LittleEndian.PutUint64(bitmap[wordSize*i:], word)
			for ; word != 0; word, offset = word&(word-1), offset+1 {
				m.blocks[offset] = takeImpact(uint32(64*(first+i) + bits.TrailingZeros64(word)))
			}
		}
		m.offsets = append(m.offsets, uint32(offset))
	}
	clear(words)
	return m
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
	return p.GetCount() >= minRankedCount && p.Counts.Chunks*mappedChunkShare >= s.totals.Chunks && 2*p.Counts.Chunks <= s.totals.Chunks
}

// impactMapper holds the buffers for deriving the maps of one segment. Its bitmaps and frequencies are 0 between two terms.
type impactMapper struct {
	segment                *Segment
	table                  *ChunkTable
	batch                  positionBatch
	positions, frequencies []uint32
	chunkBits, titleBits   []uint64
	// densities has that of one occurrence for each length code of a chunkRow.
	densities [maxLengthCode + 1]float32
}

// NewImpactMaps derives the maps of s. It calls checkpoint after each term, and stops at its first error. A damaged segment
// causes a *CorruptionError.
func (s *Segment) NewImpactMaps(checkpoint func() error) (*ImpactMaps, error) {
	countWords := func(elementCount int) int { return (elementCount/ImpactBlockSize + 1) * ImpactBlockSize / 64 }
	maps, m := &ImpactMaps{byTerm: map[Term]termMaps{}}, &impactMapper{segment: s}
	for code := range m.densities {
		m.densities[code] = s.saturations.Chunk.getDensity(uint32(chunkRow(code).getLength()))
	}
	return maps, s.Read(func() error {
		m.table = s.NewChunkTable()
		m.frequencies = make([]uint32, len(m.table.rows))
		m.chunkBits, m.titleBits = make([]uint64, countWords(len(m.table.rows))), make([]uint64, countWords(s.documents.count))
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

func (m *impactMapper) mapChunks(p *Postings) *ImpactMap {
	b, frequencies, words, saturation := &m.batch, m.frequencies, m.chunkBits, &m.segment.saturations.Chunk
	m.positions = p.AppendRange(m.positions[:0], 0, m.segment.GetPositionCount())
	for positions := range slices.Chunk(m.positions, sumBatchSize) {
		b.locatePositions(m.table, copy(b.positions[:], positions))
		for i, position := range positions {
			chunk, row := b.chunks[i], b.rows[i][1]
			isInPrevious := uint32(-maskBelow(row.getOffset(position), row.getOverlap()))
			frequencies[chunk]++
			frequencies[chunk-1] += isInPrevious
			words[chunk/64] |= 1 << (chunk % 64)
			words[(chunk-1)/64] |= uint64(isInPrevious) << ((chunk - 1) % 64)
		}
	}
	return newImpactMap(words, func(chunk uint32) byte {
		density := float32(int32(frequencies[chunk])) * m.densities[m.table.rows[chunk]&maxLengthCode]
		frequencies[chunk] = 0
		return min(saturation.computeImpact(density), p.MaxImpacts.Chunk)
	})
}

func (m *impactMapper) mapTitles(p *Postings) *ImpactMap {
	p.RequireImpacts()
	width, impacts := p.Champions.impactWidth, m.positions[:0]
	for i := range p.Champions.GetCount() {
		if document, champion := p.Champions.Get(i); getUint32(p.Champions.data, i)>>width%(1<<width) != 0 {
			m.titleBits[document/64] |= 1 << (document % 64)
			impacts = append(impacts, uint32(champion.Title))
		}
	}
	return newImpactMap(m.titleBits, func(uint32) (impact byte) {
		impact, impacts = byte(impacts[0]), impacts[1:]
		return impact
	})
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
