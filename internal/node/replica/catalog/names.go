package catalog

import (
	"hash/maphash"
	"math"
	"slices"
)

const (
	namesPerBucket      = 3
	prefetchedNameCount = 16
	// pinnedCount is the reference count of a name that a membership mentions. Those registers never expire.
	pinnedCount = math.MaxUint32
)

// principalNames interns the principals of one organization. The ID of a name that no register mentions any more
// is used again, so each view has its own snapshot of the names.
type principalNames struct {
	// names has each name as the payload of its ID.
	names table[struct{}]
	// buckets has a principalList as each payload, and grows by linear hashing.
	buckets         table[struct{}]
	referenceCounts []uint32
	freeIDs         []principalID
	// loading replaces buckets during a load, and is otherwise nil.
	loading *nameLoader
}

// nameView is a snapshot of principalNames.
type nameView struct{ names, buckets tableView[struct{}] }

func (p *principalNames) takeSnapshot() nameView {
	return nameView{p.names.takeSnapshot(), p.buckets.takeSnapshot()}
}

func (p *principalNames) clone() principalNames {
	return principalNames{p.names.clone(), p.buckets.clone(), slices.Clone(p.referenceCounts), slices.Clone(p.freeIDs), nil}
}

func (v *nameView) getName(id principalID) []byte {
	_, name := v.names.getSlot(uint32(id))
	return name
}

func (v *nameView) getBucketIndex(name string) uint32 {
	return getBucketIndex(maphash.String(hashSeed, name), v.buckets.length)
}

func (v *nameView) findID(name string) (principalID, bool) {
	_, candidates := v.buckets.getSlot(v.getBucketIndex(name))
	for id := range principalList(candidates).listIDs {
		if string(v.getName(id)) == name {
			return id, true
		}
	}
	return 0, false
}

// findIDs omits the names that no register mentions.
func (v *nameView) findIDs(names ...string) []principalID {
	ids := make([]principalID, 0, max(len(names), 16))
	for batch := range slices.Chunk(names, prefetchedNameCount) {
		v.prefetchNames(batch)
		for _, name := range batch {
			if id, found := v.findID(name); found {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// prefetchNames overlaps the cache misses of findID, which has about ten in series for each name.
func (v *nameView) prefetchNames(names []string) {
	buckets, ids := make([]uint32, 0, prefetchedNameCount), make([]principalID, 0, 2*namesPerBucket*prefetchedNameCount)
	for _, name := range names {
		buckets = append(buckets, v.getBucketIndex(name))
	}
	prefetchSlots(&v.buckets, buckets)
	for _, bucket := range buckets {
		_, candidates := v.buckets.getSlot(bucket)
		for id := range principalList(candidates).listIDs {
			ids = append(ids, id)
		}
	}
	prefetchSlots(&v.names, ids)
}

// acquireName returns the ID of name, and adds a reference to it.
func (p *principalNames) acquireName(name string) principalID {
	var id principalID
	var found bool
	if p.loading != nil {
		id = p.loadName(name)
	} else if id, found = (&nameView{p.names.tableView, p.buckets.tableView}).findID(name); !found {
		id = p.addName(name)
	}
	p.addReference(id)
	return id
}

func (p *principalNames) addReference(id principalID) {
	if p.referenceCounts[id] != pinnedCount {
		p.referenceCounts[id]++
	}
}

// acquireACL repeats the references of a document.
func (p *principalNames) acquireACL(encoded payload) {
	for id := range encoded.listPrincipals {
		p.addReference(id)
	}
}

func (p *principalNames) pinName(name string) principalID {
	id := p.acquireName(name)
	p.referenceCounts[id] = pinnedCount
	return id
}

func (p *principalNames) acquireNames(output principalList, names []string) principalList {
	for _, name := range names {
		output = output.appendID(p.acquireName(name))
	}
	return output
}

// releaseACL removes the references of a document. It calls onRemoval for each name that has no further one.
func (p *principalNames) releaseACL(encoded payload, onRemoval func(id principalID, name []byte)) {
	for id := range encoded.listPrincipals {
		if count := &p.referenceCounts[id]; *count != pinnedCount {
			if *count--; *count == 0 {
				_, name := p.names.getSlot(uint32(id))
				onRemoval(id, name)
				p.removeName(id)
			}
		}
	}
}

// countReferences makes documents the only holders of references.
func (p *principalNames) countReferences(documents *tableView[identity]) {
	previous := p.referenceCounts
	p.referenceCounts = make([]uint32, len(previous))
	for ordinal := range documents.length {
		_, encoded := documents.getSlot(ordinal)
		for id := range payload(encoded).listPrincipals {
			p.referenceCounts[id]++
		}
	}
	for id, count := range p.referenceCounts {
		if count == 0 && previous[id] != 0 {
			p.removeName(principalID(id))
		}
	}
}

func (p *principalNames) addName(name string) principalID {
	id := principalID(p.names.length)
	if last := len(p.freeIDs) - 1; last >= 0 {
		id, p.freeIDs = p.freeIDs[last], p.freeIDs[:last]
	} else {
		p.referenceCounts = append(p.referenceCounts, 0)
	}
	p.names.setSlot(uint32(id), struct{}{}, []byte(name))
	if p.names.length > namesPerBucket*p.buckets.length {
		p.addBucket()
	}
	index := p.getBucketIndex(id)
	_, ids := p.buckets.getSlot(index)
	p.buckets.setSlot(index, struct{}{}, append(make(principalList, 0, 64), ids...).appendID(id))
	return id
}

func (p *principalNames) removeName(id principalID) {
	index := p.getBucketIndex(id)
	_, ids := p.buckets.getSlot(index)
	p.buckets.setSlot(index, struct{}{}, make(principalList, 0, 64).appendIf(ids, func(other principalID) bool { return other != id }))
	p.names.setSlot(uint32(id), struct{}{}, nil)
	p.freeIDs = append(p.freeIDs, id)
}

func (p *principalNames) getBucketIndex(id principalID) uint32 {
	_, name := p.names.getSlot(uint32(id))
	return getBucketIndex(maphash.Bytes(hashSeed, name), p.buckets.length)
}

func (p *principalNames) addBucket() {
	added := p.buckets.length
	p.buckets.setSlot(added, struct{}{}, nil)
	source := getSourceBucket(added)
	_, ids := p.buckets.getSlot(source)
	for _, index := range [...]uint32{source, added} {
		p.buckets.setSlot(index, struct{}{},
			make(principalList, 0, 64).appendIf(ids, func(id principalID) bool { return p.getBucketIndex(id) == index }))
	}
}
