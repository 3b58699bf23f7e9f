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
	// A merge of large segments runs on idle cycles, and its gain lasts, so a lookup pays for more of it.
	combinedBytesPerLookup = 1024
	// A large segment has at least 1/largeSegmentShare of the highest size of a merge.
	largeSegmentShare = 64
	// lookupsPerMergeCheck is the period of View.ClaimMergeCheck.
	lookupsPerMergeCheck = 4096
)

// lookupCounter counts the terms that queries have looked up in the views of an index.
type lookupCounter struct {
	count, checkedCount atomic.Uint64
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
	// A merge holds its inputs, its growing buffers and its output.
	const memoryPerInputByte = 4
	x.maxMergeBytes = int(min(byteCount/memoryPerInputByte, maxMergeBytes))
}

// planCostBasedMerge returns a merge that the lookups so far have paid for, or nil.
func (x *Index) planCostBasedMerge() *Merge {
	lookupCount := x.lookups.count.Load()
	if lookupCount == x.lastCheckedLookupCount {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(x.slots), func(m *member) bool { return m == nil || m.isMerging })
	slices.SortFunc(members, func(left, right *member) int { return cmp.Compare(left.segment.GetSize(), right.segment.GetSize()) })
	inputs := x.selectPaidInputs(members, lookupCount, mergedBytesPerLookup)
	if large := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.segment.GetSize() < x.maxMergeBytes/largeSegmentShare }); len(inputs) == 0 {
		inputs = x.selectPaidInputs(large, lookupCount, combinedBytesPerLookup)
	}
	if len(inputs) == 0 {
		x.lastCheckedLookupCount = lookupCount
		return nil
	}
	merge := &Merge{}
	for _, m := range inputs {
		merge.addInput(m)
	}
	return merge
}

// selectPaidInputs returns the first of members, whose savings since they were added would have exceeded the cost of their merge by most.
func (x *Index) selectPaidInputs(members []*member, lookupCount uint64, bytesPerLookup int) []*member {
	var byteCount, totalLookups, maxLookups, bestGain, bestCount int
	for i, m := range members[:min(len(members), maxMergeInputs)] {
		if byteCount += m.estimateLiveBytes(); byteCount > x.maxMergeBytes {
			break
		}
		lookups := int(lookupCount - m.firstLookupCount)
		totalLookups, maxLookups = totalLookups+lookups, max(maxLookups, lookups)
		if gain := (totalLookups-maxLookups)*bytesPerLookup - byteCount - mergeOverheadBytes; gain > bestGain {
			bestGain, bestCount = gain, i+1
		}
	}
	return members[:bestCount]
}
