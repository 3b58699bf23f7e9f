// Package search keeps the segments of one organization in one generation, and answers ranked
// queries over them.
//
// Statistics count live documents only, and a document's score is computed in an order that depends
// only on the query and the statistics. So scores are bit-identical for every segment layout.
package search

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Ordinal is the caller's dense document number within the organization. It may be reused after
// its document has been removed.
type Ordinal uint32

// NoOrdinal marks a document that is dead when its segment is added.
const NoOrdinal Ordinal = math.MaxUint32

// membership relates a segment's documents to the index. Views share it with the index.
type membership struct {
	ordinals      []Ordinal // by document; immutable
	deleteNumbers deleteNumbers
	dead          deadSet
	// latestDeleted is the current delete list, or nil. It and isDetached are written before the locations that they outdate.
	latestDeleted atomic.Pointer[[]uint32]
	isDetached    atomic.Bool
	idOrder       atomic.Pointer[[]uint32] // see getIDOrder
	// searchWork is the work of all searches with another scorer than that of the segment's impacts.
	searchWork atomic.Int64
	mapState
}

// indexID is unique in the process. membershipID numbers the segments of one index, from 1.
type (
	indexID      uint64
	membershipID uint32
)

var lastIndexID atomic.Uint64

// snapshot is the state of one segment at one time.
type snapshot struct {
	*membership
	segment     *segment.Segment
	deleted     []uint32         // a prefix of the append-only delete list
	deadExtents []segment.Extent // parallel to deleted
	// deadGranules is nil until the first delete. Later deletes are added to it too.
	deadGranules segment.GranuleSet
	slot         uint32 // index in Index.slots plus 1; 0 if the segment is not in the index
	id           membershipID
	// documentCount is len(ordinals), without a read of the membership.
	documentCount uint32
}

func (s *snapshot) isLive(document uint32) bool {
	// A delete number of 0 wraps around to the highest value.
	return len(s.deleted) == 0 || s.deleteNumbers.loadNumber(document)-1 >= uint32(len(s.deleted))
}

// member is the current state of one segment of an Index.
type member struct {
	snapshot
	live  segment.Counts
	total segment.Counts
	// firstLookupCount is the index's count of lookups when the segment was added.
	firstLookupCount uint64
	load             searchLoad
	isMerging        bool
	isCorrupt        bool
	// tableError is the first failure to read the document table. live is wrong from then on.
	tableError error
}

func newMember(s *segment.Segment, ordinals []Ordinal) *member {
	shared := &membership{ordinals: ordinals, deleteNumbers: newDeleteNumbers(len(ordinals))}
	totals := s.GetTotals()
	return &member{snapshot: snapshot{membership: shared, segment: s, documentCount: uint32(len(ordinals))}, live: totals, total: totals}
}

// deleteDocument marks a live document as dead.
func (m *member) deleteDocument(document uint32) {
	m.deleted = append(m.deleted, document)
	m.latestDeleted.Store(new(m.deleted))
	m.deleteNumbers.storeNumber(document, uint32(len(m.deleted)))
	counts := segment.Counts{Documents: 1}
	if m.tableError == nil {
		stored, extent, err := m.segment.ReadDocument(document)
		if m.tableError = err; err == nil {
			if m.deadGranules == nil {
				m.deadGranules.Reset(m.segment)
			}
			m.deadGranules.AddExtentAtomically(m.segment, extent)
			counts, m.deadExtents = stored, append(m.deadExtents, extent)
		}
	}
	m.live.Subtract(counts)
}

// readTable calls read unless the segment's document table has been unreadable before.
func (m *member) readTable(read func()) {
	if m.tableError == nil {
		m.tableError = m.segment.ReadTable(read)
	}
}

// Index is the mutable set of an organization's segments. It holds 8 bytes of heap per document,
// and up to 4 more as deletes spread over a segment.
// It is not safe for concurrent use, but its views are.
type Index struct {
	id               indexID
	lastMembershipID membershipID
	slots            []*member // nil elements are free; every member has a live document
	locations        locationTable
	view             *View // nil after a change
	lookups          *lookupCounter
	grants           *translatedSets
	// lastCheckedLookupCount is the last count of lookups at which planCostBasedMerge found no merge.
	lastCheckedLookupCount uint64
	maxMergeBytes          int
	removals               []removal // the last ones
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{id: indexID(lastIndexID.Add(1)), lookups: new(lookupCounter), grants: new(translatedSets), maxMergeBytes: maxMergeBytes}
}

