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
	// lookupsPerMergeCheck is the period of View.ClaimMergeCheck.
	lookupsPerMergeCheck = 4096
)

// lookupCounter counts the terms that queries have looked up in the views of an index.
type lookupCounter struct {
	count, checkedCount atomic.Uint64
	isDerivationClaimed atomic.Bool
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

// planCostBasedMerge returns the merge of the smallest segments whose savings since they were added would
// have exceeded its cost by most, or nil if there is none.
func (x *Index) planCostBasedMerge() *Merge {
	lookupCount := x.lookups.count.Load()
	if lookupCount == x.lastCheckedLookupCount {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(x.slots), func(m *member) bool { return m == nil || m.isMerging })
	slices.SortFunc(members, func(left, right *member) int { return cmp.Compare(left.segment.GetSize(), right.segment.GetSize()) })
	var byteCount, totalLookups, maxLookups, bestGain, bestCount int
	for i, m := range members[:min(len(members), maxMergeInputs)] {
		if byteCount += m.estimateLiveBytes(); byteCount > x.maxMergeBytes {
			break
		}
		lookups := int(lookupCount - m.firstLookupCount)
		totalLookups, maxLookups = totalLookups+lookups, max(maxLookups, lookups)
		if gain := (totalLookups-maxLookups)*mergedBytesPerLookup - byteCount - mergeOverheadBytes; gain > bestGain {
			bestGain, bestCount = gain, i+1
		}
	}
	if bestCount == 0 {
		x.lastCheckedLookupCount = lookupCount
		return nil
	}
	merge := &Merge{}
	for _, m := range members[:bestCount] {
		merge.addInput(m)
	}
	return merge
}
