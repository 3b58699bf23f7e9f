package search

import (
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// View is an immutable state of an Index, safe for concurrent use.
type View struct {
	indexID  indexID
	segments []snapshot
	sources  []*segment.Segment // parallel to segments
	slots    []uint32           // parallel to segments, and increasing
	counts   segment.Counts     // of live documents
	// locations is shared with the Index, which goes on changing it.
	locations packedLocations
	lookups   *lookupCounter  // shared with the Index too
	grants    *translatedSets // likewise
	removals  []removal
	// tableError, if set, means that counts is wrong.
	tableError error
}

// documentBatchSize is the number of documents that GetDocuments reads in one call of ReadTable.
const documentBatchSize = 256

// Document identifies a live document.
type Document struct {
	Ordinal                Ordinal
	number                 uint32
	KeyHash, TextTimestamp uint64
	Segment                *segment.Segment
}

// ReadID returns the document's ID, or "" if its segment is unreadable.
func (d Document) ReadID() (id string) {
	_ = d.Segment.ReadTable(func() { id = string(d.Segment.GetID(int(d.number))) }) // An error leaves id empty.
	return id
}

// GetSegments returns the view's segments.
func (v *View) GetSegments() iter.Seq[*segment.Segment] { return slices.Values(v.sources) }

// CountDocuments returns the number of live documents.
func (v *View) CountDocuments() uint64 { return v.counts.Documents }

// GetDocuments returns the live documents, as the segments' own tables name them. It omits the rest
// of a segment that turns out to be unreadable.
func (v *View) GetDocuments() iter.Seq[Document] {
	return func(yield func(Document) bool) {
		for _, s := range v.sources {
			s.PrefetchIdentities()
		}
		batch := make([]Document, 0, min(documentBatchSize, v.counts.Documents))
		for _, s := range v.segments {
			for next := 0; next < len(s.ordinals); {
				err := s.segment.ReadTable(func() {
					for batch = batch[:0]; next < len(s.ordinals) && len(batch) < documentBatchSize; next++ {
						if s.isLive(uint32(next)) {
							batch = append(batch, Document{s.ordinals[next], uint32(next), s.segment.GetKeyHash(next),
								s.segment.GetTextTimestamp(next), s.segment})
						}
					}
				})
				if err != nil {
					break
				}
				for _, document := range batch {
					if !yield(document) {
						return
					}
				}
			}
		}
	}
}
