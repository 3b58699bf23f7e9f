package blockcache

import (
	"io"
	"sync"
	"time"
)

// maxReadBytes fits in a core's cache, from which it is hashed and copied.
const maxReadBytes = 256 << 10

var readBufferPool = sync.Pool{New: func() any { return new([maxReadBytes]byte) }}

// LoadError is the value with which Require panics, and the error of any other failed read.
type LoadError struct {
	File *File
	// Offset is that of a byte of the content that the caller asked for.
	Offset int
	Cause  error
}

func (e *LoadError) Error() string { return e.Cause.Error() }
func (e *LoadError) Unwrap() error { return e.Cause }

// IsResident reports whether the holder of a Pin may read the whole content without calling Require.
func (f *File) IsResident() bool { return f == nil || f.isComplete.Load() }

// Require makes part, a subslice of the content, valid until the caller releases its Pin. It panics with a *LoadError
// if the bytes are damaged or unreadable.
func (f *File) Require(part []byte) {
	if !f.IsResident() {
		f.requireBlocks(part)
	}
}

func (f *File) requireBlocks(part []byte) {
	first, end := f.getBlockRange(part)
	if first = f.referenced.findBit(first, end, false); first == end {
		f.cache.countHit()
		return
	}
	start := time.Now()
	readCount, err := f.loadBlocks(first, end)
	if readCount > 0 {
		f.cache.missCount.Add(readCount)
		f.cache.missNanoseconds.Add(int64(time.Since(start)))
	} else {
		f.cache.countHit()
	}
	if err != nil {
		panic(&LoadError{f, f.getOffset(part), err})
	}
}

// loadBlocks makes the blocks from first to end resident and referenced.
func (f *File) loadBlocks(first, end int) (readCount int64, err error) {
	for ; err == nil; readCount++ {
		f.mutex.Lock()
		firstAbsent := f.resident.findBit(first, end, false)
		f.referenced.setBits(first, firstAbsent)
		first = f.resident.findBit(firstAbsent, end, true)
		f.mutex.Unlock()
		if firstAbsent == end {
			break
		}
		err = f.readFromDisk(f.getBlockBytes(firstAbsent, first), func(offset int, verified []byte) error {
			f.installBlocks(offset, verified)
			f.cache.evictExcess()
			return nil
		})
	}
	return readCount, err
}

// installBlocks copies whole blocks to offset, except those that another goroutine has installed meanwhile.
func (f *File) installBlocks(offset int, verified []byte) {
	target := f.memory.data[offset:][:len(verified)]
	// The kernel may have to reclaim or compact memory. In a system call, unlike in a page fault, that does not stall the Go runtime.
	populatePages(target)
	first, end := f.getBlockRange(target)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	f.resident.visitRuns(first, end, false, func(first, end int) {
		absent := f.getBlockBytes(first, end)
		copy(absent, verified[f.getOffset(absent)-offset:])
		f.addResidentBlocksLocked(end - first)
	})
	f.resident.setBits(first, end)
	f.referenced.setBits(first, end)
}

// readFromDisk visits the verified bytes of part in pieces, each of which ends at a multiple of maxReadBytes or with part.
func (f *File) readFromDisk(part []byte, visit func(offset int, verified []byte) error) error {
	buffer := readBufferPool.Get().(*[maxReadBytes]byte)
	defer readBufferPool.Put(buffer)
	for offset, end := f.getOffset(part), f.getOffset(part)+len(part); offset < end; {
		pieceEnd := min(offset|(maxReadBytes-1)+1, end)
		spansOffset := offset &^ (checksumSpan - 1)
		spans := buffer[:min((pieceEnd-1)|(checksumSpan-1)+1, len(f.memory.data))-spansOffset]
		_, err := f.descriptor.ReadAt(spans, int64(spansOffset))
		if err == nil {
			err = f.checksums.verifySpans(spans, spansOffset)
		}
		if err != nil {
			return &LoadError{f, offset, err}
		}
		if err := visit(offset, spans[offset-spansOffset:pieceEnd-spansOffset]); err != nil {
			return err
		}
		offset = pieceEnd
	}
	return nil
}

