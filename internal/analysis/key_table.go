package analysis

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"
)

const (
	inlineKeyBytes   = 12
	initialSlotCount = 256
	// maxCachedKeyCount is a little under the count at which the slots would grow from 16 to 32 MiB.
	maxCachedKeyCount     = 500_000
	maxCachedLongKeyBytes = 4 << 20
	// absentValue is the one value that a keyTable cannot hold.
	absentValue = math.MaxUint32
)

// A slot holds a key of up to inlineKeyBytes in head and tail. Each byte is XORed with a space, which no key
// contains, so the zero padding is unambiguous and the low byte of head is not 0.
// For a longer key, head is hash<<16 | length<<8 and tail is its offset in keyTable.longKeys.
// In an empty slot, head is 0.
type slot struct {
	head        uint64
	tail, value uint32
}

// keyTable maps keys of 1 to 255 bytes, without spaces, to values. It uses linear probing, holds no pointers
// per key, and always compares whole keys. Its hash functions are randomly seeded, since the keys are untrusted.
type keyTable struct {
	slots              []slot // A power of two, at most half occupied.
	hashShift          uint   // Reduces a hash to a slot index.
	keyCount           int
	longKeys           []byte
	headSeed, tailSeed uint64
	longKeySeed        maphash.Seed
}

func newKeyTable() keyTable {
	t := keyTable{headSeed: rand.Uint64(), tailSeed: rand.Uint64(), longKeySeed: maphash.MakeSeed()}
	t.resizeSlots(initialSlotCount)
	return t
}

// inlineKeyMasks[n] selects the first n bytes of a key. Longer keys become 0, which matches no occupied slot.
var inlineKeyMasks = func() (masks [16]slot) {
	for n := range inlineKeyBytes + 1 {
		masks[n] = slot{head: 1<<(8*min(n, 8)) - 1, tail: 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

func encodeInlineKey(padded *[inlineKeyBytes]byte, length uint32) (head uint64, tail uint32) {
	mask := &inlineKeyMasks[min(length, 15)]
	return (binary.LittleEndian.Uint64(padded[:]) ^ 0x2020202020202020) & mask.head,
		(binary.LittleEndian.Uint32(padded[8:]) ^ 0x20202020) & mask.tail
}

func (t *keyTable) hashInlineKey(head uint64, tail uint32) uint64 {
	high, low := bits.Mul64(head^t.headSeed, uint64(tail)^t.tailSeed)
	// The second multiplication removes the dependence of the collision rate on the seed.
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// findSlot returns the slot that holds key, or else the empty slot for it, and the encoded key.
// It may read key up to its capacity.
func (t *keyTable) findSlot(key []byte) (found *slot, head uint64, tail uint32) {
	indexMask := uint64(len(t.slots) - 1)
	if len(key) > inlineKeyBytes {
		head = maphash.Bytes(t.longKeySeed, key)<<16 | uint64(len(key))<<8
		for index := head >> t.hashShift; ; index++ {
			s := &t.slots[index&indexMask]
			if s.head == 0 || s.head == head && string(t.longKeys[s.tail:][:len(key)]) == string(key) {
				return s, head, uint32(len(t.longKeys))
			}
		}
	}
	if cap(key) >= inlineKeyBytes {
		head, tail = encodeInlineKey((*[inlineKeyBytes]byte)(key[:inlineKeyBytes]), uint32(len(key)))
	} else {
		var padded [inlineKeyBytes]byte
		head, tail = encodeInlineKey(&padded, uint32(copy(padded[:], key)))
	}
	for index := t.hashInlineKey(head, tail) >> t.hashShift; ; index++ {
		if s := &t.slots[index&indexMask]; s.head == head && s.tail == tail || s.head == 0 {
			return s, head, tail
		}
	}
}

// getValue returns the value of key, or absentValue.
func (t *keyTable) getValue(key []byte) uint32 {
	if s, _, _ := t.findSlot(key); s.head != 0 {
		return s.value
	}
	return absentValue
}

// addKey inserts key, which must be absent.
func (t *keyTable) addKey(key []byte, value uint32) {
	s, head, tail := t.findSlot(key)
	*s = slot{head, tail, value}
	if len(key) > inlineKeyBytes {
		t.longKeys = append(t.longKeys, key...)
	}
	if t.keyCount++; 2*t.keyCount > len(t.slots) {
		t.resizeSlots(2 * len(t.slots))
	}
}

// probeHomeSlots sets values[i] to the value of the key text[bounds[2*i]:bounds[2*i+1]] if that key is inline and in
// its first slot, and to absentValue otherwise. text must extend inlineKeyBytes past the last key.
// No branch depends on a slot, so the cache misses of successive keys overlap.
func (t *keyTable) probeHomeSlots(text []byte, bounds, values []uint32) {
	slots, hashShift := t.slots, t.hashShift&63
	for i := range values {
		pair := (*[2]uint32)(bounds[2*i:])
		head, tail := encodeInlineKey((*[inlineKeyBytes]byte)(text[pair[0]:]), pair[1]-pair[0])
		s := &slots[t.hashInlineKey(head, tail)>>hashShift]
		difference := s.head ^ head | uint64(s.tail^tail) | (head&0xff-1)>>63
		values[i] = s.value | uint32(int64(difference|-difference)>>63)
	}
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
		index := hash >> t.hashShift
		for t.slots[index].head != 0 {
			index = (index + 1) & uint64(slotCount-1)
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
