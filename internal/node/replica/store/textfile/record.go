package textfile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
)

const (
	checksumBytes = 4
	// maxPooledBytes keeps a rare large buffer from staying in the pool.
	maxPooledBytes = 4 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Location addresses one record.
type Location struct {
	File           Number
	Offset, Length uint32
}

// IsEmpty reports whether the record at l has no value.
func (l Location) IsEmpty() bool { return l.Length == checksumBytes }

// Append appends the encoding of l to output.
func (l Location) Append(output []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(output, uint64(l.File)), uint64(l.Offset)), uint64(l.Length))
}

// DecodeLocation reverses Location.Append.
func DecodeLocation(encoded []byte) (Location, error) {
	var fields [3]uint32
	for i := range fields {
		value, length := binary.Uvarint(encoded)
		if length <= 0 || value > math.MaxUint32 {
			return Location{}, fmt.Errorf("%w: field %d of a text location is malformed", ErrCorrupt, i)
		}
		fields[i], encoded = uint32(value), encoded[length:]
	}
	return Location{Number(fields[0]), fields[1], fields[2]}, nil
}

// computeChecksum covers the key, which is not stored, so that a record read at the location of
// another is detected too.
func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// Buffer holds records that are appended together, or one that has been read.
type Buffer struct {
	data []byte
	ends []uint32
}

var buffers = sync.Pool{New: func() any { return &Buffer{} }}

// NewBuffer returns an empty buffer, which the caller should release.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Release invalidates the buffer and every value obtained from it.
func (b *Buffer) Release() {
	if b.Reset(); cap(b.data) <= maxPooledBytes {
		buffers.Put(b)
	}
}

// Reset removes all records.
func (b *Buffer) Reset() { b.data, b.ends = b.data[:0], b.ends[:0] }

// AddRecord adds the record whose value is the concatenation of parts. Reading it requires key.
func (b *Buffer) AddRecord(key []byte, parts ...[]byte) {
	start := len(b.data)
	for _, part := range parts {
		b.data = append(b.data, part...)
	}
	b.data = binary.LittleEndian.AppendUint32(b.data, computeChecksum(key, b.data[start:]))
	b.ends = append(b.ends, uint32(len(b.data)))
}

// InvalidateLastRecord changes the checksum of the last record, so that reading it fails with ErrCorrupt.
func (b *Buffer) InvalidateLastRecord() { b.data[len(b.data)-1] ^= 0xff }

// GetSize returns the length of all records.
func (b *Buffer) GetSize() int { return len(b.data) }

// GetValue returns the value of the record at index.
func (b *Buffer) GetValue(index int) []byte {
	record := b.GetLocation(Location{}, index)
	return b.data[record.Offset : record.Offset+record.Length-checksumBytes]
}

// GetLocation returns the location of the record at index, given that of the appended buffer.
func (b *Buffer) GetLocation(appended Location, index int) Location {
	var start uint32
	if index > 0 {
		start = b.ends[index-1]
	}
	return Location{appended.File, appended.Offset + start, b.ends[index] - start}
}

// readRecord replaces the buffer's content with the record at location, and returns its value.
func (b *Buffer) readRecord(f *file, key []byte, location Location) ([]byte, error) {
	if location.Length < checksumBytes || int64(location.Offset)+int64(location.Length) > f.size.Load() {
		return nil, fmt.Errorf("%w: %s has %d bytes, and no record at offset %d of length %d", ErrCorrupt, f.path, f.size.Load(), location.Offset, location.Length)
	}
	b.data = slices.Grow(b.data[:0], int(location.Length))[:location.Length]
	if err := f.readAt(b.data, int64(location.Offset)); err != nil {
		return nil, err
	}
	value := b.data[:location.Length-checksumBytes]
	if computeChecksum(key, value) != binary.LittleEndian.Uint32(b.data[len(value):]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %s at offset %d", ErrCorrupt, f.path, location.Offset)
	}
	return value, nil
}
