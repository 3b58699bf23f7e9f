package search

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/engine/workmeter"
)

// A long query in a large index scans its segments on several cores, as far as those are idle. Helpers only bound documents.
// The search's own goroutine evaluates them, so Options.Accept is never called concurrently.
const (
	maxHelperCount = 3
	// A helper cannot raise the threshold, so the search first scans 1/unsharedShare of the positions alone.
	unsharedShare = 16
	// A further helper needs positionsPerScanner for each goroutine, which take over a millisecond. Waking it costs a tenth of that.
	positionsPerScanner = 1 << 27
)

// HelperStarter calls scan on another goroutine and returns true, if a core is idle. scan must end soon once keepsCore returns false.
type HelperStarter func(scan func(keepsCore func() bool)) bool

var errCoreLost = errors.New("another search needs the helper's core")

// scanResult is the outcome of a helper's scan of one segment.
type scanResult struct {
	plan      *segmentPlan
	documents []pendingDocument
	work      int
	err       error
}

// sharedScan distributes segments among a search and its helpers. A plan belongs to the goroutine that has taken it.
type sharedScan struct {
	mutex sync.Mutex
	// returned is signaled with each result.
	returned sync.Cond
	// plans are those that nobody has taken, and positionCount is that of their segments.
	plans         []*segmentPlan
	positionCount int
	// Helpers start once positionCount has fallen to maxSharedPositionCount.
	maxSharedPositionCount int
	// helperCount includes the helpers that have not started yet, and scanningCount only those that have a plan.
	helperCount, scanningCount int
	results                    []scanResult
	// These are the search's latest values.
	threshold  float64
	candidates *bitset.BitSet
}

// deferScan reports whether the scan of the current plan is left to scanDeferred.
func (s *chunkScanner) deferScan() bool {
	// Only the first scans find a threshold, and the plans of one segment share their mask.
	if !s.mayDefer || s.collector.threshold == 0 || len(s.branchLists) > 0 {
		return false
	}
	s.getMask(len(s.source.ordinals))
	s.deferred = append(s.deferred, s.segmentPlan)
	return true
}

// canShareScans reports whether a helper would have enough to do.
func (l *Lookup) canShareScans() bool {
	return l.StartHelper != nil && l.view.counts.ChunkTokens >= 2*uint64(l.positionsPerScanner)
}

// scanDeferred searches the plans that deferScan has kept. No helper reads them after it has returned.
func (s *chunkScanner) scanDeferred() error {
	if len(s.deferred) == 0 {
		return nil
	}
	shared := &sharedScan{}
	for _, plan := range s.deferred {
		shared.addPlanLocked(plan)
	}
	shared.maxSharedPositionCount = shared.positionCount - shared.positionCount/unsharedShare
	clear(s.deferred)
	s.deferred, shared.returned.L = s.deferred[:0], &shared.mutex
	defer shared.stopHelpers()
	for {
		plan, results, needsHelper := shared.takeWork(s.planner)
		if plan == nil && len(results) == 0 {
			return nil
		} else if needsHelper {
			s.startHelper(shared)
		}
		for _, result := range results {
			s.segmentPlan = result.plan
			s.addSegmentWork(s.sourceIndex, result.work)
			if err := cmp.Or(result.err, s.lookup.AddWork(result.work), s.proposeDocuments(result.documents)); err != nil {
				return err
			}
		}
		if s.segmentPlan = plan; plan != nil {
			if err := s.runStep(s.searchChunks); err != nil {
				return err
			}
		}
	}
}

func (c *sharedScan) addPlanLocked(plan *segmentPlan) {
	c.plans, c.positionCount = append(c.plans, plan), c.positionCount+int(plan.source.segment.GetPositionCount())
}

// takePlanLocked returns nil if there is none.
func (c *sharedScan) takePlanLocked() (plan *segmentPlan) {
	if len(c.plans) > 0 {
		plan, c.plans = c.plans[0], c.plans[1:]
		c.positionCount -= int(plan.source.segment.GetPositionCount())
	}
	return plan
}

// takeWork publishes the state of the search s, and waits until it has a plan or results, or all segments are finished.
func (c *sharedScan) takeWork(s *planner) (plan *segmentPlan, results []scanResult, needsHelper bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.threshold, c.candidates = s.collector.threshold, s.filter.options.Candidates
	for len(c.plans)+len(c.results) == 0 && c.scanningCount > 0 {
		c.returned.Wait()
	}
	needsHelper = c.positionCount <= c.maxSharedPositionCount && c.helperCount < maxHelperCount && c.positionCount >= (c.helperCount+2)*s.lookup.positionsPerScanner
	results, c.results = c.results, nil
	return c.takePlanLocked(), results, needsHelper
}

// stopHelpers does not wait for a helper that has not taken a plan, since its core may be slow to wake.
func (c *sharedScan) stopHelpers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.plans = nil; c.scanningCount > 0; c.plans = nil {
		c.returned.Wait()
	}
}

var helperPool = sync.Pool{New: func() any { return &chunkScanner{planner: new(planner)} }}

func (s *chunkScanner) startHelper(c *sharedScan) {
	lookup, saturations, prefixBound, firstPriority := *s.lookup, s.saturations, s.prefixBound, s.firstPriority
	c.countHelpers(1)
	if !s.lookup.StartHelper(func(keepsCore func() bool) {
		defer c.countHelpers(-1)
		lookup.Meter = workmeter.Meter{Context: lookup.Context, Checkpoint: func() error {
			if !keepsCore() {
				return errCoreLost
			}
			return nil
		}}
		helper := helperPool.Get().(*chunkScanner)
		helper.lookup, helper.query, helper.saturations, helper.prefixBound, helper.firstPriority = &lookup, lookup.query, saturations, prefixBound, firstPriority
		for lookup.PassCheckpoint() == nil && c.scanNextPlan(helper) {
		}
		helper.lookup, helper.query, helper.segmentPlan, helper.filter.options.Candidates = nil, nil, nil, nil
		clear(helper.dense[:cap(helper.dense)])
		clear(helper.sparse[:cap(helper.sparse)])
		clear(helper.firstLists[:cap(helper.firstLists)])
		helperPool.Put(helper)
	}) {
		c.countHelpers(-1)
	}
}

func (c *sharedScan) countHelpers(change int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.helperCount += change
}

// scanNextPlan reports whether helper has scanned a segment. If it loses its core meanwhile, it returns the plan.
func (c *sharedScan) scanNextPlan(helper *chunkScanner) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	plan, l := c.takePlanLocked(), helper.lookup
	if plan == nil {
		return false
	}
	helper.segmentPlan, helper.collector.threshold, helper.filter.options.Candidates, helper.proposed = plan, c.threshold, c.candidates, helper.proposed[:0]
	c.scanningCount++
	c.mutex.Unlock()
	startWork := l.GetTotalWork()
	err := cmp.Or(plan.source.segment.Read(helper.searchChunks), l.CheckpointError)
	c.mutex.Lock()
	if c.scanningCount--; errors.Is(err, errCoreLost) {
		c.addPlanLocked(plan)
	} else {
		c.results = append(c.results, scanResult{plan, slices.Clone(helper.proposed), l.GetTotalWork() - startWork, err})
	}
	c.returned.Signal()
	return err == nil
}
