package search

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Each segment adds a few cache misses to each term of each query. So segments are also merged once
// that has cost as much as their merge would: an organization that is searched often ends up with few,
// and one that is not is never rewritten for it.
const (
	// mergedBytesPerLookup bytes are merged in the time that one term costs in one further segment.
	mergedBytesPerLookup = 64
	// mergeOverheadBytes stands for the fixed cost of a merge.
	mergeOverheadBytes = 128 << 10
	// A lookup pays for combinedBytesPerLookup of a large merge, which runs on idle cycles. Its inputs have at least 1/largeInputShare of
	// Index.maxMergeBytes each, and 1/largeOutputShare together. None has over two thirds, so it rewrites a byte at most four times.
	combinedBytesPerLookup            = 1024
	largeInputShare, largeOutputShare = 64, 4
	// lookupsPerMergeCheck is the period of View.ClaimMergeCheck.
	lookupsPerMergeCheck = 4096
)

// lookupCounter counts the terms that queries have looked up in the views of an index.
type lookupCounter struct {
	count, checkedCount atomic.Uint64
	// These are for ClaimDerivation and InheritMapDemand.
	isDerivationClaimed, hasInheritedDemand atomic.Bool
	// scorer is that of the last ranked search, or nil. Merges compute their impacts for it.
	scorer atomic.Pointer[analysis.ScorerConfig]
}

// ClaimMergeCheck reports, to one caller, that queries alone may have made a merge of the index due.
func (v *View) ClaimMergeCheck() bool {
	count, checkedCount := v.lookups.count.Load(), v.lookups.checkedCount.Load()
	return count >= checkedCount+lookupsPerMergeCheck && v.lookups.checkedCount.CompareAndSwap(checkedCount, count)
}

// LimitMergeMemory keeps the merges that only make queries cheaper within about byteCount of memory.
func (x *Index) LimitMergeMemory(byteCount int64) {
	// A merge holds its inputs, its output, and the positions of the most frequent term.
	const memoryPerInputByte = 3
	x.maxMergeBytes = int(min(byteCount/memoryPerInputByte, maxMergeBytes))
}

// planCostBasedMerge returns a merge that the lookups so far have paid for, or nil.
func (x *Index) planCostBasedMerge() *Merge {
	lookupCount := x.lookups.count.Load()
	if lookupCount == x.lastCheckedLookupCount {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(x.slots), func(m *member) bool { return m == nil || m.isMerging.Load() })
	slices.SortFunc(members, func(left, right *member) int { return cmp.Compare(left.segment.GetSize(), right.segment.GetSize()) })
	for first, m := range members {
		if first > 0 && !x.isLargeInput(m) {
			continue
		} else if merge := x.planPaidMerge(members[first:], lookupCount); merge != nil {
			return merge
		}
	}
	x.lastCheckedLookupCount = lookupCount
	return nil
}

func (x *Index) isLargeInput(m *member) bool {
	return m.estimateLiveBytes() >= x.maxMergeBytes/largeInputShare
}

// planPaidMerge returns the merge of the first of members whose savings since they were added would have exceeded its cost by most, or nil.
func (x *Index) planPaidMerge(members []*member, lookupCount uint64) *Merge {
	var byteCount, totalLookups, maxLookups, bestGain, bestCount int
	var isBestLarge bool
	for i, m := range members[:min(len(members), maxMergeInputs)] {
		if byteCount += m.estimateLiveBytes(); byteCount > x.maxMergeBytes {
			break
		}
		lookups, bytesPerLookup := int(lookupCount-m.firstLookupCount), mergedBytesPerLookup
		totalLookups, maxLookups = totalLookups+lookups, max(maxLookups, lookups)
		isLarge := x.isLargeInput(members[0]) && byteCount > x.maxMergeBytes/largeOutputShare && 3*m.estimateLiveBytes() <= 2*byteCount
		if isLarge {
			bytesPerLookup = combinedBytesPerLookup
		}
		if gain := (totalLookups-maxLookups)*bytesPerLookup - byteCount - mergeOverheadBytes; gain > bestGain {
			bestGain, bestCount, isBestLarge = gain, i+1, isLarge
		}
	}
	if bestCount == 0 {
		return nil
	}
	merge := &Merge{IsDeferrable: isBestLarge}
	for _, m := range members[:bestCount] {
		merge.addInput(m)
	}
	return merge
}