// Prefetch starts reading the absent blocks of part, so that the reads of several parts overlap.
func (f *File) Prefetch(part []byte) {
	if !f.IsResident() {
		f.prefetchBlocks(part)
	}
}

func (f *File) prefetchBlocks(part []byte) {
	first, end := f.getBlockRange(part)
	f.resident.visitRuns(first, end, false, func(first, end int) {
		absent := f.getBlockBytes(first, end)
		startReadahead(f.descriptor, f.getOffset(absent), len(absent))
	})
}

// Preload loads the whole file, and reports whether it did. Ranges without a resident block get huge pages. It evicts nothing:
// it stops if the cache lacks room for the rest. It calls waitForBudget, unless that is nil, before each read.
func (f *File) Preload(waitForBudget func(byteCount int) error) (bool, error) {
	blockCount, stepBlockCount := f.countBlocks(), hugePageSize>>f.cache.blockShift
	for first := f.resident.findBit(0, blockCount, false); first < blockCount; first = f.resident.findBit(first, blockCount, false) {
		end := min(first|(stepBlockCount-1)+1, blockCount)
		if !f.preparePreload() {
			return false, nil
		}
		if waitForBudget != nil {
			if err := waitForBudget(len(f.getBlockBytes(first, end))); err != nil {
				return false, err
			}
		}
		f.cache.Reserve.Release(int64(len(f.getBlockBytes(first, end))))
		if _, err := f.loadBlocks(first, end); err != nil {
			return false, err
		}
		first = end
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.residentCount == blockCount && f.cache.hasRoomToPreload(0) {
		f.referenced.setBits(0, blockCount)
		f.isComplete.Store(true)
	}
	return true, nil
}

// preparePreload reports whether the absent blocks fit in the cache.
func (f *File) preparePreload() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasRoom := f.cache.hasRoomToPreload(int64(f.countBlocks()-f.residentCount) << f.cache.blockShift)
	f.memory.setHugePages(hasRoom)
	return hasRoom
}

// WritePart writes part, a subslice of the content, to output. It needs no Pin, and changes nothing in the cache.
func (f *File) WritePart(output io.Writer, part []byte) (err error) {
	write := func(_ int, verified []byte) error {
		_, err := output.Write(verified)
		return err
	}
	if f == nil {
		return write(0, part)
	}
	// output may block for long, so it gets copies and no pinned blocks.
	buffer := readBufferPool.Get().(*[maxReadBytes]byte)
	defer readBufferPool.Put(buffer)
	for len(part) > 0 && err == nil {
		piece := part[:min(len(part), maxReadBytes-f.getOffset(part)%maxReadBytes)]
		if part = part[len(piece):]; f.copyIfResident(buffer[:], piece) {
			err = write(0, buffer[:len(piece)])
		} else {
			f.cache.PaceCopy(len(piece))
			err = f.readFromDisk(piece, write)
		}
	}
	return err
}

func (f *File) copyIfResident(buffer, part []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if first, end := f.getBlockRange(part); f.resident.findBit(first, end, false) < end {
		return false
	}
	copy(buffer, part)
	return true
}

// VerifyPart checks the stored bytes of part, a subslice of the content, whether or not they are resident.
func (f *File) VerifyPart(part []byte) error {
	if f == nil {
		return nil
	}
	return f.readFromDisk(part, func(int, []byte) error { return nil })
}

// DropPageCache asks the kernel to free its own copy of part, a subslice of the content, as far as that has been synced.
func (f *File) DropPageCache(part []byte) {
	first, end := f.getBlockRange(part)
	dropPageCache(f.descriptor, first<<f.cache.blockShift, (end-first)<<f.cache.blockShift)
}
