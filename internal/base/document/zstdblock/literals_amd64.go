package zstdblock

import (
	"encoding/binary"
	"math/bits"
)

const (
	rawLiterals        = 0
	compressedLiterals = 2

	maxCodeBits = 11
	// symbolsPerLoad codes fit in the bits of one load.
	symbolsPerLoad = 5
	streamCount    = 4
	jumpTableBytes = 6
	// A higher first byte of a Huffman tree's description precedes uncompressed weights, which only an alphabet of a few symbols has.
	maxCompressedWeightBytes = 127
)

// huffmanEntry has a symbol above the 8 bits of its code's length.
type huffmanEntry uint16

var weightAlphabet = newAlphabet(6, 0, make([]int, maxCodeBits+1))

// fillCodesAVX2 repeats each of entries for every index of tableBits bits that starts with its code.
//
//go:noescape
func fillCodesAVX2(table *huffmanEntry, entries []huffmanEntry, tableBits int)

// decodeStreamsBMI2 decodes up to length symbols, a positive multiple of symbolsPerLoad, of each stream, and updates positions. It stops early
// if a position is before the block. The symbols of the streams are stride bytes apart in output.
//
//go:noescape
func decodeStreamsBMI2(input *byte, positions *[streamCount]int, table *huffmanEntry, tableBits int, output *byte, stride, length int)

// decodeLiterals returns the literals section's content, which PaddingBytes follow, and the offset after the section.
func (d *decoder) decodeLiterals() (literals []byte, end int, isValid bool) {
	header := int(d.loadBits(8 * blockOffset))
	sizeFormat := header >> 2 & 3
	if header&3 == rawLiterals {
		shift, headerBytes := [...]int{3, 4, 3, 4}[sizeFormat], [...]int{1, 2, 1, 3}[sizeFormat]
		if end = blockOffset + headerBytes + header&(1<<(8*headerBytes)-1)>>shift; end > d.blockEnd {
			return nil, 0, false
		}
		return d.input[blockOffset+headerBytes : end], end, true
	}
	width := [...]int{10, 10, 14, 18}[sizeFormat]
	start, count := blockOffset+(4+2*width)/8, header>>4&(1<<width-1)
	if end = start + header>>(4+width)&(1<<width-1); header&3 != compressedLiterals || count > MaxContentBytes || end > d.blockEnd {
		return nil, 0, false
	}
	weightsEnd := start + 1 + int(d.input[start])
	tableBits, isValid := d.readHuffmanTable(start+1, weightsEnd)
	if literals = d.literals[:count]; !isValid {
		return nil, 0, false
	} else if sizeFormat != 0 {
		return literals, end, d.decodeFourStreams(weightsEnd, end, tableBits, literals)
	}
	position, isValid := d.findStreamEnd(weightsEnd, end)
	return literals, end, isValid && d.decodeStream(position, tableBits, literals) == 8*weightsEnd
}

// readWeights decodes the FSE-compressed weights from the offset start to end, and returns their number, or 0 if they are invalid.
func (d *decoder) readWeights(start, end int, weights *[256]byte) int {
	table := (*fseTable)(d.states[:])
	accuracy, streamStart, isTableValid := d.readTable(start, weightAlphabet, table)
	position, isValid := d.findStreamEnd(streamStart, end)
	if !isTableValid || !isValid || end-start > maxCompressedWeightBytes || position-2*accuracy < 8*streamStart {
		return 0
	}
	state, position := d.readBits(position, accuracy)
	otherState, position := d.readBits(position, accuracy)
	for count := 0; count < len(weights)-2; count++ {
		entry := table[state&(len(table)-1)]
		weights[count] = byte(entry >> valueBaselineShift)
		if state, position = d.readBits(position, int(byte(entry))); position < 8*streamStart {
			weights[count+1] = byte(table[otherState] >> valueBaselineShift)
			return count + 2
		}
		state, otherState = otherState, state+int(uint16(entry>>stateBaselineShift))
	}
	return 0
}

// readHuffmanTable fills d.codes from the weights between the offsets start and end (RFC 8878, 4.2.1).
func (d *decoder) readHuffmanTable(start, end int) (tableBits int, isValid bool) {
	var weights [256]byte
	var offsets [16]int
	var used [256]uint16 // a symbol above its weight
	count, usedCount, total := d.readWeights(start, end, &weights), 0, 0
	for symbol, weight := range weights[:count] {
		used[byte(usedCount)] = uint16(symbol<<8) | uint16(weight)
		usedCount, total = usedCount+(int(weight)+15)>>4, total+1<<(weight&15)>>1
	}
	// The last symbol's weight completes a power of 2.
	tableBits = bits.Len(uint(total))
	rest := uint(1<<tableBits - total)
	if total == 0 || tableBits > maxCodeBits || rest&(rest-1) != 0 {
		return 0, false
	}
	used[usedCount], usedCount = uint16(count<<8|bits.Len(rest)), usedCount+1
	for _, entry := range used[:usedCount] {
		offsets[entry%16]++
	}
	if offsets[1] == 0 {
		return 0, false
	}
	for weight, sum := 1, 0; weight <= tableBits; weight++ {
		offsets[weight], sum = sum, sum+offsets[weight]
	}
	var sorted [256]huffmanEntry
	for _, entry := range used[:usedCount] {
		weight := entry % 16
		sorted[byte(offsets[weight])] = huffmanEntry(entry + uint16(tableBits+1) - 2*weight)
		offsets[weight]++
	}
	fillCodesAVX2(&d.codes[0], sorted[:usedCount], tableBits)
	return tableBits, true
}

// decodeFourStreams fills output from the jump table and the streams between the offsets start and end.
func (d *decoder) decodeFourStreams(start, end, tableBits int, output []byte) bool {
	stride := (len(output) + streamCount - 1) / streamCount
	lastLength := len(output) - (streamCount-1)*stride
	if lastLength < symbolsPerLoad {
		return false
	}
	starts, positions := [streamCount + 1]int{start + jumpTableBytes, streamCount: end}, [streamCount]int{}
	for i := range streamCount {
		if i < streamCount-1 {
			starts[i+1] = starts[i] + int(binary.LittleEndian.Uint16(d.input[start+2*i:]))
		}
		var isValid bool
		if positions[i], isValid = d.findStreamEnd(starts[i], starts[i+1]); !isValid {
			return false
		}
	}
	length := lastLength - lastLength%symbolsPerLoad
	decodeStreamsBMI2(&d.input[0], &positions, &d.codes[0], tableBits, &output[0], stride, length)
	if min(positions[0], positions[1], positions[2], positions[3]) < 8*blockOffset {
		return false
	}
	for i, position := range positions {
		if d.decodeStream(position, tableBits, output[i*stride+length:min((i+1)*stride, len(output))]) != 8*starts[i] {
			return false
		}
	}
	return true
}

// decodeStream fills output from the codes before position, and returns the position of the last one.
func (d *decoder) decodeStream(position, tableBits int, output []byte) int {
	shift := (64 - tableBits) & 63
	for len(output) > 0 {
		word, part := d.loadBits(position-56)<<8, output[:min(len(output), symbolsPerLoad)]
		for i := range part {
			entry := d.codes[word>>shift%(1<<maxCodeBits)]
			part[i], word, position = byte(entry>>8), word<<(entry&63), position-int(byte(entry))
		}
		output = output[len(part):]
	}
	return position
}
