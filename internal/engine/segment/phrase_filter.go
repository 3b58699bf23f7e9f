package segment

import (
	"encoding/binary"
	"slices"
)

// The phrase filter of an extended segment has a Bloom filter for each cell of positions, which holds the pairs of adjacent
// frequent terms that start in it. It is stored by bit: row r has bit r of every cell, so a pair reads three rows.
const (
	// cellSize is the number of positions in a cell.
	cellSize = 1 << cellBits
	cellBits = 7
	// MaxPairOffset is the number of positions after a cell whose pairs it holds too. So the cell in which
	// a phrase starts has the pairs up to this offset.
	MaxPairOffset = 3

	phraseRowBits  = 9
	phraseRowCount = 1 << phraseRowBits
	// A term is frequent if it has one of frequentShare positions, and minFrequentCount.
	frequentShare, minFrequentCount = 1 << 16, 16
	// A position with more than maxPairsPerPosition pairs sets all bits of its cell.
	maxPairsPerPosition = 256
)

// PairKey identifies a frequent term to the phrase filter. It is 0 for any other term.
type PairKey uint16

func getPairKey(term Term, count, positionCount uint32) PairKey {
	if count < max(positionCount/frequentShare, minFrequentCount) {
		return 0
	}
	return max(PairKey(uint32(term)*0x9e3779b1>>16), 1)
}

func getPairRows(first, second PairKey) [3]uint32 {
	hash := (uint64(first)<<16 | uint64(second)) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93 >> 32
	return [...]uint32{uint32(hash % phraseRowCount), uint32(hash >> phraseRowBits % phraseRowCount), uint32(hash >> (2 * phraseRowBits) % phraseRowCount)}
}

func getPhraseRowSize(positionCount uint32) int { return wordSize * int(positionCount/cellSize/64+1) }

// PairSelector applies the phrase filter for the pairs of one phrase.
type PairSelector struct {
	rows     []uint32
	combined []byte
}

// AddPair adds two adjacent frequent terms to those of the next call of SelectPositions.
func (x *PairSelector) AddPair(first, second PairKey) {
	rows := getPairRows(first, second)
	x.rows = append(x.rows, rows[:]...)
}

// SelectPositions removes most of the positions at which a phrase cannot have its token at offset, because the cell in which it
// would start lacks one of the pairs. positions increase, and none is below offset.
func (x *PairSelector) SelectPositions(s *Segment, positions []uint32, offset uint32) []uint32 {
	const positionsPerWord = 64 * cellSize
	// From this many positions for each cache line of a row, the rows of a pair are read whole and intersected first.
	const minPositionsPerLine = 2
	rows, rowSize := x.rows, getPhraseRowSize(s.GetPositionCount())
	for x.rows = x.rows[:0]; len(rows) > 0 && len(positions) > 0; {
		firstWord, endWord := (positions[0]-offset)/positionsPerWord, (positions[len(positions)-1]-offset)/positionsPerWord+1
		takeRow := func() []byte {
			row := s.phraseFilter[int(rows[0])*rowSize:][wordSize*firstWord : wordSize*endWord]
			s.blocks.Require(row)
			rows = rows[1:]
			return row
		}
		start, row := offset+firstWord*positionsPerWord, takeRow()
		if lineCount := len(row)/cacheLineSize + 1; len(rows) >= 2 && len(positions) >= minPositionsPerLine*lineCount {
			x.combined = intersectRows(x.combined, row, takeRow(), takeRow())
			row = x.combined
		} else {
			for i := 0; i < len(positions); i += 1 + len(positions)/lineCount {
				prefetchBytes(row[(positions[i]-start)/cellSize/8:][:1])
			}
		}
		positions = selectByBitmap(positions, row, start, cellBits)
	}
	return positions
}

// intersectRows returns the bits that three rows of equal sizes share, in buffer.
func intersectRows(buffer, first, second, third []byte) []byte {
	buffer = resize(buffer, len(first))[:len(first)]
	words := viewRows[[wordSize]byte](buffer)
	firstWords, secondWords, thirdWords := viewRows[[wordSize]byte](first)[:len(words)], viewRows[[wordSize]byte](second)[:len(words)],
		viewRows[[wordSize]byte](third)[:len(words)]
	for i, order := 0, binary.LittleEndian; i < len(words); i++ {
		order.PutUint64(words[i][:], order.Uint64(firstWords[i][:])&order.Uint64(secondWords[i][:])&order.Uint64(thirdWords[i][:]))
	}
	return buffer
}

// phraseFilterWriter collects the frequent terms of each position.
type phraseFilterWriter struct {
	keys []PairKey // by position, and a final 0
	// further has the other terms of the positions that have several: a position, and a key in the low 16 bits.
	further []uint64
}

func newPhraseFilterWriter(positionCount uint32) *phraseFilterWriter {
	return &phraseFilterWriter{keys: make([]PairKey, positionCount+1)}
}

func (w *phraseFilterWriter) addTerm(term Term, positions []uint32) {
	key := getPairKey(term, uint32(len(positions)), uint32(len(w.keys)-1))
	for i := 0; key != 0 && i < len(positions); i++ {
		if position := positions[i]; w.keys[position] == 0 {
			w.keys[position] = key
		} else {
			w.further = append(w.further, uint64(position)<<16|uint64(key))
		}
	}
}

// encodeFilter returns the rows.
func (w *phraseFilterWriter) encodeFilter() []byte {
	slices.Sort(w.further)
	rowSize := getPhraseRowSize(uint32(len(w.keys) - 1))
	data := make([]byte, phraseRowCount*rowSize)
	for word := range rowSize / wordSize {
		for row, cells := range w.encodeCells(64 * cellSize * word) {
			binary.LittleEndian.PutUint64(data[row*rowSize+wordSize*word:], cells)
		}
	}
	return data
}

// encodeCells returns each row's bits for the 64 cells from the position start on.
func (w *phraseFilterWriter) encodeCells(start int) (rows [phraseRowCount]uint64) {
	index, _ := slices.BinarySearch(w.further, uint64(start)<<16)
	var previous, current []PairKey
	var fullCells uint64
	for position := start; position < min(start+64*cellSize+MaxPairOffset+1, len(w.keys)); position++ {
		if previous, current = current, previous[:0]; w.keys[position] == 0 {
			continue
		}
		for current = append(current, w.keys[position]); index < len(w.further) && w.further[index]>>16 == uint64(position); index++ {
			current = append(current, PairKey(w.further[index]))
		}
		// A shift by 64 or more, as for a cell of another word, gives 0.
		offset := uint(position - 1 - start)
		cells := uint64(1)<<(offset/cellSize) | uint64(1)<<((offset-MaxPairOffset)/cellSize)
		if len(previous)*len(current) > maxPairsPerPosition {
			fullCells |= cells
			continue
		}
		for _, first := range previous {
			for _, second := range current {
				for _, row := range getPairRows(first, second) {
					rows[row%phraseRowCount] |= cells
				}
			}
		}
	}
	for row := range rows {
		rows[row] |= fullCells
	}
	return rows
}
