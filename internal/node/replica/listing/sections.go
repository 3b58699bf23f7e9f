package listing

import (
	"math/bits"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// From one document with sections in documentsPerSectioned, their pass finds the better threshold.
const documentsPerSectioned = 3

// SetSections lets lookup match the sections of documents that the subject of matcher may read. retainReadable may be nil, and is that of search.Sections.
func SetSections(lookup *search.Lookup, documents *catalog.View, matcher *catalog.Matcher, retainReadable func(*bitset.BitSet) error) {
	if matcher.MayReadSections() {
		lookup.SetSections(search.Sections{
			GetReadable: func(ordinal search.Ordinal) document.SectionSet {
				return matcher.GetReadableSections(catalog.Ordinal(ordinal))
			},
			RetainReadable: retainReadable,
			MayBePartial:   bits.OnesCount32(uint32(documents.PresentSections)) > 1 && !fault.IsInjected(fault.MatchUnreadableSections),
			AreRare:        documents.SectionedCount*documentsPerSectioned < documents.Size.DocumentCount,
		})
	}
}

// retainReadableSections is search.Sections.RetainReadable. It decides once for all documents with equal lists.
func (l *matchList) retainReadableSections(documents *bitset.BitSet) error {
	l.table.reset(maxMemoCount)
	for block := range l.readColumn(column{columnKey{kind: sectionRulesColumn}, l.Documents.HashSectionRules}, documents) {
		l.applyVerdicts(&block, func(ordinal catalog.Ordinal) uint32 { return getVerdict(l.matcher.GetReadableSections(ordinal) != 0) })
	}
	return l.err
}
