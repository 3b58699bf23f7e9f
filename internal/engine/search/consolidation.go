package search

import (
	"cmp"
	"slices"
)

// A consolidation is a merge of similar segments into one of up to Index.maxMergeBytes, for a machine that has nothing else to do.
// The other sizes are shares of that limit.
const (
	maxConsolidatedInputs = 32
	// Each input has at least 1/minInputShare, and all together 1/minOutputShare.
	minInputShare, minOutputShare = 64, 4
	// A lookup pays for consolidatedBytesPerLookup, because idle cycles cost little.
	consolidatedBytesPerLookup = 1024
	// An index of largeIndexFactor times the limit is consolidated before its first search, whose machine may never be idle again.
	largeIndexFactor = 4
)

// IsLarge reports whether the index is worth preparing for searches that it has not had yet.
func (x *Index) IsLarge() bool {
	byteCount := 0
	for _, m := range x.slots {
		if m != nil {
			byteCount += m.estimateLiveBytes()
		}
	}
	return byteCount >= largeIndexFactor*x.maxMergeBytes
}

// PlanConsolidation is PlanMerge for the merges that only an idle machine should run.
func (x *Index) PlanConsolidation() *Merge {
	members := slices.DeleteFunc(slices.Clone(x.slots), func(m *member) bool {
		return m == nil || m.isMerging || m.estimateLiveBytes() < x.maxMergeBytes/minInputShare
	})
	slices.SortFunc(members, func(left, right *member) int { return cmp.Compare(left.estimateLiveBytes(), right.estimateLiveBytes()) })
	for isLarge := x.IsLarge(); len(members) > 1; members = members[1:] {
		if inputs := x.selectConsolidatedInputs(members, isLarge); len(inputs) > 0 {
			merge := &Merge{scorer: x.lookups.scorer.Load()}
			for _, m := range inputs {
				merge.addInput(m)
			}
			return merge
		}
	}
	return nil
}

// selectConsolidatedInputs returns as many of the first members as can be consolidated. None has over half of the output, so a byte is
// rewritten at most three times, and usually once.
func (x *Index) selectConsolidatedInputs(members []*member, isLarge bool) (inputs []*member) {
	var byteCount, totalLookups, maxLookups int
	for i, m := range members[:min(len(members), maxConsolidatedInputs)] {
		if byteCount += m.estimateLiveBytes(); byteCount > x.maxMergeBytes {
			break
		}
		lookups := int(x.lookups.count.Load() - m.firstLookupCount)
		totalLookups, maxLookups = totalLookups+lookups, max(maxLookups, lookups)
		if i > 1 && byteCount >= x.maxMergeBytes/minOutputShare && 2*m.estimateLiveBytes() <= byteCount {
			if inputs = members[:i+1]; !isLarge && (totalLookups-maxLookups)*consolidatedBytesPerLookup < byteCount {
				inputs = nil
			}
		}
	}
	return inputs
}
