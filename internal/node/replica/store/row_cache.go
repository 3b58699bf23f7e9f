package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
)

const (
	rowCacheBytesPerCore = 4 << 20
	maxRowCacheBytes     = 64 << 20
	// bytesPerRowSlot is about half of a typical row with its key, so few rows displace each other in the index.
	bytesPerRowSlot = 128
	// maxCachedRowBytes covers a row with an embedded ACL.
	maxCachedRowBytes = 8 << 10
	rowHeaderBytes    = 4
)

// rowCache holds the most recently written rows, without pointers. Most edits are of a document that was written shortly
// before, and a lookup in Pebble costs a hundred cache misses of the CPU.
type rowCache struct {
	seed maphash.Seed

	mutex sync.Mutex
	// ring has entries of a 2-byte key length, a 2-byte value length, the key and the value. An entry with the position p starts
	// at p modulo capacity, and may extend into the maxCachedRowBytes beyond capacity.
	ring     []byte
	capacity uint64
	// end is the position of the next entry. An entry is intact while its position is at least end-capacity.
	end uint64
	// positions is a direct-mapped index by the hash of the key.
	positions []uint64
}

func newRowCache(capacity int) *rowCache {
	return &rowCache{
		seed: maphash.MakeSeed(), ring: make([]byte, capacity+maxCachedRowBytes), capacity: uint64(capacity), end: 2 * uint64(capacity),
		positions: make([]uint64, capacity/bytesPerRowSlot),
	}
}

func (c *rowCache) getSlot(key []byte) *uint64 {
	return &c.positions[maphash.Bytes(c.seed, key)%uint64(len(c.positions))]
}

// getRow returns a copy of the value of key, or nil.
func (c *rowCache) getRow(key []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := *c.getSlot(key)
	if position < c.end-c.capacity {
		return nil
	}
	header := c.ring[position%c.capacity:]
	keyLength, valueLength := binary.LittleEndian.Uint16(header), binary.LittleEndian.Uint16(header[2:])
	if entry := header[rowHeaderBytes:]; bytes.Equal(entry[:keyLength], key) {
		return bytes.Clone(entry[keyLength:][:valueLength])
	}
	return nil
}

// setRow removes key if value is empty or too long.
func (c *rowCache) setRow(key, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot, entryBytes := c.getSlot(key), rowHeaderBytes+len(key)+len(value)
	if *slot = 0; len(value) == 0 || entryBytes > maxCachedRowBytes {
		return
	}
	entry := c.ring[c.end%c.capacity:]
	binary.LittleEndian.PutUint32(entry, uint32(len(key)|len(value)<<16))
	copy(entry[rowHeaderBytes:], key)
	copy(entry[rowHeaderBytes+len(key):], value)
	*slot, c.end = c.end, c.end+uint64(entryBytes)
}

func (c *rowCache) removeAllRows() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.end += c.capacity
}
