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
	maxCachedKeyCount     = 750_000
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
	slots              []slot // A power of two, at most three quarters occupied.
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

// inlineKeyMasks[n] selects the first n bytes of a key.
var inlineKeyMasks = func() (masks [inlineKeyBytes + 1]slot) {
	for n := range masks {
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
	high, low := bits.Mul64(head^t.headSeed, uint64(tail)^t.tailSeed)
	// The second multiplication removes the dependence of the collision rate on the seed.
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// encodeKey returns the slot contents for key, except the tail of a long key. Its value is the index of the
// home slot, at which probing starts.
// It may read key up to its capacity.
func (t *keyTable) encodeKey(key []byte) (encoded slot) {
	switch {
	case len(key) > inlineKeyBytes:
		head := maphash.Bytes(t.longKeySeed, key)<<16 | uint64(len(key))<<8
		return slot{head: head, value: uint32(head >> t.hashShift)}
	case cap(key) >= inlineKeyBytes:
		encoded.head, encoded.tail = encodeInlineKey((*[inlineKeyBytes]byte)(key[:inlineKeyBytes]), len(key))
	default:
		var padded [inlineKeyBytes]byte
		encoded.head, encoded.tail = encodeInlineKey(&padded, copy(padded[:], key))
	}
	encoded.value = uint32(t.hashInlineKey(encoded.head, encoded.tail) >> t.hashShift)
	return encoded
}

// findSlot returns the slot that holds key, or else the empty slot for it. encoded is the result of encodeKey.
func (t *keyTable) findSlot(key []byte, encoded slot) *slot {
	for index := encoded.value; ; index++ {
		s := &t.slots[index&uint32(len(t.slots)-1)]
		switch {
		case s.head == 0:
			return s
		case s.head != encoded.head:
		case len(key) <= inlineKeyBytes && s.tail == encoded.tail,
			len(key) > inlineKeyBytes && string(t.longKeys[s.tail:][:len(key)]) == string(key):
			return s
		}
	}
}

// getValue returns the value of key, or absentValue.
// It swaps the key into its home slot, so that probeHomeSlots finds frequent keys there. The displaced key stays
// reachable, because all slots between the two are occupied.
func (t *keyTable) getValue(key []byte) uint32 {
	encoded := t.encodeKey(key)
	found, home := t.findSlot(key, encoded), &t.slots[encoded.value]
	if found.head == 0 {
		return absentValue
	}
	*home, *found = *found, *home
	return home.value
}

// addKey inserts key, which must be absent.
func (t *keyTable) addKey(key []byte, value uint32) {
	encoded := t.encodeKey(key)
	s := t.findSlot(key, encoded)
	*s = slot{encoded.head, encoded.tail, value}
	if len(key) > inlineKeyBytes {
		s.tail = uint32(len(t.longKeys))
		t.longKeys = append(t.longKeys, key...)
	}
	if t.keyCount++; 4*t.keyCount > 3*len(t.slots) {
		t.resizeSlots(2 * len(t.slots))
	}
}

// probeHomeSlots sets values[i] to the value of the key text[starts[i]:ends[i]] if that key is inline and in its
// home slot, and to absentValue otherwise. text must extend inlineKeyBytes past the last key.
// keys is scratch space of the same length as values.
func (t *keyTable) probeHomeSlots(text []byte, starts, ends, values []uint32, keys []slot) {
	starts, ends, keys = starts[:len(values)], ends[:len(values)], keys[:len(values)]
	for i := range keys {
		start, end := starts[i], ends[i]
		if length := int(end - start); length <= inlineKeyBytes {
			// This is encodeKey, inlined.
			head, tail := encodeInlineKey((*[inlineKeyBytes]byte)(text[start:][:inlineKeyBytes]), length)
			keys[i] = slot{head, tail, uint32(t.hashInlineKey(head, tail) >> (t.hashShift & 63))}
		} else {
			keys[i] = slot{value: t.encodeKey(text[start:end]).value}
		}
	}
	t.prefetchSlots(keys)
	for i, key := range keys {
		s := &t.slots[key.value]
		// Without a branch: the last operand is 1 for a long key, and any difference sets all bits of the value.
		difference := s.head ^ key.head | uint64(s.tail^key.tail) | (key.head&0xff-1)>>63
		values[i] = s.value | uint32(int64(difference|-difference)>>63)
	}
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
