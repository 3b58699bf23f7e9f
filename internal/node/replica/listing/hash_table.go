package listing

import "slices"

const (
	// maxMemoCount limits a table that only saves work.
	maxMemoCount = 1 << 15
	// Up to maxSparseEntries, a table is at most an eighth full, since each collision is a mispredicted branch.
	minTableEntries, maxSparseEntries = 1 << 8, 1 << 12
)

// hashTable maps hashes other than 0 to numbers, by linear probing. A lookup takes about a nanosecond, and one in a Go map five.
type hashTable struct {
	entries, spare  []tableEntry // the length of entries is a power of 2
	count, maxCount int
}

type tableEntry struct {
	hash uint64
	// Their meaning is up to the table's user.
	value, count uint32
}

// reset empties t, which then ignores all but the first maxCount entries.
func (t *hashTable) reset(maxCount int) {
	t.entries, t.count, t.maxCount = append(t.entries[:0], make([]tableEntry, minTableEntries)...), 0, maxCount
}

func (t *hashTable) isFull() bool { return t.count == t.maxCount }

// findEntry returns the entry of hash, or else one that is zero. It is valid until the next call of addEntry.
func (t *hashTable) findEntry(hash uint64) *tableEntry {
	for index := hash >> 1; ; index++ {
		if entry := &t.entries[index&uint64(len(t.entries)-1)]; entry.hash == hash || entry.hash == 0 {
			return entry
		}
	}
}

// addEntry takes an entry whose hash t lacks.
func (t *hashTable) addEntry(added tableEntry) {
	if t.isFull() {
		return
	}
	if t.count++; 2*t.count > len(t.entries) || len(t.entries) < min(8*t.count, maxSparseEntries) {
		t.entries, t.spare = append(t.spare[:0], make([]tableEntry, 4*len(t.entries))...), t.takeEntries()
		for _, entry := range t.spare {
			*t.findEntry(entry.hash) = entry
		}
	}
	*t.findEntry(added.hash) = added
}

// takeEntries returns all entries. t must be reset before its next use.
func (t *hashTable) takeEntries() []tableEntry {
	return slices.DeleteFunc(t.entries, func(entry tableEntry) bool { return entry.hash == 0 })
}
