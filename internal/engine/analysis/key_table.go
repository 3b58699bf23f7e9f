package analysis

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"
	"unsafe"
)

const (
	inlineKeyBytes   = 12
	bucketSlotCount  = 4 // One cache line.
	initialSlotCount = 256
	// maxCachedKeyCount is a little under the count at which the slots would grow from 16 to 32 MiB.
	maxCachedKeyCount     = 750_000
	maxCachedLongKeyBytes = 4 << 20
	// absentValue is the one value that a keyTable cannot hold.
	absentValue    = math.MaxUint32
	hashMultiplier = 0x9e3779b97f4a7c15
)

// A slot holds a key of up to inlineKeyBytes in head and tail. Each byte is XORed with a space, which no key
// contains, so the zero padding is unambiguous and the low byte of head is not 0.
// For a longer key, head is hash<<16 | length<<8 and tail is its offset in keyTable.longKeys.
// The value is stored complemented, so an empty slot, which is all 0, has absentValue.
type slot struct {
	head        uint64
	tail, value uint32
}

// keyTable maps keys of 1 to 255 bytes, without spaces, to values. It probes linearly from the start of a bucket,
// holds no pointers per key, and always compares whole keys.
// Its hash functions are randomly seeded, since the keys are untrusted.
type keyTable struct {
	slots              []slot // A power of two, at most three quarters occupied.
	hashShift          uint   // Reduces a hash to a slot index.
	keyCount           int
	longKeys           []byte
	headSeed, tailSeed uint64
	longKeySeed        maphash.Seed
}

func newKeyTable() keyTable {
	t := keyTable{headSeed: rand.Uint64() | 1, tailSeed: rand.Uint64() | 1, longKeySeed: maphash.MakeSeed()}
	t.resizeSlots(initialSlotCount)
	return t
}

