package catalog

import (
	"github.com/genswitch/genswitch/internal/attribute"
	"github.com/genswitch/genswitch/internal/keyspace"
)

// Matcher is a view's decision on the hits that a generation proposes for one query. It is not safe
// for concurrent use.
type Matcher struct {
	view       *View
	subject    *Subject
	filter     *attribute.Filter
	attributes []byte
	// loadedLength keeps the compiler from removing the loads of Prefetch.
	loadedLength int
}

// NewMatcher returns the matcher for subject and filter, which may be nil.
func (v *View) NewMatcher(subject *Subject, filter *attribute.Filter) *Matcher {
	return &Matcher{view: v, subject: subject, filter: filter}
}

// Prefetch loads what Accept reads into the CPU cache. Consecutive calls overlap their cache misses.
func (m *Matcher) Prefetch(ordinal Ordinal) {
	if documents := &m.view.documents; uint32(ordinal) < documents.length {
		current := documents.getPage(uint32(ordinal))
		if start := current.slots[ordinal%pageSlots].start; start != 0 {
			m.loadedLength = int(current.payloads[start-1])
		}
	}
}

// Accept reports whether textTimestamp names the document's current text, the subject may read the
// document, and its attributes pass the filter.
func (m *Matcher) Accept(ordinal Ordinal, textTimestamp keyspace.Timestamp) bool {
	id, encoded := m.view.documents.getSlot(uint32(ordinal))
	if id.getTextTimestamp() != textTimestamp || !m.subject.passesACL(encoded) {
		return false
	}
	if m.filter == nil {
		return true
	}
	return m.filter.Matches(m.GetAttributes(ordinal))
}

// GetAttributes returns a document's encoded attributes, which are valid until the next call on m.
func (m *Matcher) GetAttributes(ordinal Ordinal) []byte {
	_, encoded := m.view.documents.getSlot(uint32(ordinal))
	if len(encoded) == 0 {
		return nil
	}
	m.attributes = m.view.org.dictionary.AppendUnpacked(m.attributes[:0], payload(encoded).getPackedAttributes())
	return m.attributes
}
