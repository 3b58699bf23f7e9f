package catalog

import (
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// Matcher is a view's decision on the hits that a generation proposes for one query. It is not safe
// for concurrent use.
type Matcher struct {
	view    *View
	subject *Subject
	filter  *attribute.PackedFilter
	grants  grant.Snapshot
	// grantsTimestamp is the position from which grants names every document that the subject could read, or 0 without grants.
	grantsTimestamp keyspace.Timestamp
	rejections      rejectionList
}

// NewMatcher returns the matcher for subject and filter, which may be nil.
func (v *View) NewMatcher(subject *Subject, filter *attribute.Filter) *Matcher {
	m := &Matcher{view: v, subject: subject}
	if filter != nil {
		m.filter = v.org.dictionary.NewPackedFilter(filter)
	}
	return m
}

// PrefetchDocuments loads what Matcher.Accept and AttributeReader.GetValue read into the CPU cache.
func PrefetchDocuments[T ~uint32](v *View, ordinals []T) { prefetchSlots(&v.documents, ordinals) }

// Accept reports whether textTimestamp names the document's current text, the subject may read the
// document, and its attributes pass the filter.
func (m *Matcher) Accept(ordinal Ordinal, textTimestamp keyspace.Timestamp) bool {
	id, encoded := m.view.documents.getSlot(uint32(ordinal))
	// Most proposals are among the grants, so the filter rejects more of them than the ACL.
	return id.getTextTimestamp() == textTimestamp && len(encoded) > 0 &&
		(m.filter == nil || m.filter.Matches(payload(encoded).getPackedAttributes())) && m.passesACL(ordinal, id, encoded)
}
