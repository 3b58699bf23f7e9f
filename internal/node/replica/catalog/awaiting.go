package catalog

import "github.com/RoaringBitmap/roaring/v2"

// maxCheckedAwaitingCount bounds the work of HasAwaitingDocument.
const maxCheckedAwaitingCount = 1024

// awaitingSet has the ordinals of an organization's documents for which store.Document.IsAwaiting holds. It is normally empty.
type awaitingSet struct {
	ordinals roaring.Bitmap
	// snapshot is nil after a change, until it is next requested.
	snapshot []uint32
}

func (p payload) isAwaiting() bool {
	if len(p) == 0 {
		return false
	}
	_, _, rest := p.cutACL()
	for range 2 {
		_, rest = cutNumber(rest)
	}
	return rest[0]&1 != 0
}

func (s *awaitingSet) replaceDocument(ordinal Ordinal, previous, next payload) {
	if previous.isAwaiting() != next.isAwaiting() {
		s.ordinals.Flip(uint64(ordinal), uint64(ordinal)+1)
		s.snapshot = nil
	}
}

// takeSnapshot returns at most maxCheckedAwaitingCount+1 ordinals.
func (s *awaitingSet) takeSnapshot() []uint32 {
	if s.snapshot == nil && !s.ordinals.IsEmpty() {
		s.snapshot = make([]uint32, min(s.ordinals.GetCardinality(), maxCheckedAwaitingCount+1))
		s.ordinals.ManyIterator().NextMany(s.snapshot)
	}
	return s.snapshot
}

// GetAwaitingCount returns the number of documents that await another version of their content.
func (v *View) GetAwaitingCount() int { return len(v.awaitingOrdinals) }

// HasAwaitingDocument reports whether subject passes the ACL of a document that awaits another version of its content, or
// there are too many of those to check. It ignores the query, since it must not reveal the words of a hidden text.
func (v *View) HasAwaitingDocument(subject *Subject) bool {
	if len(v.awaitingOrdinals) > maxCheckedAwaitingCount {
		return true
	}
	for _, ordinal := range v.awaitingOrdinals {
		_, encoded := v.documents.getSlot(ordinal)
		allow, deny, _ := payload(encoded).cutACL()
		if _, deny = cutNumber(deny); subject.holdsAny(allow) && !subject.denied.holdsAny(deny) {
			return true
		}
	}
	return false
}
