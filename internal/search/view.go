package search

import (
	"iter"
	"runtime"

	"github.com/genswitch/genswitch/internal/segment"
)

// View is an immutable state of an Index, safe for concurrent use. It keeps its segments mapped.
type View struct {
	segments []snapshot
	counts   segment.Counts // of live documents
}

// Document identifies a live document.
type Document struct {
	Ordinal                Ordinal
	ID                     []byte // read-only; valid while the View is reachable
	KeyHash, TextTimestamp uint64
}

// GetSegments returns the view's segments.
func (v *View) GetSegments() iter.Seq[*segment.Segment] {
	return func(yield func(*segment.Segment) bool) {
		for i := range v.segments {
			if !yield(v.segments[i].segment) {
				return
			}
		}
	}
}

// GetDocuments returns the live documents, as the segments' own tables name them.
func (v *View) GetDocuments() iter.Seq[Document] {
	return func(yield func(Document) bool) {
		defer runtime.KeepAlive(v)
		for _, s := range v.segments {
			for i, ordinal := range s.ordinals {
				if s.isLive(uint32(i)) &&
					!yield(Document{ordinal, s.segment.GetID(i), s.segment.GetKeyHash(i), s.segment.GetTextTimestamp(i)}) {
					return
				}
			}
		}
	}
}
