package search

import (
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/base/grant"
)

const (
	// minMaskedDocuments is the size below which a segment gets no mask.
	minMaskedDocuments = 64
	// A segment's mask costs as much as rejecting documentsPerMask documents later, and one more for each set.
	documentsPerMask = 4
	// Beyond maxCachedSets, the sets are seldom in the CPU cache, and each costs documentsPerColdSet more.
	maxCachedSets, documentsPerColdSet = 32, 7
	// One search translates sets for maxTranslatedDocuments at most. The next search continues.
	maxTranslatedDocuments = 1 << 22
	// postingsPerListedDocument is the number of postings that can be searched for the cost of
	// locating one document and probing the terms in it.
	postingsPerListedDocument = 32
	minListedDocuments        = 8
)

// maskBuilder turns a user's grants into masks, which are the documents of a segment that the user may be able to read.
type maskBuilder struct {
	source grant.Source    // nil once it has been asked
	grants *grant.Snapshot // nil if there are no masks
	// canRead is nil once addresses is set.
	canRead func(ordinal uint32) bool
	// addresses are the sorted documents of grants.Ordinals, each below its segment's index.
	addresses []uint64
	// unlocated has the readable ones that the index has changed or merged since the view, or lacks.
	unlocated  grant.Set
	translated [][]translatedSet // parallel to grants.Sets, once a mask has been built
	words      []uint64          // of all masks
	translator setTranslator
}

func (b *maskBuilder) reset(source grant.Source) {
	clear(b.translated)
	*b = maskBuilder{source: source, translated: b.translated[:0], addresses: b.addresses[:0], words: b.words[:0], translator: b.translator}
	b.translator.reset()
}

func (b *maskBuilder) getGrants() *grant.Snapshot {
	if b.source != nil {
		if b.grants = b.source.GetGrants(); b.grants != nil {
			b.canRead = b.source.CanRead
		}
		b.source = nil
	}
	return b.grants
}

// locateOrdinals sets b.addresses and b.unlocated.
func (b *maskBuilder) locateOrdinals(view *View) {
	if b.canRead == nil {
		return
	}
	// In a loop of their own, the cache misses overlap.
	for _, ordinal := range b.grants.Ordinals {
		view.locations.loadLocation(Ordinal(ordinal))
	}
	for _, ordinal := range b.grants.Ordinals {
		if address, found := view.locateDocument(Ordinal(ordinal)); found {
			b.addresses = append(b.addresses, address)
		} else if b.canRead(ordinal) {
			b.unlocated.Ordinals = append(b.unlocated.Ordinals, ordinal)
		}
	}
	slices.Sort(b.addresses)
	b.addresses, b.canRead = slices.Compact(b.addresses), nil
}

// locateDocument uses the index's current location of ordinal, and so fails for a document that has
// been changed or merged since the view was taken.
func (v *View) locateDocument(ordinal Ordinal) (address uint64, found bool) {
	current := v.locations.loadLocation(ordinal)
	slot, document := current.slot, current.document
	index, found := slices.BinarySearch(v.slots, slot)
	if !found {
		return 0, false
	}
	s := &v.segments[index]
	return uint64(index)<<32 | uint64(document), int(document) < len(s.ordinals) && s.ordinals[document] == ordinal && s.isLive(document)
}

// getAddresses returns those of b.addresses that are in one segment.
func (b *maskBuilder) getAddresses(sourceIndex uint32) []uint64 {
	start, _ := slices.BinarySearch(b.addresses, uint64(sourceIndex)<<32)
	end, _ := slices.BinarySearch(b.addresses, uint64(sourceIndex+1)<<32)
	return b.addresses[start:end]
}

// listsAll reports whether b.addresses has all readable documents, and probing them costs less than searching postingCount postings.
func (b *maskBuilder) listsAll(view *View, postingCount int) bool {
	maxCount := postingCount / postingsPerListedDocument
	if maxCount < minListedDocuments || b.getGrants() == nil {
		return false
	}
	maxCount -= len(b.grants.Ordinals)
	for _, set := range b.grants.Sets {
		if maxCount -= len(set.Ordinals) + len(set.Recent); set.Bitmap != nil || b.canRead == nil {
			return false
		}
	}
	if maxCount < 0 {
		return false
	}
	if len(b.grants.Sets) > 0 {
		listed := &grant.Snapshot{Ordinals: slices.Clone(b.grants.Ordinals)}
		for _, set := range b.grants.Sets {
			listed.Ordinals = append(append(listed.Ordinals, set.Ordinals...), set.Recent...)
		}
		b.grants = listed
	}
	b.locateOrdinals(view)
	return len(b.unlocated.Ordinals) == 0
}

// estimateMaskCost returns the number of documents that can be rejected for the cost of one segment's mask.
func (b *maskBuilder) estimateMaskCost(view *View) int {
	setCount := len(b.grants.Sets)
	return documentsPerMask + setCount + documentsPerColdSet*max(setCount-maxCachedSets, 0) + len(b.grants.Ordinals)/len(view.segments)
}

