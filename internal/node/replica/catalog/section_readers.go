package catalog

import (
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// sectionReaders lets the searches of users who are allowed no section ignore sections and the writes to them.
type sectionReaders struct {
	// words has a bit for each principal ID that a section of a text has allowed at floor or later. No bit is cleared, so views share it.
	words []atomic.Uint64
	// revision is at or after the last write to a document that had sections before or after it.
	floor, revision keyspace.Timestamp
}

func (r *sectionReaders) growWords(wordCount int) {
	words := make([]atomic.Uint64, wordCount)
	for i := range r.words {
		words[i].Store(r.words[i].Load())
	}
	r.words = words
}

func (r *sectionReaders) containsID(id principalID) bool {
	return int(id/64) < len(r.words) && r.words[id/64].Load()>>(id%64)&1 != 0
}

// recordRemoval follows the release of a principal's last reference, after which no subject holds its ID.
func (r *sectionReaders) recordRemoval(id principalID) {
	if r.containsID(id) {
		r.floor = r.revision
	}
}

func (r sectionReaders) clone() sectionReaders {
	r.growWords(len(r.words))
	return r
}

// updateSectionReadersLocked follows the replacement of a document.
func (o *Org) updateSectionReadersLocked(previous, next payload) {
	r, rules := &o.sectionReaders, next.getSectionRules()
	if previous.getSectionRules().getTextSectionCount()+rules.getTextSectionCount() == 0 {
		return
	} else if r.revision = o.revision; o.isLoading {
		r.floor = o.revision
	}
	for rule := range rules.listRules {
		for id := range rule.allow.listIDs {
			if int(id/64) >= len(r.words) {
				r.growWords(2 * int(id/64+1))
			}
			r.words[id/64].Or(1 << (id % 64))
		}
	}
}

// HasHadSections reports whether the view, or an earlier one of this process, has a text with sections. Statistics omit those.
func (v *View) HasHadSections() bool { return v.sectionReaders.revision != 0 }

// MayReadSections returns false only if the subject can read no section of the view.
func (m *Matcher) MayReadSections() bool { return m.view.SectionedCount > 0 && m.isSectionReader() }

func (m *Matcher) isSectionReader() bool {
	readers := &m.view.sectionReaders
	return len(readers.words) > 0 && slices.ContainsFunc(m.subject.ids, readers.containsID)
}

// GetSectionTimestamp returns a position after which no write has changed the sections that the subject may read. A search is not
// proposed the documents that such a write has kept off its page.
func (m *Matcher) GetSectionTimestamp() keyspace.Timestamp {
	if m.isSectionReader() && !fault.IsInjected(fault.IgnoreSectionWrites) {
		return m.view.sectionReaders.revision
	}
	return m.view.sectionReaders.floor
}
