package blockcache

import (
	"math/bits"
	"sync/atomic"
)

// Pin keeps the blocks that its holder requires resident.
type Pin struct{ readerCount *atomic.Int32 }

// Pin starts a read of f. While it lasts, f loses only blocks that have not been required since shortly before its start.
func (f *File) Pin() Pin {
	for f != nil {
		epoch := f.epoch.Load()
		readerCount := &f.readerCounts[epoch%2]
		if readerCount.Add(1); f.epoch.Load() == epoch {
			return Pin{readerCount}
		}
		readerCount.Add(-1)
	}
	return Pin{}
}

// Release ends the read.
func (p Pin) Release() {
	if p.readerCount != nil {
		p.readerCount.Add(-1)
	}
}

// CheckCapacity returns ErrFull if a read that may load many blocks of f should not start.
func (f *File) CheckCapacity() error {
	if !f.IsResident() && f.cache.getExcessBytes() > maxExcessBytes {
		// A lowered limit is no reason to refuse, so this waits for a running eviction.
		f.cache.evictionMutex.Lock()
		defer f.cache.evictionMutex.Unlock()
		if f.cache.evictLocked(f.cache.getExcessBytes()); f.cache.getExcessBytes() > maxExcessBytes {
			return ErrFull
		}
	}
	return nil
}

// evictBlocks evicts unreferenced blocks until it has freed byteCount. At the end of the file it clears all references and starts an
// epoch. A reader that relies on a cleared reference started before that, so nothing is evicted while the previous epoch has readers.
// The caller holds Cache.evictionMutex.
func (f *File) evictBlocks(byteCount int64) (evictedBytes int64, isFinished bool) {
	if f.readerCounts[(f.epoch.Load()+1)%2].Load() > 0 {
		return 0, true
	}
	for evictedBytes < byteCount && !isFinished {
		f.mutex.Lock()
		for f.handWord < len(f.resident) && f.resident[f.handWord].Load() == f.referenced[f.handWord].Load() {
			f.handWord++
		}
		if isFinished = f.handWord == len(f.resident); isFinished {
			f.handWord = 0
			f.isComplete.Store(false)
			f.referenced.clearBits()
			f.epoch.Add(1)
		} else {
			evictedBytes += int64(f.evictWordLocked(f.handWord)) << f.cache.blockShift
		}
		f.mutex.Unlock()
	}
	return evictedBytes, isFinished
}

// evictWordLocked evicts the unreferenced blocks of one word of the bitmaps.
func (f *File) evictWordLocked(word int) (evictedCount int) {
	// A run includes absent blocks, so that it takes one system call.
	f.referenced.visitRuns(word*blocksPerWord, min((word+1)*blocksPerWord, f.countBlocks()), false, func(first, end int) {
		if f.resident.findBit(first, end, true) < end {
			f.memory.discardPages(f.getBlockBytes(first, end))
		}
	})
	referenced := f.referenced[word].Load()
	evictedCount = bits.OnesCount64(f.resident[word].Swap(referenced) &^ referenced)
	f.addResidentBlocksLocked(-evictedCount)
	return evictedCount
}
