package catalog

import (
	"hash/maphash"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// loadDocuments builds each organization's indexes once, at their final sizes. Growing them would read the documents and names at random.
func (c *Catalog) loadDocuments(reader store.Reader, keys keyspace.Range, visit func(store.Document)) error {
	// loading holds the organizations of one hash, whose rows can alternate.
	var loading []*Org
	finishLoads := func() {
		for _, org := range loading {
			org.isLoading = false
			org.rebuildOrdinalsLocked()
			org.principals.finishLoad()
			org.loadGroupFilterLocked()
			c.size.Add(org.size)
		}
		loading = nil
	}
	defer finishLoads()
	var org *Org
	return reader.ScanDocumentsInPlace(keys, func(document store.Document) error {
		if org == nil || org.Name != document.Org {
			if org != nil && org.Hash != document.Key.OrgHash {
				finishLoads()
			}
			if org = c.getOrCreateOrg(document.Org); !org.isLoading {
				org.isLoading, loading = true, append(loading, org)
				org.principals.startLoad()
			}
		}
		org.setDocument(store.Update{Document: document, Timestamp: document.GetLastTimestamp()})
		visit(document)
		return nil
	})
}

// nameLoader finds the IDs of names while none is released, with a third of the cache misses of principalNames.buckets.
type nameLoader struct {
	// hashes has the low half of each ID's hash, which is all that getBucketIndex uses.
	hashes []uint32
	// slots is an open-addressing table of hash<<32 | ID+1. Its length is a power of 2, and over twice that of hashes.
	slots []uint64
}

// findSlot returns the slot that isMatch accepts among those of hash, or else an empty one.
func (l *nameLoader) findSlot(hash uint32, isMatch func(principalID) bool) *uint64 {
	for index := hash; ; index++ {
		if slot := &l.slots[index&uint32(len(l.slots)-1)]; *slot == 0 || uint32(*slot>>32) == hash && isMatch(principalID(*slot-1)) {
			return slot
		}
	}
}

// addHash gives the next ID to a new name.
func (l *nameLoader) addHash(hash uint32) {
	first := len(l.hashes)
	if l.hashes = append(l.hashes, hash); 2*len(l.hashes) >= len(l.slots) {
		first, l.slots = 0, make([]uint64, 2*len(l.slots))
	}
	for id := first; id < len(l.hashes); id++ {
		*l.findSlot(l.hashes[id], func(principalID) bool { return false }) = uint64(l.hashes[id])<<32 | uint64(id+1)
	}
}

// startLoad requires that no name has been released.
func (p *principalNames) startLoad() {
	p.loading = &nameLoader{slots: make([]uint64, 2)}
	for id := range p.names.length {
		_, name := p.names.getSlot(id)
		p.loading.addHash(uint32(maphash.Bytes(hashSeed, name)))
	}
}

// loadName returns the ID of name, which it adds if necessary.
func (p *principalNames) loadName(name string) principalID {
	hash := uint32(maphash.String(hashSeed, name))
	slot := *p.loading.findSlot(hash, func(id principalID) bool {
		_, candidate := p.names.getSlot(uint32(id))
		return string(candidate) == name
	})
	if slot != 0 {
		return principalID(slot - 1)
	}
	p.loading.addHash(hash)
	p.referenceCounts = append(p.referenceCounts, 0)
	p.names.setSlot(p.names.length, struct{}{}, []byte(name))
	return principalID(p.names.length - 1)
}

// finishLoad builds p.buckets.
func (p *principalNames) finishLoad() {
	bucketCount, entries := (p.names.length+namesPerBucket-1)/namesPerBucket, p.loading.slots[:0]
	for id, hash := range p.loading.hashes {
		entries = append(entries, uint64(getBucketIndex(uint64(hash), bucketCount))<<32|uint64(id))
	}
	slices.Sort(entries)
	p.loading, p.buckets = nil, table[struct{}]{}
	var ids principalList
	for bucket := range bucketCount {
		for ids = ids[:0]; len(entries) > 0 && uint32(entries[0]>>32) == bucket; entries = entries[1:] {
			ids = ids.appendID(principalID(entries[0]))
		}
		p.buckets.setSlot(bucket, struct{}{}, ids)
	}
}
