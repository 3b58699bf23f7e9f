package segment

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const cacheBlockSize = 4096

// cachedBlock is immutable, and the garbage collector frees it after its eviction.
type cachedBlock struct {
	key  uint64
	data *[cacheBlockSize]byte
}

// blockCache is direct-mapped. While it is empty, segments are read through their mappings.
var blockCache []atomic.Pointer[cachedBlock]

// EnableBlockCache makes searches read dictionaries and postings with pread. It must be called
// before any file is opened. Document tables and term indexes stay mapped.
func EnableBlockCache(byteCount int) {
	blockCache = make([]atomic.Pointer[cachedBlock], byteCount/cacheBlockSize)
}

func (f *File) getBlock(number int) *[cacheBlockSize]byte {
	key := uint64(f.descriptor)<<40 | uint64(number)
	slot := &blockCache[(key*0x9e3779b97f4a7c15>>32)*uint64(len(blockCache))>>32]
	if block := slot.Load(); block != nil && block.key == key {
		return block.data
	}
	block := &cachedBlock{key, new([cacheBlockSize]byte)}
	if _, err := unix.Pread(f.descriptor, block.data[:], int64(number)*cacheBlockSize); err != nil {
		panic(err)
	}
	slot.Store(block)
	return block.data
}

// readRange returns section from offset on: at least length bytes and a word, unless the file ends.
// section is a part of s.data.
func (s *Segment) readRange(section []byte, offset, length int, buffer *[]byte) []byte {
	if s.file == nil || len(blockCache) == 0 {
		return section[offset:]
	}
	offset += s.fileOffset + cap(s.data) - cap(section)
	number, length := offset/cacheBlockSize, length+wordSize
	first := s.file.getBlock(number)[offset%cacheBlockSize:]
	if len(first) >= length {
		return first
	}
	for *buffer = append((*buffer)[:0], first...); len(*buffer) < length; {
		number++
		*buffer = append(*buffer, s.file.getBlock(number)[:min(length-len(*buffer), cacheBlockSize)]...)
	}
	return *buffer
}
