package search

import (
	"bytes"
	"slices"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/engine/workmeter"
)

// Locating a document and reading its ID costs as much as testing documentsPerLocation documents in the order of their IDs.
const documentsPerLocation = 128

// Page collects the hits of a search in the order of keys that the caller supplies, and then by ID.
type Page struct {
	collector *collector
	filter    *documentFilter
	locator   *documentLocator
	meter     *workmeter.Meter
}

// IsFull reports whether no document can enter the page whose key is above all that have been offered.
func (p Page) IsFull() bool { return p.collector.isFull() }

// ListGroups returns the groups of the hits so far, and of those on earlier pages.
func (p Page) ListGroups() (groups []uint64) {
	if p.collector.after != nil {
		groups = slices.Clone(p.collector.after.Groups)
	}
	for _, hit := range p.collector.heap {
		if hit.group != 0 {
			groups = append(groups, hit.group)
		}
	}
	return groups
}

// OfferDocument adds a match to the page if it belongs there and Options.Accept accepts it. It copies key.
func (p Page) OfferDocument(key []byte, ordinal Ordinal) {
	if next, found := p.locator.findCandidate(ordinal); found {
		next.sortKey = key
		p.offerCandidate(&next)
	}
}

func (p Page) offerCandidate(next *candidate) {
	if p.meter.AddWork(positionsPerSeek) == nil && p.collector.isCompetitive(next) && p.filter.isAccepted(next.source, next.document) {
		if next.sortKey = bytes.Clone(next.sortKey); p.collector.pinned.isSameDocument(next) {
			next.score = p.collector.pinned.score
		}
		p.collector.addCandidate(next)
	}
}

// OfferTies is OfferDocument for any number of matches with one key. It reads few IDs beyond those of the page.
func (p Page) OfferTies(key []byte, ordinals *bitset.BitSet) {
	view := p.locator.view
	if count := int(ordinals.Count()); count <= max(int(view.counts.Documents)/documentsPerLocation, 4*p.collector.limit) {
		for ordinal := range ordinals.EachSet() {
			p.OfferDocument(key, Ordinal(ordinal))
		}
		return
	}
	for i := range view.segments {
		next := candidate{source: &view.segments[i], sourceIndex: uint32(i), sortKey: key}
		documents := next.source.getIDOrder()
		documents = documents[sort.Search(len(documents), func(index int) bool {
			next.document = documents[index]
			return p.collector.isAfterCursor(&next)
		}):]
		for _, next.document = range documents {
			if ordinals.Test(uint(next.source.ordinals[next.document])) && next.source.isLive(next.document) {
				if !p.collector.isBeforeLast(&next) {
					break
				}
				p.offerCandidate(&next)
			}
		}
		if p.meter.AddWork(len(documents)) != nil {
			return
		}
	}
}

// getIDOrder returns all documents by increasing ID.
func (s *snapshot) getIDOrder() []uint32 {
	if known := s.idOrder.Load(); known != nil {
		return *known
	}
	s.segment.PrefetchTable()
	documents, ids := make([]uint32, len(s.ordinals)), make([][]byte, len(s.ordinals))
	for i := range documents {
		documents[i], ids[i] = uint32(i), s.segment.GetID(i)
	}
	slices.SortFunc(documents, func(left, right uint32) int { return bytes.Compare(ids[left], ids[right]) })
	s.idOrder.Store(&documents)
	return documents
}

// documentLocator finds the live documents of a view by their ordinals.
type documentLocator struct {
	view *View
	// addresses has the address plus 1 for each ordinal. It is nil until the index has moved a document that is looked for.
	addresses []uint64
}

func (l *documentLocator) findCandidate(ordinal Ordinal) (_ candidate, found bool) {
	address, found := l.view.locateDocument(ordinal)
	if !found {
		if int(ordinal) >= len(l.getAddresses()) || l.addresses[ordinal] == 0 {
			return candidate{}, false
		}
		address = l.addresses[ordinal] - 1
	}
	return candidate{source: &l.view.segments[address>>32], sourceIndex: uint32(address >> 32), document: uint32(address)}, true
}

func (l *documentLocator) getAddresses() []uint64 {
	if l.addresses != nil {
		return l.addresses
	}
	l.addresses = make([]uint64, len(l.view.locations))
	for i := range l.view.segments {
		source := &l.view.segments[i]
		for document, ordinal := range source.ordinals {
			if source.isLive(uint32(document)) {
				l.addresses[ordinal] = uint64(i)<<32 + uint64(document) + 1
			}
		}
	}
	return l.addresses
}

// locateDocument uses the index's current location of ordinal, and so fails for a document that has
// been changed or merged since the view was taken.
func (v *View) locateDocument(ordinal Ordinal) (address uint64, found bool) {
	current := v.locations.loadLocation(ordinal)
	slot, document := current.slot, current.document
	index, found := slices.BinarySearch(v.slots, slot)
	if !found {
		return 0, false
	}
	s := &v.segments[index]
	return uint64(index)<<32 | uint64(document), int(document) < len(s.ordinals) && s.ordinals[document] == ordinal && s.isLive(document)
}
