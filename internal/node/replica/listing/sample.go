package listing

import (
	"math/bits"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// The sample with a shift of s has each ordinal with a probability of 2^-s, and contains those with higher shifts.

// A sorted page takes its cutoff from sampledPerHit matches for each hit.
const sampledPerHit = 32

// getMinSampleSize returns the number of matches that suffice for the counts and for the cutoff of a sort, or 0 if all are needed.
func (l *matchList) getMinSampleSize(limit int) int {
	request, size := l.Request, int(l.Request.MinSampleSize)
	if request.GroupBy != "" || request.CountTotal && size == 0 {
		return 0
	} else if request.Sort != nil {
		return max(size, sampledPerHit*limit)
	}
	return size
}

// retainSample removes the documents outside the sample with endShift. They must be inside that with firstShift.
func retainSample(documents *bitset.BitSet, firstShift, endShift int) {
	for i, words := 0, documents.Words(); i < len(words); i++ {
		for shift := firstShift; shift < endShift && words[i] != 0; shift++ {
			// This is the generator SplitMix64.
			random := uint64(64*i+shift+1) * 0x9e3779b97f4a7c15
			random = (random ^ random>>30) * 0xbf58476d1ce4e5b9
			random = (random ^ random>>27) * 0x94d049bb133111eb
			words[i] &= random ^ random>>31
		}
	}
}

// checkMatches leaves the accepted matches, and adds those to l.accepted.
func (l *matchList) checkMatches() {
	l.retainAccepted()
	l.accepted.InPlaceUnion(&l.matches)
}

// checkSample checks ever larger samples of l.matches, until minSize are in l.accepted. It leaves the others in l.unchecked.
func (l *matchList) checkSample(minSize int) (shift int) {
	// An attempt aims for a margin, and one that would check over a quarter of the documents checks all.
	const margin, minShift = 1.5, 2
	l.matches.CopyFull(&l.unchecked)
	l.matches.CopyFull(&l.accepted)
	l.accepted.ClearAll()
	for shift = bits.Len(l.matches.Count()/uint(margin*float64(minSize))) - 1; ; {
		if shift < minShift {
			shift = 0
		}
		l.unchecked.CopyFull(&l.matches)
		retainSample(&l.matches, 0, shift)
		l.unchecked.InPlaceDifference(&l.matches)
		l.checkMatches()
		count := int(l.accepted.Count())
		if shift == 0 || count >= minSize || l.err != nil {
			return shift
		}
		shift -= bits.Len(uint(margin * float64(minSize) / float64(count+1)))
	}
}

// selectSample sets l.matches to the smallest sample of l.accepted, which is that with checkedShift, that has minSize documents.
// So the shift, which a user can infer, does not depend on the documents that the user may not read.
func (l *matchList) selectSample(checkedShift, minSize int) (shift int) {
	smaller := &l.undecided
	l.accepted.CopyFull(smaller)
	for shift = checkedShift; ; shift++ {
		smaller.CopyFull(&l.matches)
		if retainSample(smaller, shift, shift+1); int(smaller.Count()) < minSize {
			return shift
		}
	}
}

// scaleCounts turns the counts of the sample with shift into estimates.
func scaleCounts(answer *pb.SearchResponse, shift int) {
	answer.Total, answer.IsSampled = answer.Total<<shift, shift > 0
	for _, facet := range answer.Facets {
		for i := range facet.Counts {
			facet.Counts[i] <<= shift
		}
	}
	for _, ranges := range answer.RangeCounts {
		for key := range ranges.Counts {
			ranges.Counts[key] <<= shift
		}
	}
}

// completeMatches sets l.matches to all that can be on the page. With a sort, those are the ones up to the last key of the page
// of l.accepted. So one column is read for all of l.unchecked, and those of the filter and the permissions only for a few.
func (l *matchList) completeMatches(limit int) {
	if sort := l.Request.Sort; sort != nil && l.unchecked.Any() {
		f := l.newPageFiller(sort, 0, nil, limit)
		parts, order, ties := newKeyColumn(l.Documents, f.name, &f.order, 0), f.order.GetPartOrder(0), &f.ties[0]
		l.accepted.CopyFull(&l.matches)
		if afterKey := l.Request.After.GetSortKey(); afterKey != nil {
			if sort.Then != nil {
				afterKey, _ = attribute.SplitSortKeys(afterKey)
			}
			f.removeUpTo(parts, order, order.GetRank(f.order.CutKeyPart(afterKey, 0)), &l.matches, ties)
		}
		f.removeUpTo(parts, order, f.selectRank(parts, order, &l.matches, limit), &l.unchecked, ties)
		l.undecided.CopyFull(&l.unchecked)
		l.unchecked.InPlaceUnion(ties)
	}
	l.unchecked.CopyFull(&l.matches)
	l.checkMatches()
	l.accepted.CopyFull(&l.matches)
}
