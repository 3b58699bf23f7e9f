package catalog

import (
	"math/rand/v2"
	"testing"
)

func TestHashIndexAgreesWithAMap(t *testing.T) {
	const maxEntryCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	var index hashIndex
	keys := map[uint32]uint64{}
	// Dropping the low bits makes different keys collide.
	getHash := func(entry uint32) uint64 { return keys[entry] >> 52 }
	findKey := func(key uint64) (uint32, bool) {
		return index.findEntry(key>>52, func(entry uint32) bool { return keys[entry] == key })
	}
	for step := range 100_000 {
		entry := uint32(random.IntN(min(1+step/20, maxEntryCount)))
		key, isPresent := keys[entry]
		if !isPresent {
			keys[entry] = random.Uint64()
			index.insertEntry(entry, getHash)
			continue
		}
		if actual, found := findKey(key); !found || actual != entry {
			t.Fatalf("step %d: key %d has entry %d (found=%t), expected %d", step, key, actual, found, entry)
		}
		if random.IntN(3) == 0 {
			index.removeEntry(entry, getHash(entry))
			if _, found := findKey(key); found {
				t.Fatalf("step %d: entry %d is found after its removal", step, entry)
			}
			delete(keys, entry)
		}
	}
}
