package search

import (
	"math"
	"sync/atomic"
)

// documentLocation is the address of a live document. The zero value means that there is none.
type documentLocation struct{ slot, document uint32 }

const (
	documentBits = 22
	// overflowed marks a location that does not fit in 32 bits. No slot that fits has all bits set.
	overflowed     = math.MaxUint32
	maxPackedSlot  = overflowed>>documentBits - 1
	deletePageSize = 64
)

// packedLocations is indexed by Ordinal. Views read it while the index writes it.
type packedLocations []atomic.Uint32

// packedLocation is a slot, and then documentBits of a document.
type packedLocation uint32

func packLocation(slot, document uint32) packedLocation {
	return packedLocation(slot<<documentBits | document)
}

func (p packedLocation) getSlot() uint32     { return uint32(p) >> documentBits }
func (p packedLocation) getDocument() uint32 { return uint32(p) % (1 << documentBits) }

func (p packedLocations) loadPacked(ordinal Ordinal) packedLocation {
	if int(ordinal) >= len(p) {
		return 0
	}
	return packedLocation(p[ordinal].Load())
}

// loadLocation returns the zero location for one that overflowed.
func (p packedLocations) loadLocation(ordinal Ordinal) documentLocation {
	if packed := p.loadPacked(ordinal); packed != overflowed {
		return documentLocation{packed.getSlot(), packed.getDocument()}
	}
	return documentLocation{}
}

// locationTable takes 4 bytes a document, unless an organization has over a thousand segments or a
// segment over four million documents.
type locationTable struct {
	packed   packedLocations
	overflow map[Ordinal]documentLocation
}

func (t *locationTable) getLocation(ordinal Ordinal) documentLocation {
	if found := t.packed.loadLocation(ordinal); found.slot != 0 {
		return found
	}
	return t.overflow[ordinal]
}

func (t *locationTable) setLocation(ordinal Ordinal, next documentLocation) {
	if missing := int(ordinal) + 1 - len(t.packed); missing > 0 {
		t.packed = append(t.packed, make(packedLocations, missing)...)
	}
	if next.slot <= maxPackedSlot && next.document < 1<<documentBits {
		t.packed[ordinal].Store(uint32(packLocation(next.slot, next.document)))
		delete(t.overflow, ordinal)
		return
	}
	if t.overflow == nil {
		t.overflow = map[Ordinal]documentLocation{}
	}
	t.packed[ordinal].Store(overflowed)
	t.overflow[ordinal] = next
}

// deleteNumbers holds, for each document of a segment, 0 or its index in the delete list plus 1. An
// element is written once, and a page is allocated at its first delete.
type deleteNumbers []deletePage

type deletePage struct {
	// deletedBits has the documents whose number is not 0, so that the others need no read of numbers.
	deletedBits atomic.Uint64
	numbers     atomic.Pointer[[deletePageSize]atomic.Uint32]
}

func newDeleteNumbers(documentCount int) deleteNumbers {
	return make(deleteNumbers, (documentCount+deletePageSize-1)/deletePageSize)
}

func (n deleteNumbers) loadNumber(document uint32) uint32 {
	if page := &n[document/deletePageSize]; page.deletedBits.Load()>>(document%deletePageSize)&1 != 0 {
		return page.numbers.Load()[document%deletePageSize].Load()
	}
	return 0
}

// storeNumber must not run concurrently with itself.
func (n deleteNumbers) storeNumber(document, number uint32) {
	page := &n[document/deletePageSize]
	if page.numbers.Load() == nil {
		page.numbers.Store(new([deletePageSize]atomic.Uint32))
	}
	page.numbers.Load()[document%deletePageSize].Store(number)
	page.deletedBits.Or(1 << (document % deletePageSize))
}
