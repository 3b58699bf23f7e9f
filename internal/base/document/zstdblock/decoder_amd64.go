package zstdblock

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"
)

const (
	// blockOffset is the padding before a block, which a backward bit stream may read.
	blockOffset = 8
	// inputMask keeps an offset inside decoder.input. A position in invalid input is checked only after it has been read.
	inputMask = 2*MaxContentBytes - 1
)

var isSupported = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// decoder has the buffers of one call. A position is the index of a bit in input, and an offset that of a byte.
type decoder struct {
	input    [inputMask + 8]byte
	blockEnd int
	literals [MaxContentBytes + PaddingBytes]byte
	codes    [1<<maxCodeBits + PaddingBytes]huffmanEntry
	states   [len(sequenceFields) << maxAccuracy]fseEntry
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode reports whether it has filled content, whose length is the frame's content size, from block. It may overwrite
// content and PaddingBytes of its capacity even if it declines.
func Decode(block, content []byte) bool {
	if !isSupported || len(content) > MaxContentBytes || len(block) >= len(content) || cap(content)-len(content) < PaddingBytes {
		return false
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	d.blockEnd = blockOffset + copy(d.input[blockOffset:], block)
	literals, end, isValid := d.decodeLiterals()
	return isValid && d.decodeSequences(end, literals, content)
}

// loadBits returns at least 57 bits from position on.
func (d *decoder) loadBits(position int) uint64 {
	return binary.LittleEndian.Uint64(d.input[position>>3&inputMask:]) >> (position & 7)
}

// readBits returns the width bits before position, and their position.
func (d *decoder) readBits(position, width int) (value, next int) {
	return int(d.loadBits(position-width)) & (1<<(width&63) - 1), position - width
}

// findStreamEnd returns the position of the marker bit of the backward stream from the offset start to end.
func (d *decoder) findStreamEnd(start, end int) (position int, isValid bool) {
	if start >= end || end > d.blockEnd || d.input[end-1] == 0 {
		return 0, false
	}
	return 8*end - 1 - bits.LeadingZeros8(d.input[end-1]), true
}
