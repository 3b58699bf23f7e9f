package catalog

import (
	"hash/maphash"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// sectionRules is the part of a payload that describes sections: the number of those in the text, and then a sectionRule for each
// one in the ACL. It is empty if neither has any.
type sectionRules []byte

// sectionRule is encoded as one byte with index+1, and both lists, each after its length.
type sectionRule struct {
	// index is that of the section in the text, or -1.
	index       int
	allow, deny principalList
}

func (r sectionRules) getTextSectionCount() int {
	if len(r) == 0 {
		return 0
	}
	return int(r[0])
}

// listRules is an iter.Seq.
func (r sectionRules) listRules(yield func(sectionRule) bool) {
	for rest := r[min(len(r), 1):]; len(rest) > 0; {
		rule := sectionRule{index: int(rest[0]) - 1}
		rule.allow, rest = cutSized(rest[1:])
		if rule.deny, rest = cutSized(rest); !yield(rule) {
			return
		}
	}
}

// appendSectionRules appends nothing for a document without sections. It acquires the principals.
func (p *principalNames) appendSectionRules(output payload, stored store.Document) payload {
	if len(stored.SectionNames)+len(stored.Acl.GetSections()) == 0 {
		return output
	}
	var listBuffer [64]byte
	rules := append(make([]byte, 0, 64), byte(len(stored.SectionNames)))
	for _, section := range stored.Acl.GetSections() {
		rules = append(rules, byte(slices.Index(stored.SectionNames, section.Name)+1))
		rules = appendSized(rules, p.acquireNames(listBuffer[:0], section.Allow))
		rules = appendSized(rules, p.acquireNames(listBuffer[:0], section.Deny))
	}
	return appendSized(append(output, sectionRulesMarker), rules)
}

// GetReadableSections returns the sections of a document's text that subject may read, provided that it may read the document.
// The result is document.AllSections if the text has sections, and subject may read all of them.
func (v *View) GetReadableSections(ordinal Ordinal, subject *Subject) (readable document.SectionSet) {
	_, encoded := v.documents.getSlot(uint32(ordinal))
	rules := payload(encoded).getSectionRules()
	for rule := range rules.listRules {
		if rule.index >= 0 && subject.holdsAny(rule.allow) && !subject.denied.holdsAny(rule.deny) {
			readable |= 1 << rule.index
		}
	}
	if readable != 0 && readable == document.NewSectionRange(rules.getTextSectionCount()) {
		return document.AllSections
	}
	return readable
}

// GetReadableSections is View.GetReadableSections for the matcher's subject.
func (m *Matcher) GetReadableSections(ordinal Ordinal) document.SectionSet {
	return m.view.GetReadableSections(ordinal, m.subject)
}

// HashSectionRules returns a hash of all that GetReadableSections depends on in a document, which is never 0.
func (v *View) HashSectionRules(ordinal Ordinal) uint64 {
	_, encoded := v.documents.getSlot(uint32(ordinal))
	return max(maphash.Bytes(hashSeed, payload(encoded).getSectionRules()), 1)
}

// sectionCounts has, at index i, the number of live documents whose text has over i sections. Its last element is not 0.
type sectionCounts []int64

func (c *sectionCounts) replaceDocument(previous, next payload) {
	previousCount, nextCount := previous.getSectionRules().getTextSectionCount(), next.getSectionRules().getTextSectionCount()
	for index := previousCount; index < nextCount; index++ {
		if index == len(*c) {
			*c = append(*c, 0)
		}
		(*c)[index]++
	}
	for index := previousCount - 1; index >= nextCount; index-- {
		if (*c)[index]--; (*c)[index] == 0 {
			*c = (*c)[:index]
		}
	}
}

func (c sectionCounts) getDocumentCount() int64 {
	if len(c) == 0 {
		return 0
	}
	return c[0]
}
