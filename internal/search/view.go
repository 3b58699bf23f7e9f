package search

import (
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/segment"
)

// View is an immutable state of an Index, safe for concurrent use. It keeps its segments mapped.
type View struct {
	segments []snapshot
	sources  []*segment.Segment // parallel to segments
	counts   segment.Counts     // of live documents
	// locations is shared with the Index, which goes on changing it.
	locations packedLocations
	// tableError, if set, means that counts is wrong.
	tableError error
}

// Document identifies a live document.
type Document struct {
	Ordinal                Ordinal
	ID                     []byte // valid until the iteration continues
	KeyHash, TextTimestamp uint64
}

// GetSegments returns the view's segments.
func (v *View) GetSegments() iter.Seq[*segment.Segment] { return slices.Values(v.sources) }

// GetDocuments returns the live documents, as the segments' own tables name them. It omits the rest
// of a segment that turns out to be unreadable.
func (v *View) GetDocuments() iter.Seq[Document] {
	return func(yield func(Document) bool) {
		var next Document
		for _, s := range v.segments {
			s.segment.PrefetchTable()
			for i, ordinal := range s.ordinals {
				if !s.isLive(uint32(i)) {
					continue
				}
				err := s.segment.ReadTable(func() {
					next = Document{ordinal, append(next.ID[:0], s.segment.GetID(i)...), s.segment.GetKeyHash(i), s.segment.GetTextTimestamp(i)}
				})
				if err != nil {
					break
				}
				if !yield(next) {
					return
				}
			}
		}
	}
}
