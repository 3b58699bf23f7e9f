package search

import (
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/base/grant"
)

const (
	// A segment gets no mask if it has fewer than minMaskedDocuments, or than one in maskedShare of the view's. So the merges of
	// recent edits do not make searches translate the sets again.
	minMaskedDocuments, maskedShare = 64, 1024
	// A segment's mask costs as much as rejecting documentsPerMask documents later, and one more for each set.
	documentsPerMask = 4
	// Beyond maxCachedSets, the sets are seldom in the CPU cache, and each costs documentsPerColdSet more.
	maxCachedSets, documentsPerColdSet = 32, 7
	// ordinalsPerRejection single ordinals are added to the masks for the cost of rejecting one document.
	ordinalsPerRejection = 8
	// One search translates sets for maxTranslatedDocuments at most. The next search continues.
	maxTranslatedDocuments = 1 << 22
	// postingsPerListedDocument is the number of postings that can be searched for the cost of
	// locating one document and probing the terms in it.
	postingsPerListedDocument = 32
	minListedDocuments        = 8
	// Beyond maxListedDocuments, the cached sets cost less than locating each document.
	maxListedDocuments = 1024
)

// maskBuilder turns a user's grants into masks, which are the documents of a segment that the user may be able to read.
//
// It finds an ordinal by the index's current locations, which are ahead of the view. A document that is live in the view and
// elsewhere by now has been deleted from its segment since, or that segment has left the index. listChanged covers both.
type maskBuilder struct {
	source grant.Source    // nil once it has been asked
	grants *grant.Snapshot // nil if there are no masks
	// locations are the sorted current ones of grants.Ordinals, if isLocated.
	locations  []packedLocation
	isLocated  bool
	listed     []uint32  // of all segments
	masks      viewMasks // valid if hasMasks
	hasMasks   bool
	translated []*translatedSet // a buffer
	translator setTranslator
}

func (b *maskBuilder) reset(source grant.Source) {
	b.source, b.grants, b.locations, b.isLocated, b.listed, b.hasMasks, b.translator.work = source, nil, b.locations[:0], false, b.listed[:0], false, 0
}

func (b *maskBuilder) getGrants() *grant.Snapshot {
	if b.source != nil {
		b.grants, b.source = b.source.GetGrants(), nil
	}
	return b.grants
}

// findLocations returns the locations of b.grants.Ordinals that are in source, in increasing order.
func (b *maskBuilder) findLocations(view *View, source *snapshot) []packedLocation {
	if !b.isLocated {
		for _, ordinal := range b.grants.Ordinals {
			b.locations = append(b.locations, view.locations.loadPacked(Ordinal(ordinal)))
		}
		slices.Sort(b.locations)
		b.locations, b.isLocated = slices.Compact(b.locations), true
	}
	first := packLocation(source.slot, 0)
	start, _ := slices.BinarySearch(b.locations, first)
	end, _ := slices.BinarySearch(b.locations, first+packedLocation(len(source.ordinals)))
	return b.locations[start:end]
}

// listChanged returns the documents of s that have been deleted since its view. It must follow the reading of the locations
// that it completes. isValid is false if locations say nothing about s.
func (s *snapshot) listChanged() (documents []uint32, isValid bool) {
	if latest := s.latestDeleted.Load(); latest != nil {
		documents = (*latest)[len(s.deleted):]
	}
	return documents, !s.isDetached.Load() && s.slot <= maxPackedSlot && len(s.ordinals) < 1<<documentBits
}

// listDocuments returns increasing documents of source that include all readable ones. It must follow a true result of listsAll.
func (b *maskBuilder) listDocuments(view *View, source *snapshot) (_ []uint32, isValid bool) {
	start := len(b.listed)
	for _, location := range b.findLocations(view, source) {
		b.listed = append(b.listed, location.getDocument())
	}
	changed, isValid := source.listChanged()
	if !isValid {
		return nil, false
	}
	b.listed = append(b.listed, changed...)
	slices.Sort(b.listed[start:])
	return slices.Compact(b.listed[start:]), true
}