// Add inserts s, whose document i has ordinals[i], or is dead if that is NoOrdinal. Each document
// replaces any earlier one with its ordinal. Add does not retain ordinals.
func (x *Index) Add(s *segment.Segment, ordinals []Ordinal) {
	if len(ordinals) != s.GetDocumentCount() {
		panic(fmt.Sprintf("search: len(ordinals)=%d, expected documentCount=%d", len(ordinals), s.GetDocumentCount()))
	}
	m := newMember(s, slices.Clone(ordinals))
	x.attachMember(m)
	for document, ordinal := range ordinals {
		if ordinal == NoOrdinal {
			m.deleteDocument(uint32(document))
			continue
		}
		x.Remove(ordinal)
		x.setLocation(ordinal, m.slot, uint32(document))
	}
	if m.live.Documents == 0 {
		x.detachMember(m)
	}
}

// Remove deletes the document with ordinal, if there is one.
func (x *Index) Remove(ordinal Ordinal) {
	m, document := x.findDocument(ordinal)
	if m == nil {
		return
	}
	x.recordRemoval(m, document)
	m.deleteDocument(document)
	x.setLocation(ordinal, 0, 0)
	if m.live.Documents == 0 {
		x.detachMember(m)
	}
}

// GetTextTimestamp returns the text timestamp of the document with ordinal, or 0 if there is none
// or its segment is unreadable.
func (x *Index) GetTextTimestamp(ordinal Ordinal) (timestamp uint64) {
	if m, document := x.findDocument(ordinal); m != nil {
		m.readTable(func() { timestamp = m.segment.GetTextTimestamp(int(document)) })
	}
	return timestamp
}

// GetFile returns the file that has the live document of ordinal, or nil.
func (x *Index) GetFile(ordinal Ordinal) *segment.File {
	if m, _ := x.findDocument(ordinal); m != nil {
		return m.segment.GetFile()
	}
	return nil
}

// ReplaceSegment substitutes replacement, which has the same bytes, for old. It does nothing if old
// is no longer in the index, and may be called while old is being merged.
func (x *Index) ReplaceSegment(old, replacement *segment.Segment) {
	if m := x.findMember(old); m != nil && m.tableError == nil {
		m.segment, x.view = replacement, nil
	}
}

// RemoveSegment drops s without reading it, and returns the ordinals of its live documents. An
// unfinished merge of s will be discarded.
func (x *Index) RemoveSegment(s *segment.Segment) []Ordinal {
	m := x.findMember(s)
	if m == nil {
		return nil
	}
	m.isCorrupt = true
	x.detachMember(m)
	var lost []Ordinal
	for document, ordinal := range m.ordinals {
		if m.isLive(uint32(document)) {
			x.setLocation(ordinal, 0, 0)
			lost = append(lost, ordinal)
		}
	}
	return lost
}

// GetView returns an immutable view of the current documents, in time proportional to the number of
// segments.
func (x *Index) GetView() *View {
	if x.view == nil {
		x.view = &View{
			segments: make([]snapshot, 0, len(x.slots)), sources: make([]*segment.Segment, 0, len(x.slots)),
			slots: make([]uint32, 0, len(x.slots)), indexID: x.id, locations: x.locations.packed, lookups: x.lookups, grants: x.grants, removals: x.removals,
		}
		for _, m := range x.slots {
			if m != nil {
				x.view.segments = append(x.view.segments, m.snapshot)
				x.view.sources, x.view.slots = append(x.view.sources, m.segment), append(x.view.slots, m.slot)
				x.view.counts.Add(m.live)
				x.view.tableError = cmp.Or(x.view.tableError, m.tableError)
			}
		}
	}
	return x.view
}

func (x *Index) setLocation(ordinal Ordinal, slot, document uint32) {
	x.locations.setLocation(ordinal, documentLocation{slot, document})
	x.view = nil
}

func (x *Index) findDocument(ordinal Ordinal) (*member, uint32) {
	found := x.locations.getLocation(ordinal)
	if found.slot == 0 {
		return nil, 0
	}
	return x.slots[found.slot-1], found.document
}

func (x *Index) findMember(s *segment.Segment) *member {
	for _, m := range x.slots {
		if m != nil && m.segment == s {
			return m
		}
	}
	return nil
}

func (x *Index) attachMember(m *member) {
	index := slices.Index(x.slots, nil)
	if index < 0 {
		index, x.slots = len(x.slots), append(x.slots, nil)
	}
	x.slots[index], m.slot, x.view = m, uint32(index+1), nil
	x.lastMembershipID++
	m.id = x.lastMembershipID
	m.firstLookupCount = x.lookups.count.Load()
	m.load = searchLoad{startTime: time.Now()}
}

// detachMember frees m's slot, if it has one. No location may refer to the slot afterwards.
func (x *Index) detachMember(m *member) {
	if m.slot == 0 {
		return
	}
	m.isDetached.Store(true)
	x.slots[m.slot-1], m.slot, x.view = nil, 0, nil
	for len(x.slots) > 0 && x.slots[len(x.slots)-1] == nil {
		x.slots = x.slots[:len(x.slots)-1]
	}
}
