// Package blockcache keeps verified blocks of immutable files in the memory of the process.
//
// Each open file has an anonymous address range of its size, so readers use plain slices of it. A reader pins the file, and
// calls Require before it reads a slice. That loads the absent blocks and verifies their checksums. No reader sees a damaged
// byte or waits for the disk in a page fault, and a resident block is never hashed again. See journal/block-cache.md.
//
// The lock order is: Cache.evictionMutex, Cache.filesMutex, File.mutex.
package blockcache

import (
	"container/list"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// evictionBatchBytes is what a load frees beyond the excess, so that few loads evict.
	evictionBatchBytes = 512 << 10
	// maxExcessBytes is how far the blocks of running readers may exceed the limit before new readers are refused.
	maxExcessBytes = 64 << 20
	// Preloading leaves 1/preloadHeadroomDivisor of the limit to the blocks that readers require.
	preloadHeadroomDivisor = 8
	// One hit in hitSampleInterval is counted, at random, so that readers rarely write to a shared cache line.
	hitSampleInterval = 256
)

// ErrFull means that running readers hold more blocks than the limit allows.
var ErrFull = apierror.New(apierror.Overloaded, "the index cache is full of blocks that running searches use")

// Cache bounds the resident blocks of its files. It is safe for concurrent use.
type Cache struct {
	// Reserve gives up a page for each that Preload takes. The limit does not count it.
	Reserve PageReserve
	// PaceCopy precedes each read of WritePart from a file. It may be replaced until the first file is opened.
	PaceCopy   func(byteCount int)
	blockShift uint

	limitBytes, residentBytes  atomic.Int64
	missCount, missNanoseconds atomic.Int64
	hitCount                   atomic.Int64

	// evictionMutex admits one evicting goroutine at a time.
	evictionMutex sync.Mutex
	filesMutex    sync.Mutex
	// files holds each open *File. The hand of the CLOCK algorithm is at the front.
	files list.List
}

// New returns a cache without a limit, whose blocks are the system's pages.
func New() *Cache { return NewWithBlockSize(os.Getpagesize()) }

// NewWithBlockSize is New for tests of readers. blockSize is a power of 2. Below the page size, absent blocks hold random
// bytes, so with blockSize=1 a reader gets a wrong value for any byte that it has not required.
func NewWithBlockSize(blockSize int) *Cache {
	c := &Cache{PaceCopy: func(int) {}, blockShift: uint(bits.TrailingZeros(uint(blockSize)))}
	c.limitBytes.Store(math.MaxInt64)
	return c
}

// GetResidentBytes returns the size of all resident blocks.
func (c *Cache) GetResidentBytes() int64 { return c.residentBytes.Load() }

// GetMissCount returns the total number of reads for which Require has waited.
func (c *Cache) GetMissCount() int64 { return c.missCount.Load() }

// GetHitCount estimates the total number of calls of Require that have read nothing, for files that are resident only in part.
func (c *Cache) GetHitCount() int64 { return c.hitCount.Load() }

// GetMissDuration returns the total time of those waits.
func (c *Cache) GetMissDuration() time.Duration { return time.Duration(c.missNanoseconds.Load()) }

func (c *Cache) countHit() {
	if rand.Uint32()%hitSampleInterval == 0 {
		c.hitCount.Add(hitSampleInterval)
	}
}

// SetLimit evicts the blocks above limitBytes, as far as no running reader may use them.
func (c *Cache) SetLimit(limitBytes int64) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	c.limitBytes.Store(limitBytes)
	c.evictLocked(c.getExcessBytes())
}

func (c *Cache) getExcessBytes() int64 { return c.residentBytes.Load() - c.limitBytes.Load() }

func (c *Cache) hasRoomToPreload(byteCount int64) bool {
	limitBytes := c.limitBytes.Load()
	return c.residentBytes.Load()+byteCount <= limitBytes-limitBytes/preloadHeadroomDivisor
}

// evictExcess returns at once if another goroutine is evicting.
func (c *Cache) evictExcess() {
	if c.getExcessBytes() > 0 && c.evictionMutex.TryLock() {
		defer c.evictionMutex.Unlock()
		c.evictLocked(c.getExcessBytes() + evictionBatchBytes)
	}
}

// evictLocked visits each file twice at most: the first visit may only clear its references.
func (c *Cache) evictLocked(byteCount int64) {
	for visitCount := 0; byteCount > 0; visitCount++ {
		c.filesMutex.Lock()
		hand, fileCount := c.files.Front(), c.files.Len()
		c.filesMutex.Unlock()
		if hand == nil || visitCount > 2*fileCount {
			return
		}
		evictedBytes, isFinished := hand.Value.(*File).evictBlocks(byteCount)
		if byteCount -= evictedBytes; isFinished {
			c.filesMutex.Lock()
			c.files.MoveToBack(hand) // It does nothing if the file has been closed.
			c.filesMutex.Unlock()
		}
	}
}