// buildMask returns the mask of a segment, or nil if there is none or it costs more than rejecting documentCount documents.
func (b *maskBuilder) buildMask(view *View, sourceIndex uint32, documentCount int) documentSet {
	source := &view.segments[sourceIndex]
	if documentCount < documentsPerMask || len(source.ordinals) < minMaskedDocuments || b.getGrants() == nil ||
		documentCount < b.estimateMaskCost(view) {
		return nil
	}
	start := len(b.words)
	b.words = append(b.words, make([]uint64, (len(source.ordinals)+63)/64)...)
	mask := documentSet(b.words[start:])
	if len(b.translated) < len(b.grants.Sets) {
		b.translated = view.grants.appendSets(b.translated, b.grants)
	}
	for i := range b.grants.Sets {
		set, bySlot := &b.grants.Sets[i], b.translated[i]
		if int(source.slot) >= len(bySlot) || bySlot[source.slot].id != source.id || int(bySlot[source.slot].recentCount) < len(set.Recent) {
			if b.translator.work >= maxTranslatedDocuments {
				b.words, b.grants = b.words[:start], nil
				return nil
			}
			bySlot = extendSlice(slices.Clone(bySlot), int(source.slot)+1)
			bySlot[source.slot], b.translated[i] = b.translator.translateSet(set, source, bySlot[source.slot]), bySlot
			view.grants.storeSets(b.grants.Version, set.Principal, bySlot)
		}
		addRuns(mask, bySlot[source.slot].runs)
	}
	if b.locateOrdinals(view); len(b.unlocated.Ordinals) > 0 {
		addRuns(mask, b.translator.translateSet(&b.unlocated, source, translatedSet{}).runs)
	}
	for _, address := range b.getAddresses(sourceIndex) {
		mask.AddBit(uint32(address))
	}
	return mask
}

// getMask returns nil, or the mask of s.source if it pays for documentCount more documents.
func (s *planner) getMask(documentCount int) documentSet {
	s.unmaskedCount += documentCount
	if s.mask == nil && (s.masks.source != nil || s.masks.grants != nil) {
		s.mask = s.masks.buildMask(s.lookup.view, s.sourceIndex, s.unmaskedCount)
	}
	if s.filter.options.Candidates != nil && !s.isMaskNarrowed && s.unmaskedCount > len(s.source.ordinals) {
		s.narrowMask()
	}
	return s.mask
}

// narrowMask removes the documents outside Options.Candidates from the mask of s.source.
func (s *planner) narrowMask() {
	if s.isMaskNarrowed = true; s.mask == nil {
		s.mask.ResetFull(len(s.source.ordinals))
	}
	candidates, ordinals := documentSet(s.filter.options.Candidates.Words()), s.source.ordinals
	for i, word := range s.mask {
		var kept uint64
		for ; word != 0; word &= word - 1 {
			kept |= word & -word & -(candidates.LoadWord(int(ordinals[64*i+bits.TrailingZeros64(word)])) & 1)
		}
		s.mask[i] = kept
	}
}

// documentRange is the documents from first to end, which is exclusive.
type documentRange struct{ first, end uint32 }

// listReadableRanges returns increasing ranges of s.source that cover its mask, and start at multiples of 64. A further range
// costs as much as rangeCost of the workCount units that reading the whole segment takes. The result is valid until the next call.
func (s *planner) listReadableRanges(workCount, rangeCost int) []documentRange {
	documentCount := uint32(len(s.source.ordinals))
	if s.ranges = s.ranges[:0]; workCount < 2*rangeCost || s.getMask(workCount/4) == nil {
		s.ranges = append(s.ranges, documentRange{0, documentCount})
		return s.ranges
	}
	maxGap := uint32(int(documentCount) * rangeCost / workCount)
	for i, word := range s.mask {
		if word == 0 {
			continue
		}
		first, last := uint32(64*i), len(s.ranges)-1
		if last < 0 || first > s.ranges[last].end+maxGap {
			s.ranges, last = append(s.ranges, documentRange{first: first}), last+1
		}
		s.ranges[last].end = min(first+64, documentCount)
	}
	return s.ranges
}

// removeImplausible removes the documents of s.source that are dead or outside its mask.
func (s *planner) removeImplausible(documents documentSet) {
	if mask := s.getMask(documents.CountBits()); mask != nil {
		documents.RetainAll(mask)
	}
	if len(s.source.deleted) > 0 {
		s.source.removeDead(documents)
	}
}

// isPlausible reports whether a document of s.source is inside its mask and Options.Candidates.
func (s *planner) isPlausible(document uint32) bool {
	mask := s.getMask(1)
	return (mask == nil || mask.GetBit(document) != 0) && s.filter.isCandidate(s.source, document)
}

// selectPlausible removes the documents of s.source that are outside its mask, or outside Options.Candidates.
func (s *planner) selectPlausible(documents []pendingDocument) []pendingDocument {
	if s.filter.options.Candidates != nil && !s.isMaskNarrowed {
		documents = s.selectCandidates(documents)
	}
	mask, count := s.getMask(len(documents)), 0
	if mask == nil {
		return documents
	}
	for _, next := range documents {
		documents[count] = next
		count += mask.GetBit(next.document)
	}
	return documents[:count]
}
