package zstdblock

import (
	"encoding/binary"
	"math/bits"
)

const (
	minAccuracy    = 5
	maxAccuracy    = 9
	maxSymbolCount = 64
)

// fseEntry is a state of an FSE table. Its bytes are the width of the next state's bits, the width of the value's extra bits, their
// sum, an unused byte, and then 16 bits each for the baselines of the next state and of the value.
type fseEntry uint64

const (
	extraWidthShift    = 8
	totalWidthShift    = 16
	stateBaselineShift = 32
	valueBaselineShift = 48
)

// alphabet has the value's part of the fseEntry of each symbol.
type alphabet struct {
	entries                  [maxSymbolCount]fseEntry
	symbolCount, maxAccuracy int
}

// newAlphabet returns symbols whose values follow each other from firstValue on. Values beyond 16 bits exceed MaxContentBytes anyway.
func newAlphabet(maxAccuracy, firstValue int, extraWidths []int) *alphabet {
	a := &alphabet{symbolCount: len(extraWidths), maxAccuracy: maxAccuracy}
	for symbol, width := range extraWidths {
		a.entries[symbol] = fseEntry(min(firstValue, 0xffff))<<valueBaselineShift | fseEntry(width<<totalWidthShift|width<<extraWidthShift)
		firstValue += 1 << width
	}
	return a
}

// stateEntries has the state's part of an fseEntry, at twice the table's size plus the symbol's probability plus its number of lower states.
var stateEntries = func() (entries [4 << maxAccuracy]fseEntry) {
	for accuracy := minAccuracy; accuracy <= maxAccuracy; accuracy++ {
		for number := 1; number < 2<<accuracy; number++ {
			width := accuracy + 1 - bits.Len(uint(number))
			entries[2<<accuracy+number] = fseEntry(number<<width-1<<accuracy)<<stateBaselineShift | fseEntry(width<<totalWidthShift|width)
		}
	}
	return entries
}()

type fseTable = [1 << maxAccuracy]fseEntry

// readTable builds table from the description at offset (RFC 8878, 4.1.1), and returns the offset after it, which may exceed the block.
func (d *decoder) readTable(offset int, a *alphabet, table *fseTable) (accuracy, end int, isValid bool) {
	position := 8*offset + 4
	if accuracy = minAccuracy + int(d.loadBits(8*offset)&15); accuracy > a.maxAccuracy {
		return 0, 0, false
	}
	var probabilities [maxSymbolCount]int16
	symbol := 0
	for maxValue := 1<<accuracy + 1; maxValue > 1; symbol++ {
		if symbol >= a.symbolCount {
			return 0, 0, false
		}
		// The values below shortCount take one bit less. Masks replace branches, which would be mispredicted.
		width, word := bits.Len(uint(maxValue))-1, int(d.loadBits(position))
		highBit := 1 << (width & 63)
		shortCount, value := 2*highBit-1-maxValue, word&(highBit-1)
		longMask := (shortCount - 1 - value) >> 63
		value += longMask & (-(word & highBit) >> 63) & (highBit - shortCount)
		probabilities[symbol%maxSymbolCount], position = int16(value-1), position+width-longMask
		maxValue -= value - 1 + (value-1)>>63&2
		for zeroCount := 3; value == 1 && zeroCount == 3 && symbol < a.symbolCount; position += 2 {
			zeroCount = int(d.loadBits(position) & 3)
			symbol += zeroCount
		}
	}
	buildTable(probabilities[:symbol], accuracy, a, table)
	return accuracy, (position + 7) / 8, true
}

// buildTable takes probabilities whose absolute values add up to 1<<accuracy.
func buildTable(probabilities []int16, accuracy int, a *alphabet, table *fseTable) {
	const indexMask = 1<<maxAccuracy - 1
	// ordered repeats each symbol by its probability. One with a probability of -1 takes one of the last states.
	var ordered, symbols [1<<maxAccuracy + 8]byte
	var lastSymbols [maxSymbolCount]byte
	var numbers [maxSymbolCount]uint32
	size, orderedCount, lastCount := 1<<accuracy, 0, 0
	for symbol, probability := range probabilities {
		count, repeated := int(probability), uint64(symbol)*0x0101010101010101
		lastSymbols[uint(lastCount)%maxSymbolCount], numbers[symbol] = byte(symbol), uint32(2*size+count+count>>63&2)
		for i := 0; i == 0 || i < count; i += 8 {
			binary.LittleEndian.PutUint64(ordered[(orderedCount+i)&(2*indexMask+1):], repeated)
		}
		orderedCount, lastCount = orderedCount+count-count>>63, lastCount-count>>63
	}
	step, next := size>>1+size>>3+3, 0
	for position := 0; position < size*step; position += step {
		state := position & (size - 1)
		symbols[state&indexMask] = ordered[next&indexMask]
		next -= (state - orderedCount) >> 63
	}
	for i, symbol := range lastSymbols[:lastCount] {
		symbols[size-1-i] = symbol
	}
	entries, states := &a.entries, table[:size]
	for state, symbol := range symbols[:size] {
		symbol %= maxSymbolCount
		number := numbers[symbol]
		states[state], numbers[symbol] = entries[symbol]+stateEntries[number%uint32(len(stateEntries))], number+1
	}
}
