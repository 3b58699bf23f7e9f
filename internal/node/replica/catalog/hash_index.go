package catalog

import (
	"hash/maphash"
	"math/bits"
)

// entriesPerBucket trades 4/entriesPerBucket bytes an entry against the length of a chain.
const entriesPerBucket = 2

var hashSeed = maphash.MakeSeed()

// link is an entry's number plus 1, or 0 at the end of a chain.
type link uint32

// hashIndex finds densely numbered entries by keys that its caller stores, in 6 pointer-free bytes
// an entry. It grows by linear hashing, one bucket at a time, so no insertion rehashes all entries.
type hashIndex struct {
	buckets []link
	next    []link // by entry
}

// newHashIndex returns an empty index to which linkEntry can add the entries below entryCount.
func newHashIndex(entryCount uint32) hashIndex {
	return hashIndex{make([]link, (entryCount+entriesPerBucket-1)/entriesPerBucket), make([]link, entryCount)}
}

// getBucketIndex is the address function of linear hashing. Without buckets, any index is past the end.
func getBucketIndex(hash uint64, bucketCount uint32) uint32 {
	mask := uint64(1)<<bits.Len32(bucketCount-1) - 1
	if hash&mask >= uint64(bucketCount) {
		mask >>= 1
	}
	return uint32(hash & mask)
}

// getSourceBucket returns the bucket whose entries a new one shares: its index without the highest bit.
func getSourceBucket(added uint32) uint32 { return added &^ (1 << bits.Len32(added) >> 1) }

func (x *hashIndex) getBucket(hash uint64) *link {
	return &x.buckets[getBucketIndex(hash, uint32(len(x.buckets)))]
}

// findEntry returns an entry that hasKey accepts, among those that were inserted with hash.
func (x *hashIndex) findEntry(hash uint64, hasKey func(entry uint32) bool) (entry uint32, found bool) {
	if len(x.buckets) == 0 {
		return 0, false
	}
	for current := *x.getBucket(hash); current != 0; current = x.next[current-1] {
		if hasKey(uint32(current - 1)) {
			return uint32(current - 1), true
		}
	}
	return 0, false
}

// insertEntry adds an absent entry. getHash returns the hash of any present entry, and of this one.
func (x *hashIndex) insertEntry(entry uint32, getHash func(entry uint32) uint64) {
	for int(entry) >= len(x.next) {
		if x.next = append(x.next, 0); len(x.next) > entriesPerBucket*len(x.buckets) {
			x.addBucket(getHash)
		}
	}
	x.linkEntry(entry, getHash(entry))
}

func (x *hashIndex) linkEntry(entry uint32, hash uint64) {
	bucket := x.getBucket(hash)
	x.next[entry], *bucket = *bucket, link(entry+1)
}

func (x *hashIndex) addBucket(getHash func(entry uint32) uint64) {
	index := uint32(len(x.buckets))
	if x.buckets = append(x.buckets, 0); index == 0 {
		return
	}
	source := &x.buckets[getSourceBucket(index)]
	current := *source
	for *source = 0; current != 0; {
		entry := uint32(current - 1)
		current = x.next[entry]
		x.linkEntry(entry, getHash(entry))
	}
}

// removeEntry removes a present entry that has hash.
func (x *hashIndex) removeEntry(entry uint32, hash uint64) {
	previous := x.getBucket(hash)
	for *previous != link(entry+1) {
		previous = &x.next[*previous-1]
	}
	*previous = x.next[entry]
}
