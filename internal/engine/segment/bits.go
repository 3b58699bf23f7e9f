package segment

import (
	"encoding/binary"
	"unsafe"
)

// wordSize is the size of every load and store of packed data. A segment ends with padding of
// this size, so a load that starts inside any section stays inside the segment.
const wordSize = 8

// maxRunBits is the number of bits that one unaligned word always holds.
const maxRunBits = 56

// resize returns values with the given length. Elements past the old length are unspecified.
func resize[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	// Doubling copies less than append's growth does for large buffers.
	grown := make([]T, length, max(length, 2*cap(values)))
	copy(grown, values)
	return grown
}

// maskBelow returns -1 if value < target and otherwise 0, so that a binary search needs no branch.
func maskBelow(value, target uint32) int { return int((int64(value) - int64(target)) >> 63) }

// loadBits returns a word whose low maxRunBits bits start at bitOffset.
func loadBits(data []byte, bitOffset uint) uint64 {
	offset := bitOffset >> 3
	return binary.LittleEndian.Uint64(data[offset:offset+wordSize]) >> (bitOffset & 7)
}

// packedArray is a sequence of fixed-width integers, least significant bit first.
type packedArray struct {
	data      []byte
	bitOffset uint
	width     uint // at most 32
}

func (a *packedArray) get(index int) uint32 {
	return uint32(loadBits(a.data, a.bitOffset+uint(index)*a.width) & (1<<(a.width&63) - 1))
}

// unpack fills values with the array's first elements.
func (a *packedArray) unpack(values []uint32) {
	data, bitOffset, width := a.data, a.bitOffset, a.width&63
	if width == 0 {
		clear(values)
		return
	}
	mask := uint32(uint64(1)<<width - 1)
	if 8*width <= maxRunBits {
		for ; len(values) >= 8; values = values[8:] {
			low := loadBits(data, bitOffset)
			high := low >> (4 * width & 63)
			values[0], values[4] = uint32(low)&mask, uint32(high)&mask
			low, high = low>>width, high>>width
			values[1], values[5] = uint32(low)&mask, uint32(high)&mask
			low, high = low>>width, high>>width
			values[2], values[6] = uint32(low)&mask, uint32(high)&mask
			values[3], values[7] = uint32(low>>width)&mask, uint32(high>>width)&mask
			bitOffset += 8 * width
		}
	}
	if 4*width <= maxRunBits {
		for ; len(values) >= 4; values = values[4:] {
			word := loadBits(data, bitOffset)
			values[0] = uint32(word) & mask
			word >>= width
			values[1] = uint32(word) & mask
			word >>= width
			values[2] = uint32(word) & mask
			values[3] = uint32(word>>width) & mask
			bitOffset += 4 * width
		}
	}
	for i := range values {
		values[i] = uint32(loadBits(data, bitOffset)) & mask
		bitOffset += width
	}
}

// getFollowing returns the array of the given width that starts after length elements of a.
func (a *packedArray) getFollowing(length int, width uint) packedArray {
	return packedArray{a.data, a.bitOffset + uint(length)*a.width, width}
}

// bitWriter is a growing bit string, least significant bit first.
type bitWriter struct {
	buffer   []byte // content past bitCount is unspecified
	bitCount uint
}

// bitStream is the write position of a bitWriter, small enough to stay in registers in a loop.
type bitStream struct {
	bitCount uint
	pending  uint64 // the bitCount%8 bits of the last, incomplete byte
}

// put appends value, which must fit in width bits, and width must not exceed maxRunBits.
func (s bitStream) put(buffer []byte, value uint64, width uint) bitStream {
	offset, used := s.bitCount>>3, s.bitCount&7
	word := s.pending | value<<used
	binary.LittleEndian.PutUint64(buffer[offset:offset+wordSize], word)
	return bitStream{s.bitCount + width, word >> ((used + width) & 56)}
}

// reserve makes room for bitCount more bits. The caller stores the stream's final bitCount in w.
func (w *bitWriter) reserve(bitCount uint) ([]byte, bitStream) {
	if size := int((w.bitCount+bitCount)>>3) + wordSize; size > len(w.buffer) {
		w.buffer = resize(w.buffer, size)
		w.buffer = w.buffer[:cap(w.buffer)]
	}
	return w.buffer, bitStream{w.bitCount, uint64(w.buffer[w.bitCount>>3]) & (1<<(w.bitCount&7) - 1)}
}

// appendValues appends a packedArray of the low width bits of each of values.
func (w *bitWriter) appendValues(values []uint32, width uint) {
	buffer, stream := w.reserve(uint(len(values)) * width)
	stream.putValues(buffer, values, width)
	w.bitCount += uint(len(values)) * width
}

func (s bitStream) putValuesPortable(buffer []byte, values []uint32, width uint) {
	width &= 63
	mask := uint32(uint64(1)<<width - 1)
	for ; len(values) >= 4 && 4*width <= maxRunBits; values = values[4:] {
		low := uint64(values[0]&mask) | uint64(values[1]&mask)<<width
		high := uint64(values[2]&mask) | uint64(values[3]&mask)<<width
		s = s.put(buffer, low|high<<(2*width&63), 4*width)
	}
	for _, value := range values {
		s = s.put(buffer, uint64(value&mask), width)
	}
}

// extend pads the last byte with zeros and returns size new bytes, which the caller must fill.
func (w *bitWriter) extend(size int) []byte {
	offset := w.getSize()
	buffer, _ := w.reserve(8 * uint(size+1))
	w.bitCount = 8 * uint(offset+size)
	return buffer[offset : offset+size]
}

// appendBytes pads the last byte with zeros and appends data.
func (w *bitWriter) appendBytes(data []byte) { copy(w.extend(len(data)), data) }

// appendUvarint pads the last byte with zeros and appends value.
func (w *bitWriter) appendUvarint(value uint64) {
	offset := w.getSize()
	buffer, _ := w.reserve(8 * (binary.MaxVarintLen64 + 1))
	w.bitCount = 8 * uint(offset+binary.PutUvarint(buffer[offset:], value))
}

func (w *bitWriter) getSize() int     { return int((w.bitCount + 7) >> 3) }
func (w *bitWriter) getBytes() []byte { return w.buffer[:w.getSize()] }
func (w *bitWriter) reset()           { w.bitCount = 0 }

// readUvarint decodes the varint at data[offset:] and returns the offset after it. A truncated
// varint ends with data.
func readUvarint(data []byte, offset int) (value uint64, next int) {
	for shift := uint(0); uint(offset) < uint(len(data)); shift += 7 {
		current := data[offset]
		offset++
		value |= uint64(current&0x7f) << (shift & 63)
		if current < 0x80 {
			break
		}
	}
	return value, offset
}

// getUint32 returns element index of an array of little-endian 32-bit integers.
func getUint32(data []byte, index int) uint32 {
	return binary.LittleEndian.Uint32(data[4*index : 4*index+4])
}

// getUint64 returns element index of an array of little-endian 64-bit integers.
func getUint64(data []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(data[8*index : 8*index+8])
}

// uint32Row is a little-endian integer of a table.
type uint32Row [4]byte

func (r *uint32Row) get() uint32 { return binary.LittleEndian.Uint32(r[:]) }

// viewRows returns data as an array, in which an access takes one bounds check. Row must be an array of bytes.
func viewRows[Row any](data []byte) []Row {
	return unsafe.Slice((*Row)(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data))/unsafe.Sizeof(*new(Row)))
}
