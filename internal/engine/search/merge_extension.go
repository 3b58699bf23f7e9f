package search

import (
	"time"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// An extended segment is twice as large, and a search reads a small part of the positions that it otherwise would. So a
// segment is extended once the searches of one period have spent as much on its positions as the rewrite costs.
// An organization with few queries never gets there, however long it exists. The same rewrite recomputes the impacts of a segment
// that is now searched with another scorer.
const (
	extensionPeriod = 2 * time.Minute
	// workPerExtendedPosition is the cost of the rewrite for each position, in the units of a workmeter.Meter.
	workPerExtendedPosition = 32
	// workPerEvaluatedTerm is the cost of scoring one term in one document.
	workPerEvaluatedTerm = 128
	// A smaller segment is soon merged again, and its lists are short.
	minExtendedDocuments = 128
	// An extended segment takes at most maxExtendedSizeRatio times Index.maxMergeBytes, which is below the limit of any segment.
	maxExtendedSizeRatio = 3
)

// searchLoad is the work that searches have spent on one segment since startTime.
type searchLoad struct {
	startTime time.Time
	startWork int64
	// startLookupCount is that of the whole index.
	startLookupCount uint64
}

func (s *planner) addSegmentWork(sourceIndex uint32, work int) {
	s.segmentWork[int(sourceIndex)-s.lookup.firstSource] += work
}

// recordSegmentWork ends the accounting of a pass. Prefixes use no chunk lists, so they do not count.
func (s *planner) recordSegmentWork() {
	scorer := &s.query.Scheme.Scorer
	if last := &s.lookup.view.lookups.scorer; last.Load() != scorer {
		last.Store(scorer)
	}
	for i, work := range s.segmentWork {
		if source := &s.lookup.view.segments[s.lookup.firstSource+i]; work > 0 && len(s.query.Prefixes) == 0 && source.gainsByRewrite(scorer) {
			source.searchWork.Add(int64(work))
		}
	}
}

// gainsByRewrite takes a nil scorer if there has been no search.
func (s *snapshot) gainsByRewrite(scorer *analysis.ScorerConfig) bool {
	return !s.segment.IsExtended() || scorer != nil && !s.segment.HasImpactsOf(scorer)
}

// planExtension returns the rewrite of a segment whose searches have repaid its extension, or nil.
func (x *Index) planExtension() *Merge {
	now := time.Now()
	for _, m := range x.slots {
		if m == nil || m.isMerging || !m.gainsByRewrite(x.lookups.scorer.Load()) || m.live.Documents < minExtendedDocuments ||
			m.estimateLiveBytes() > x.maxMergeBytes || !x.canExtend(m) {
			continue
		}
		work := m.searchWork.Load()
		periodCount := max(float64(now.Sub(m.load.startTime))/float64(extensionPeriod), 1)
		if float64(work-m.load.startWork) > periodCount*workPerExtendedPosition*float64(m.segment.GetPositionCount()) {
			x.extendedLookupRate = m.getLookupRate(x, now)
			merge := &Merge{isExtended: true}
			merge.addInput(m)
			return merge
		}
		if periodCount > 1 {
			m.load = searchLoad{now, work, x.lookups.count.Load()}
		}
	}
	return nil
}

// canExtend reports whether the extended segment of members is small enough. Its chunk lists grow with the overlap of the
// chunks, by up to 2 bytes for each token of each chunk.
func (x *Index) canExtend(members ...*member) bool {
	byteCount := 0
	for _, m := range members {
		byteCount += m.estimateLiveBytes() + 2*int(m.live.ChunkTokens) + int(m.segment.GetPositionCount())/2
	}
	return byteCount <= maxExtendedSizeRatio*x.maxMergeBytes
}

// getLookupRate returns the lookups a second of x since the start of m.load.
func (m *member) getLookupRate(x *Index, now time.Time) float64 {
	return float64(x.lookups.count.Load()-m.load.startLookupCount) / max(now.Sub(m.load.startTime).Seconds(), 1)
}

// keepsExtension reports whether most positions of merge are in extended segments, which have had at least a
// quarter of the queries a second that caused the last extension.
func (x *Index) keepsExtension(merge *Merge) bool {
	now, balance := time.Now(), 0
	for _, m := range merge.members {
		if m.segment.IsExtended() && 4*m.getLookupRate(x, now) > x.extendedLookupRate {
			balance += int(m.segment.GetPositionCount())
		} else {
			balance -= int(m.segment.GetPositionCount())
		}
	}
	return balance > 0 && x.canExtend(merge.members...)
}