// listsAll reports whether b.grants.Ordinals has all readable documents, and probing them costs less than searching postingCount postings.
func (b *maskBuilder) listsAll(postingCount int) bool {
	maxCount := min(postingCount/postingsPerListedDocument, maxListedDocuments)
	if maxCount < minListedDocuments || b.getGrants() == nil {
		return false
	}
	maxCount -= len(b.grants.Ordinals)
	for _, set := range b.grants.Sets {
		if maxCount -= len(set.Ordinals) + len(set.Recent); set.Bitmap != nil || b.isLocated {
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
	return true
}

// selectListedSegments returns those of segments that may have a readable document, if the user reads too few for most to have one.
// Otherwise it returns all.
func (s *planner) selectListedSegments(segments []snapshot) []snapshot {
	const minSegmentCount, listedPerSegment = 8, 2
	view := s.lookup.view
	if len(view.segments) < minSegmentCount || !s.masks.listsAll(listedPerSegment*postingsPerListedDocument*len(view.segments)) {
		return segments
	}
	s.listedSegments = s.listedSegments[:0]
	for i := range segments {
		if listed, isValid := s.masks.listDocuments(view, &segments[i]); !isValid || len(listed) > 0 {
			s.listedSegments = append(s.listedSegments, segments[i])
		}
	}
	return s.listedSegments
}

// estimateMaskCost returns the number of documents that can be rejected for the cost of one segment's mask.
func (b *maskBuilder) estimateMaskCost(view *View) int {
	setCount := len(b.grants.Sets)
	return documentsPerMask + setCount + documentsPerColdSet*max(setCount-maxCachedSets, 0) + len(b.grants.Ordinals)/(ordinalsPerRejection*len(view.segments))
}

func (v *View) isMasked(source *snapshot) bool {
	return uint64(source.documentCount) >= max(minMaskedDocuments, v.counts.Documents/maskedShare)
}

// buildMasks sets b.masks for all segments at once, which reads each set in one sequential pass. It sets b.grants to nil if that takes too long.
func (b *maskBuilder) buildMasks(view *View) {
	b.translated = view.grants.appendSets(b.translated[:0], b.grants)
	defer clear(b.translated)
	for _, translated := range b.translated[:min(len(b.translated), maxCachedSets)] {
		translated.prefetch()
	}
	b.masks.reset(view)
	b.masks.addOrdinals(b.grants.Ordinals, view)
	for i, translated := range b.translated {
		if set := &b.grants.Sets[i]; translated.recentCount < len(set.Recent) || !translated.addTo(&b.masks) {
			if b.translator.work >= maxTranslatedDocuments {
				b.grants = nil
				return
			}
			translated = b.translator.translateSet(set, view, translated)
			view.grants.storeSet(b.grants.Version, set.Principal, translated)
			translated.addTo(&b.masks)
		}
	}
	b.hasMasks = true
}

// buildMask returns the mask of a segment, or nil if there is none or it costs more than rejecting documentCount documents.
func (b *maskBuilder) buildMask(view *View, sourceIndex uint32, documentCount int) documentSet {
	source := &view.segments[sourceIndex]
	if !view.isMasked(source) {
		return nil
	}
	if !b.hasMasks && documentCount >= documentsPerMask && b.getGrants() != nil && documentCount >= b.estimateMaskCost(view) {
		b.buildMasks(view)
	}
	if !b.hasMasks {
		return nil
	}
	mask := b.masks.getMask(source.slot)
	changed, isValid := source.listChanged()
	if !isValid {
		return nil
	}
	for _, document := range changed {
		mask.AddBit(document)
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
	for i, mask := 0, s.mask; i < len(mask); i++ {
		if mask[i] == 0 {
			continue
		}
		first, last := uint32(64*i), len(s.ranges)-1
		for i+1 < len(mask) && mask[i+1] != 0 {
			i++
		}
		if last < 0 || first > s.ranges[last].end+maxGap {
			s.ranges, last = append(s.ranges, documentRange{first: first}), last+1
		}
		s.ranges[last].end = min(uint32(64*i+64), documentCount)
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
