package listing

import (
	"math/bits"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// SetSections lets lookup match the sections of documents that the subject of matcher may read.
func SetSections(lookup *search.Lookup, documents *catalog.View, matcher *catalog.Matcher) {
	if matcher.MayReadSections() {
		setSectionReader(lookup, documents, func(ordinal search.Ordinal) document.SectionSet {
			return matcher.GetReadableSections(catalog.Ordinal(ordinal))
		})
	}
}

func setSectionReader(lookup *search.Lookup, documents *catalog.View, getReadable func(search.Ordinal) document.SectionSet) {
	mayBePartial := bits.OnesCount32(uint32(documents.PresentSections)) > 1 && !fault.IsInjected(fault.MatchUnreadableSections)
	lookup.SetSections(search.Sections{GetReadable: getReadable, MayBePartial: mayBePartial})
}

// newSectionReader returns search.Sections.GetReadable. That reads the whole column once single documents have cost as much, as they do for a total.
func (l *matchList) newSectionReader() func(search.Ordinal) document.SectionSet {
	const cellsPerCheckedDocument = 32
	remainingCount := minCachedDocuments + int(l.Documents.GetOrdinalCount())/cellsPerCheckedDocument
	var complete, partial *bitset.BitSet
	return func(ordinal search.Ordinal) document.SectionSet {
		if remainingCount--; remainingCount == 0 {
			complete, partial = l.classifyBySections()
		}
		if remainingCount > 0 || partial.Test(uint(ordinal)) {
			return l.matcher.GetReadableSections(catalog.Ordinal(ordinal))
		} else if complete.Test(uint(ordinal)) {
			return document.AllSections
		}
		return 0
	}
}

// classifyBySections returns the documents in which the subject may read all sections, and those in which it may read some. It sets l.err.
func (l *matchList) classifyBySections() (complete, partial *bitset.BitSet) {
	classify := func(ordinal catalog.Ordinal) uint32 {
		if readable := l.matcher.GetReadableSections(ordinal); readable == 0 || readable == document.AllSections {
			return getVerdict(readable != 0)
		}
		return undecidedVerdict
	}
	ordinalCount := uint(l.Documents.GetOrdinalCount())
	all, complete, partial := bitset.New(ordinalCount).SetAll(), bitset.New(ordinalCount), bitset.New(ordinalCount)
	l.table.reset(maxMemoCount)
	for block := range l.readColumn(column{columnKey{kind: sectionRulesColumn}, l.Documents.HashSectionRules}, all) {
		undecided := l.applyVerdicts(&block, classify)
		copy(complete.Words()[block.first/64:], block.words)
		copy(partial.Words()[block.first/64:], undecided[:len(block.words)])
	}
	return complete, partial
}
