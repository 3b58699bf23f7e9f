package search

import "time"

// Impacts that were computed for another scorer are loose bounds. A segment is rewritten with new ones once the searches of one
// period have spent as much on it as the rewrite costs. An organization with few queries never gets there, however long it exists.
const (
	rewritePeriod = 2 * time.Minute
	// workPerRewrittenPosition is the cost of the rewrite for each position, in the units of a workmeter.Meter.
	workPerRewrittenPosition = 8
	// workPerEvaluatedTerm is the cost of scoring one term in one document.
	workPerEvaluatedTerm = 128
	// A smaller segment is soon merged again, and its lists are short.
	minRewrittenDocuments = 128
)

// searchLoad is the work that searches had spent on one segment at startTime.
type searchLoad struct {
	startTime time.Time
	startWork int64
}

func (s *planner) addSegmentWork(sourceIndex uint32, work int) {
	s.segmentWork[int(sourceIndex)-s.lookup.firstSource] += work
}

// recordSegmentWork ends the accounting of a pass.
func (s *planner) recordSegmentWork() {
	scorer := &s.query.Scheme.Scorer
	if last := &s.lookup.view.lookups.scorer; last.Load() != scorer {
		last.Store(scorer)
	}
	for i := range s.plans {
		plan := &s.plans[i]
		work := &s.segmentWork[int(plan.sourceIndex)-s.lookup.firstSource]
		if *work <= 0 {
			continue
		}
		if !plan.source.segment.HasImpactsOf(scorer) {
			plan.source.searchWork.Add(int64(*work))
		}
		*work = 0 // A segment can have several plans.
	}
}

// planImpactsRewrite returns the rewrite of a segment whose searches have repaid new impacts, or nil.
func (x *Index) planImpactsRewrite() *Merge {
	now, scorer := time.Now(), x.lookups.scorer.Load()
	for _, m := range x.slots {
		if m == nil || m.isMerging || scorer == nil || m.segment.HasImpactsOf(scorer) || m.live.Documents < minRewrittenDocuments ||
			m.estimateLiveBytes() > x.maxMergeBytes {
			continue
		}
		work := m.searchWork.Load()
		periodCount := max(float64(now.Sub(m.load.startTime))/float64(rewritePeriod), 1)
		if float64(work-m.load.startWork) > periodCount*workPerRewrittenPosition*float64(m.segment.GetPositionCount()) {
			merge := &Merge{}
			merge.addInput(m)
			return merge
		}
		if periodCount > 1 {
			m.load = searchLoad{now, work}
		}
	}
	return nil
}
