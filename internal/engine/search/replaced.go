package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/recent"
)

// Text identifies one version of a document's text.
type Text struct {
	Ordinal   Ordinal
	Timestamp uint64
}

// removal says where a text was before Index.Remove.
type removal struct {
	Text
	id membershipID
	// deleteCount was the length of the segment's delete list.
	deleteCount int
}

// recordRemoval precedes the deletion of a document of m.
func (x *Index) recordRemoval(m *member, document uint32) {
	m.readTable(func() {
		text := Text{m.ordinals[document], m.segment.GetTextTimestamp(int(document))}
		x.removals = recent.Append(x.removals, removal{text, m.id, len(m.deleted)})
	})
}

// IncludeRemoved makes l also propose texts that were recently removed from its view, and perhaps later ones, which Options.Accept must reject.
// It returns those that the view no longer has, or never had. Afterwards, l must not count statistics or have a pinned document.
func (l *Lookup) IncludeRemoved(texts []Text) (missing []Text) {
	if len(texts) == 0 {
		return nil
	}
	extended := *l.view
	extended.segments = slices.Clone(extended.segments)
	for _, text := range texts {
		var removed removal
		if index := slices.IndexFunc(extended.removals, func(r removal) bool { return r.Text == text }); index >= 0 {
			removed = extended.removals[index]
		}
		if index := slices.IndexFunc(extended.segments, func(s snapshot) bool { return s.id == removed.id }); index >= 0 {
			s := &extended.segments[index]
			s.deleted = s.deleted[:min(len(s.deleted), removed.deleteCount)]
		} else {
			missing = append(missing, text)
		}
	}
	l.view = &extended
	return missing
}
