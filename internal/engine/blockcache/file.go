package blockcache

import (
	"container/list"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// File is an open file of a Cache. It is safe for concurrent use. A nil *File stands for content on the heap, which is always resident.
type File struct {
	// isComplete means that every block is referenced.
	isComplete atomic.Bool
	cache      *Cache
	memory     region
	// A block is resident if memory has its verified bytes. A referenced block is resident, and stays so for every current reader.
	resident, referenced bitmap
	descriptor           *os.File
	size                 int64
	checksums            checksumTable
	element              *list.Element // of Cache.files

	// Every reader writes the fields below, and only reads those above.
	_ cpu.CacheLinePad
	// epoch advances whenever referenced has been cleared. readerCounts[epoch%2] counts the readers that started in it.
	epoch        atomic.Uint32
	readerCounts [2]atomic.Int32

	// mutex guards changes of memory, of the bitmaps and of isComplete, and the remaining fields. It is not held during disk reads.
	mutex         sync.Mutex
	residentCount int
	isClosed      bool
	// handWord is the word of the bitmaps at which eviction continues.
	handWord int
}

// OpenFile opens a file that a Writer has written. It reads only the checksums, and returns ErrDamaged if they are damaged.
func (c *Cache) OpenFile(path string) (*File, error) {
	descriptor, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{cache: c, descriptor: descriptor}
	if err := f.reserveMemory(); err != nil {
		return nil, errors.Join(err, descriptor.Close())
	}
	c.filesMutex.Lock()
	defer c.filesMutex.Unlock()
	f.element = c.files.PushBack(f)
	return f, nil
}

func (f *File) reserveMemory() error {
	info, err := f.descriptor.Stat()
	if err != nil {
		return err
	}
	disableReadahead(f.descriptor)
	checksums, contentSize, err := readTrailer(f.descriptor, info.Size())
	if err != nil {
		return err
	}
	if f.memory, err = reserveRegion(contentSize, 1<<f.cache.blockShift); err != nil {
		return &os.PathError{Op: "mmap", Path: f.descriptor.Name(), Err: err}
	}
	wordCount := f.countBlocks()/blocksPerWord + 1
	f.size, f.checksums, f.resident, f.referenced = info.Size(), checksums, make(bitmap, wordCount), make(bitmap, wordCount)
	return nil
}

// GetContent returns the file's content. Only the parts that a reader has required are valid; the others are readable, and hold any value.
func (f *File) GetContent() []byte { return f.memory.data }

// GetSize returns the size of the file with its checksums.
func (f *File) GetSize() int64 { return f.size }

// Close frees the file's memory and its descriptor. From then on, Require fails, and reading the content causes a memory fault.
func (f *File) Close() error {
	f.cache.filesMutex.Lock()
	f.cache.files.Remove(f.element)
	f.cache.filesMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil
	}
	f.isClosed = true
	f.isComplete.Store(false)
	f.referenced.clearBits()
	f.resident.clearBits()
	f.addResidentBlocksLocked(-f.residentCount)
	return errors.Join(f.memory.revokeAccess(), f.CloseDescriptor())
}

// CloseDescriptor is the part of Close that frees the disk blocks of a deleted file. The file must have no further reader.
func (f *File) CloseDescriptor() error {
	if err := f.descriptor.Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

// GetResidentBytes returns the memory that Close would free.
func (f *File) GetResidentBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return int64(f.residentCount) << f.cache.blockShift
}

// ReleaseAddresses closes the file and frees its address range. No slice of the content may be used afterwards.
func (f *File) ReleaseAddresses() error { return errors.Join(f.Close(), f.memory.unmap()) }

func (f *File) addResidentBlocksLocked(count int) {
	f.residentCount += count
	f.cache.residentBytes.Add(int64(count) << f.cache.blockShift)
}

func (f *File) countBlocks() int { return (len(f.memory.data)-1)>>f.cache.blockShift + 1 }

// getOffset returns the offset of part, a subslice of the content that is not empty.
func (f *File) getOffset(part []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(f.memory.data))))
}

// getBlockRange returns the blocks that hold part, a subslice of the content.
func (f *File) getBlockRange(part []byte) (first, end int) {
	if len(part) == 0 {
		return 0, 0
	}
	offset, shift := f.getOffset(part), f.cache.blockShift&63
	return offset >> shift, (offset+len(part)-1)>>shift + 1
}

// getBlockBytes returns the content of the blocks from first to end.
func (f *File) getBlockBytes(first, end int) []byte {
	return f.memory.data[first<<f.cache.blockShift : min(end<<f.cache.blockShift, len(f.memory.data))]
}