// inlineKeyMasks[n] selects the first n bytes of a key. The last element, for longer keys, selects none.
var inlineKeyMasks = func() (masks [inlineKeyBytes + 2]slot) {
	for n := range inlineKeyBytes + 1 {
		masks[n] = slot{head: 1<<(8*min(n, 8)) - 1, tail: 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

func encodeInlineKey(padded *[inlineKeyBytes]byte, length int) (head uint64, tail uint32) {
	mask := &inlineKeyMasks[length]
	return (binary.LittleEndian.Uint64(padded[:]) ^ 0x2020202020202020) & mask.head,
		(binary.LittleEndian.Uint32(padded[8:]) ^ 0x20202020) & mask.tail
}

func (t *keyTable) hashInlineKey(head uint64, tail uint32) uint64 {
	head, wideTail := head*t.headSeed, uint64(tail)*t.tailSeed
	// The second multiplication removes the dependence of the collision rate on the seeds.
	return ((head ^ head>>32) + (wideTail ^ wideTail>>32)) * hashMultiplier
}

// getHomeIndex returns the index of the first slot of the bucket for hash.
func (t *keyTable) getHomeIndex(hash uint64) uint32 {
	return uint32(hash>>(t.hashShift&63)) &^ (bucketSlotCount - 1)
}

// encodeKey returns the slot contents for key, except the tail of a long key. Its value is the index of the
// home slot, at which probing starts.
// It may read key up to its capacity.
func (t *keyTable) encodeKey(key []byte) (encoded slot) {
	switch {
	case len(key) > inlineKeyBytes:
		head := maphash.Bytes(t.longKeySeed, key)<<16 | uint64(len(key))<<8
		return slot{head: head, value: t.getHomeIndex(head)}
	case cap(key) >= inlineKeyBytes:
		encoded.head, encoded.tail = encodeInlineKey((*[inlineKeyBytes]byte)(key[:inlineKeyBytes]), len(key))
	default:
		var padded [inlineKeyBytes]byte
		encoded.head, encoded.tail = encodeInlineKey(&padded, copy(padded[:], key))
	}
	encoded.value = t.getHomeIndex(t.hashInlineKey(encoded.head, encoded.tail))
	return encoded
}

// prefetchKey is encodeKey, and starts loading the slots that a probe usually reads.
func (t *keyTable) prefetchKey(key []byte) slot {
	encoded := t.encodeKey(key)
	prefetchAddress(&t.slots[encoded.value])
	return encoded
}

// prefetchAddress starts loading the cache line of value, and the next.
func prefetchAddress[T any](value *T) { prefetchLines(unsafe.Pointer(value)) }

// findSlot returns the index of the slot that holds key, or else of the empty slot for it.
func (t *keyTable) findSlot(key []byte, encoded slot) uint32 {
	for index := encoded.value; ; index = (index + 1) & uint32(len(t.slots)-1) {
		s := &t.slots[index]
		switch {
		case s.head == 0:
			return index
		case s.head != encoded.head:
		case len(key) <= inlineKeyBytes && s.tail == encoded.tail,
			len(key) > inlineKeyBytes && string(t.longKeys[s.tail:][:len(key)]) == string(key):
			return index
		}
	}
}

// getValue returns the value of key, or absentValue and the slot for addKey. encoded is the result of encodeKey.
// It swaps the key into its bucket, so that probeBuckets finds frequent keys there. The displaced key stays
// reachable, because all slots between the two are occupied.
func (t *keyTable) getValue(key []byte, encoded slot) (value TermID, empty *slot) {
	index := t.findSlot(key, encoded)
	found := &t.slots[index]
	if value = TermID(^found.value); index-encoded.value >= bucketSlotCount && value != absentValue {
		last := &t.slots[encoded.value+bucketSlotCount-1]
		*last, *found = *found, *last
	}
	return value, found
}

// addKey inserts key at the slot s that getValue has returned since the last change of t.
func (t *keyTable) addKey(key []byte, encoded slot, s *slot, value TermID) {
	*s = slot{encoded.head, encoded.tail, ^uint32(value)}
	if len(key) > inlineKeyBytes {
		s.tail = uint32(len(t.longKeys))
		t.longKeys = append(t.longKeys, key...)
	}
	if t.keyCount++; 4*t.keyCount > 3*len(t.slots) {
		t.resizeSlots(2 * len(t.slots))
	}
}

// probeBucketsPortable sets values[i] to the value of the key text[starts[i]-base:ends[i]-base] if that key is inline
// and in its bucket, and to absentValue otherwise. text must extend 16 bytes past the start of each key.
// keys is scratch space of the same length as values.
func (t *keyTable) probeBucketsPortable(text []byte, base uint32, starts, ends []uint32, values []TermID, keys []slot) {
	starts, ends, values = starts[:len(keys)], ends[:len(keys)], values[:len(keys)]
	for i, start := range starts {
		padded := (*[inlineKeyBytes]byte)(text[int(start-base) : int(start-base)+inlineKeyBytes])
		head, tail := encodeInlineKey(padded, int(min(ends[i]-start, inlineKeyBytes+1)))
		keys[i] = slot{head, tail, t.getHomeIndex(t.hashInlineKey(head, tail))}
	}
	t.prefetchSlots(keys)
	for i, key := range keys {
		bucket := (*[bucketSlotCount]slot)(t.slots[int(key.value) : int(key.value)+bucketSlotCount])
		// Frequent keys arrive early, so most are first in their bucket.
		if bucket[0].head == key.head && bucket[0].tail == key.tail {
			values[i] = ^TermID(bucket[0].value)
			continue
		}
		values[i] = ^TermID(bucket[1].selectValue(key) | bucket[2].selectValue(key) | bucket[3].selectValue(key))
	}
}

// selectValue returns s.value if s holds the inline key, and otherwise 0.
func (s *slot) selectValue(key slot) uint32 {
	value := s.value
	if s.head^key.head|uint64(s.tail^key.tail) != 0 {
		value = 0
	}
	return value
}

// prefetchSlots loads the home slot of each encoded key into the CPU cache. The loop is so short that dozens of
// cache misses overlap. The result and the directive only keep the compiler from removing the loads.
//
//go:noinline
func (t *keyTable) prefetchSlots(keys []slot) (sum uint32) {
	slots := t.slots
	for i := range keys {
		sum += slots[keys[i].value].value
	}
	return sum
}

func (t *keyTable) resizeSlots(slotCount int) {
	oldSlots := t.slots
	t.slots, t.hashShift = make([]slot, slotCount), uint(64-bits.TrailingZeros(uint(slotCount)))
	for _, s := range oldSlots {
		if s.head == 0 {
			continue
		}
		hash := s.head
		if isInline := s.head&0xff != 0; isInline {
			hash = t.hashInlineKey(s.head, s.tail)
		}
		index := t.getHomeIndex(hash)
		for t.slots[index].head != 0 {
			index = (index + 1) & uint32(slotCount-1)
		}
		t.slots[index] = s
	}
}

// removeAllKeys empties the table and keeps its memory.
func (t *keyTable) removeAllKeys() {
	clear(t.slots)
	t.keyCount, t.longKeys = 0, t.longKeys[:0]
}

// isFull reports whether the table has reached the size at which a cache should be emptied.
func (t *keyTable) isFull() bool {
	return t.keyCount >= maxCachedKeyCount || len(t.longKeys) >= maxCachedLongKeyBytes
}
