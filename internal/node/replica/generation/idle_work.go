package generation

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/load/pressure"
)

// A busy machine has no cycles for the work that would make its searches cheaper, so an idle one does that ahead of them.
const (
	// A machine is idle once minIdleShare of its cores have been free for minIdleIntervals maintenances, without a load or a build.
	minIdleShare, minIdleIntervals = 0.5, 4
	// An index with fewer documents is not checked.
	minConsolidatedDocuments = 1024
	// The free part of the disk must be 1/spareDiskDivisor, or maxSpareDiskBytes.
	spareDiskDivisor, maxSpareDiskBytes = 8, 2 << 30
)

func (x *Indexer) isIdle() bool { return x.idleIntervalCount.Load() >= minIdleIntervals }

// mayConsolidate is false if the replaced files would take space that others need. They stay until a sweep, and while a peer copies them.
func (ix *Index) mayConsolidate() bool {
	x := ix.indexer
	space := x.Pressure.GetState().Space
	return space.GetBuildBytes() >= min(space.TotalBytes/spareDiskDivisor, maxSpareDiskBytes) && !x.listings.hasListing(ix) && !ix.isBlocked(consolidationClass)
}

// startIdleWork consolidates the segments of indexes, the largest first, and then derives the impact maps of the large ones.
func (x *Indexer) startIdleWork(indexes []*Index, endsLoads bool) {
	isBuilding := slices.ContainsFunc(indexes, func(ix *Index) bool { return !ix.GetSettings().Ready && !ix.GetSettings().Paused })
	if !endsLoads || isBuilding || x.isMemoryExhausted.Load() ||
		x.Pressure.GetState().FreeCoreCount < minIdleShare*float64(pressure.GetBudgetCoreCount()) {
		x.idleIntervalCount.Store(0)
		return
	} else if x.idleIntervalCount.Add(1); !x.isIdle() {
		return
	}
	var candidates []*orgIndex
	countDocuments := func(o *orgIndex) uint64 { return o.published.Load().index.CountDocuments() }
	for _, ix := range indexes {
		if !ix.mayConsolidate() {
			continue
		}
		for _, o := range ix.getOrgIndexes() {
			if countDocuments(o) >= minConsolidatedDocuments && o.published.Load().isComplete {
				candidates = append(candidates, o)
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *orgIndex) int { return cmp.Compare(countDocuments(b), countDocuments(a)) })
	for _, o := range candidates {
		slotCount := x.scheduler.countFreeSlots(consolidationClass)
		if slotCount <= 0 {
			return
		}
		o.mutex.Lock()
		merge, isLarge := o.index.PlanConsolidation(), o.index.IsLarge()
		if merge != nil {
			o.index.FinishMerge(merge)
		}
		o.mutex.Unlock()
		for i := 0; merge != nil && i < slotCount; i++ {
			o.owner.submitJob(job{class: consolidationClass, flow: o.org.Name, run: o.consolidateSegments})
		}
		if merge == nil && isLarge && slotCount == x.scheduler.getLimit(consolidationClass) {
			o.startDerivation(true)
		}
	}
}

// consolidateSegments ends when no consolidation is due, or the machine is no longer idle.
func (o *orgIndex) consolidateSegments() {
	for ix := o.owner; ix.indexer.isIdle() && ix.context.Err() == nil && ix.mayConsolidate(); {
		pinned := ix.files.pinFiles()
		o.mutex.Lock()
		merge := o.index.PlanConsolidation()
		o.mutex.Unlock()
		if merge == nil {
			pinned.release()
			return
		} else if !o.runMerge(merge, pinned) {
			return
		}
	}
}
