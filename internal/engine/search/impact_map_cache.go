package search

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// A segment gets impact maps once searches would have read scansPerDerivation whole ones. About 250 paragraphs do that, and
	// lose about a third as much time as the derivation takes.
	scansPerDerivation = 1024
	// A segment with fewer positions is soon merged, or has short lists.
	minMappedPositions = 1 << 18
	// The limit of all maps leaves room for those of two generations.
	mapBytesPerTableByte = 2
)

// mapState is the part of a membership that concerns its impact maps.
type mapState struct {
	maps atomic.Pointer[segment.ImpactMaps]
	// unmappedReadCount is the pairs of a term and a document for which searches have lacked maps,
	// since they were last refused or evicted. A merge inherits it.
	unmappedReadCount atomic.Int64
	wasDemanded       atomic.Bool
	// These are values of impactMapCache.refusalCount: at the last use of maps, and after the last refusal to derive them.
	lastUse, lastRefusal atomic.Uint64
}

// impactMapCache bounds the memory of all impact maps. They belong to their memberships, so the garbage collector frees those of a
// dropped index. A cache that decides on admission after the derivation would repeat that work for the segments that it refuses.
var impactMapCache struct {
	mutex        sync.Mutex
	owners       []weak.Pointer[membership]
	refusalCount atomic.Uint64
}

// sumImpactMapBytes first drops the maps of the segments that have left their index, or that no search has used since minLastUse.
func sumImpactMapBytes(minLastUse uint64) (byteCount uint64) {
	c := &impactMapCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.owners = slices.DeleteFunc(c.owners, func(pointer weak.Pointer[membership]) bool {
		owner := pointer.Value()
		if owner == nil {
			return true
		} else if owner.isDetached.Load() || owner.lastUse.Load() < minLastUse {
			owner.unmappedReadCount.Store(0)
			owner.maps.Store(nil)
			return true
		}
		byteCount += uint64(owner.maps.Load().GetSize())
		return false
	})
	return byteCount
}

// findImpactMaps returns those of s.source, or nil.
func (s *planner) findImpactMaps() *segment.ImpactMaps {
	maps := s.source.maps.Load()
	// The impacts of another scorer are looser bounds than the sums of positions.
	if maps == nil || !s.source.segment.HasImpactsOf(&s.query.Scheme.Scorer) {
		return nil
	}
	if now := impactMapCache.refusalCount.Load(); s.source.lastUse.Load() != now {
		s.source.lastUse.Store(now)
	}
	return maps
}

// recordUnmappedScan accounts for a search of s.lists in documents of s.source.
func (s *planner) recordUnmappedScan(documents documentSet) {
	if s.source.maps.Load() != nil {
		return
	}
	listCount := 0
	for _, list := range s.lists {
		if s.source.segment.NeedsChunkMap(list.Postings) {
			listCount++
		}
	}
	s.source.unmappedReadCount.Add(int64(listCount * documents.CountBits()))
}

func (v *View) isMappingDue(s snapshot) bool {
	scorer := v.lookups.scorer.Load()
	return s.segment.GetPositionCount() >= minMappedPositions && s.unmappedReadCount.Load() >= scansPerDerivation*int64(s.documentCount) && s.maps.Load() == nil &&
		!s.isDetached.Load() && (scorer == nil || s.segment.HasImpactsOf(scorer))
}

// HasImpactMaps reports whether most documents are in segments that have maps.
func (v *View) HasImpactMaps() bool {
	mappedCount := uint64(0)
	for _, s := range v.segments {
		if s.maps.Load() != nil {
			mappedCount += uint64(s.documentCount)
		}
	}
	return 2*mappedCount > v.counts.Documents
}

// DemandImpactMaps makes the maps of each segment due without any search, but not again after a refusal or an eviction.
func (v *View) DemandImpactMaps() {
	for _, s := range v.segments {
		if !s.wasDemanded.Swap(true) {
			s.unmappedReadCount.Add(scansPerDerivation * int64(s.documentCount))
		}
	}
}

// ClaimDerivation reports whether DeriveImpactMaps has any work, to one caller until that has returned.
func (v *View) ClaimDerivation() bool {
	return slices.ContainsFunc(v.segments, v.isMappingDue) && !v.lookups.isDerivationClaimed.Swap(true)
}

// DeriveImpactMaps makes long queries cheaper in the segments whose searches have repaid that, in all views that have them. It calls
// checkpoint about every millisecond, and stops at its first error. A damaged segment causes a *segment.CorruptionError.
func (v *View) DeriveImpactMaps(checkpoint func() error) error {
	defer v.lookups.isDerivationClaimed.Store(false)
	due := slices.DeleteFunc(slices.Clone(v.segments), func(s snapshot) bool { return !v.isMappingDue(s) })
	// A long query needs all chunk tables, and they take a hundredth of the time.
	for _, s := range due {
		if err := s.segment.Read(func() error {
			v.loadChunkTable(&s)
			return checkpoint()
		}); err != nil {
			return err
		}
	}
	for _, s := range due {
		if s.isDetached.Load() {
			continue
		} else if limit := mapBytesPerTableByte * chunkCache.GetMaximum(); sumImpactMapBytes(0) >= limit && sumImpactMapBytes(s.lastRefusal.Load()) >= limit {
			s.unmappedReadCount.Store(0)
			s.lastRefusal.Store(impactMapCache.refusalCount.Add(1))
		} else if err := s.deriveImpactMaps(checkpoint); err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshot) deriveImpactMaps(checkpoint func() error) error {
	maps, err := s.segment.NewImpactMaps(checkpoint)
	c := &impactMapCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && s.maps.CompareAndSwap(nil, maps) {
		s.lastUse.Store(c.refusalCount.Load())
		c.owners = append(c.owners, weak.Make(s.membership))
	}
	return err
}
