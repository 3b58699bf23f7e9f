package generation

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// With less than this to index, a generation skips the bulk scan. One that is serving elsewhere
	// is most likely a restarted replica, which should answer again as soon as it can.
	minBulkBytes        = 64 << 10
	minServingBulkBytes = 64 << 20
	// A catch-up pass follows while the last one left more than this, and less than the one before.
	minCatchUpBytes = 2 << 20
	// unitRetention is how long after its scan a replica offers the units that it built.
	unitRetention = time.Minute
)

type unitState int

const (
	unitQueued unitState = iota
	unitBuilding
	unitCopying
	unitDone
)

// unit is the work of one segment file.
type unit struct {
	id    unitID
	parts []unitPart
	bytes int64
	// isShared means that the partition's other replicas plan the same unit.
	isShared bool
	// failedNode is the builder that last failed to send the unit, and failureCount counts such failures.
	failedNode   NodeID
	failureCount int

	// The scan's mutex guards state and entries.
	state unitState
	// entries is set if this replica built the unit.
	entries []segment.Entry
	done    chan struct{}
}

func newUnit(id unitID) *unit { return &unit{id: id, done: make(chan struct{})} }

// bulkScan does most of a generation's scan before its rounds start, at low priority, and shares
// that work among the partition's replicas. It is only an accelerator: its files are attached like
// those found on disk, and the first round of each organization indexes whatever is still missing.
type bulkScan struct {
	generation *Generation
	pending    sync.WaitGroup

	mutex sync.Mutex
	units map[unitID]*unit
	// builders is who builds each unit, as far as this replica knows. The leader's decides.
	builders map[unitID]NodeID
}

func newBulkScan(g *Generation) *bulkScan {
	return &bulkScan{generation: g, builders: map[unitID]NodeID{}}
}

// startScan acts once, when the generation is first not paused. That is at the same log record on
// all replicas that were running, so they take equal views and plan equal units.
func (g *Generation) startScan() {
	if g.GetSettings().Paused || g.deferred.Load() != nil {
		return
	}
	g.mutex.Lock()
	wasStarted := g.scan.isStarted
	g.scan.isStarted = true
	scanned := slices.Collect(maps.Values(g.trackers))
	g.mutex.Unlock()
	if wasStarted {
		return
	}
	views := getViews(slices.Values(scanned))
	g.running.Go(func() {
		g.bulk.runPasses(g.context, views)
		for _, t := range scanned {
			t.releaseFirstRound()
		}
		g.startPersistIfDue()
		time.AfterFunc(unitRetention, g.bulk.releaseUnits)
	})
}

func getViews(trackers iter.Seq[*tracker]) map[*tracker]*catalog.View {
	views := map[*tracker]*catalog.View{}
	for t := range trackers {
		views[t] = t.org.GetView()
	}
	return views
}

func (s *bulkScan) runPasses(ctx context.Context, views map[*tracker]*catalog.View) {
	g := s.generation
	isServing, threshold := g.GetSettings().Ready, int64(minBulkBytes)
	if isServing {
		threshold = minServingBulkBytes
	}
	var units []*unit
	if g.countUnscannedBytes(views) >= threshold {
		units = s.planInBackground(views, func(*tracker, catalog.Ordinal, catalog.Entry) bool { return true })
	}
	s.publishUnits(units)
	if len(units) == 0 {
		return
	}
	if isServing {
		s.copyOrgs(ctx, units)
	}
	start := time.Now()
	scannedBytes := s.runUnits(ctx, units)
	catchUpStart := time.Now()
	catchUpBytes := s.runCatchUpPasses(ctx, views, scannedBytes)
	if ctx.Err() == nil {
		g.indexer.Logger.Info("finished a scan", "partition", g.partition, "generation", g.GetSettings().Name, "bytes", scannedBytes,
			"duration", catchUpStart.Sub(start).Round(time.Millisecond), "catch_up_bytes", catchUpBytes, "catch_up_duration", time.Since(catchUpStart).Round(time.Millisecond))
	}
}

// runCatchUpPasses indexes what changed during a pass of previousBytes, and returns the size of its own passes.
func (s *bulkScan) runCatchUpPasses(ctx context.Context, views map[*tracker]*catalog.View, previousBytes int64) (totalBytes int64) {
	for ctx.Err() == nil {
		units := s.planInBackground(getViews(maps.Keys(views)), (*tracker).isMissing)
		if missingBytes := sumBytes(units); missingBytes < minCatchUpBytes || missingBytes >= previousBytes {
			break
		}
		previousBytes = s.runUnits(ctx, units)
		totalBytes += previousBytes
	}
	return totalBytes
}

// planInBackground queues planUnits, which visits every document. All partitions of a node start
// their scans together, and would otherwise take every processor.
func (s *bulkScan) planInBackground(views map[*tracker]*catalog.View, isIncluded func(*tracker, catalog.Ordinal, catalog.Entry) bool) (units []*unit) {
	s.generation.indexer.RunInBackground(func() { units = planUnits(views, isIncluded) })
	return units
}

// countUnscannedBytes estimates what the files on disk lack.
func (g *Generation) countUnscannedBytes(views map[*tracker]*catalog.View) int64 {
	var total catalog.Size
	for _, view := range views {
		total.Add(view.Size)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.scan.total = total
	return total.TextBytes - g.scan.done.TextBytes + (total.DocumentCount-g.scan.done.DocumentCount)*documentOverheadBytes
}

func sumBytes(units []*unit) (count int64) {
	for _, summed := range units {
		count += summed.bytes
	}
	return count
}

func (s *bulkScan) publishUnits(units []*unit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.units = map[unitID]*unit{}
	for _, shared := range units {
		shared.isShared, s.units[shared.id] = true, shared
	}
}

// runUnits returns the size of units, once each is built, copied or given up.
func (s *bulkScan) runUnits(ctx context.Context, units []*unit) int64 {
	s.pending.Add(len(units))
	scheduler := s.generation.indexer.scheduler
	scheduler.addUnits(s, units...)
	defer context.AfterFunc(ctx, func() { scheduler.cancelUnits(s) })()
	s.pending.Wait()
	return sumBytes(units)
}

func (s *bulkScan) setState(changed *unit, state unitState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed.state = state
}

// finishUnit ends the work on a unit. entries is nil unless this replica built it.
func (s *bulkScan) finishUnit(finished *unit, entries []segment.Entry) {
	s.mutex.Lock()
	finished.state, finished.entries = unitDone, entries
	s.mutex.Unlock()
	close(finished.done)
	s.pending.Done()
}

func (s *bulkScan) releaseUnits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.units = nil
	clear(s.builders)
}
