package search

import (
	"slices"

	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Summing terms by chunk bounds a score far better than summing their best chunks, but needs a list of chunks for each term. A
// search of many terms derives these from positions, and keeps the longer ones. It may spend on that what searches of the segment have lost
// without them. So a segment that is seldom searched gets none, and one whose lists are always evicted costs at most twice as much.

// Costs are in the units of a workmeter.Meter.
const (
	derivedPositionWork, derivedDocumentWork, derivedListWork = 1, 8, 400
	locatedChunkWork                                          = 4
	// A query of many terms saves at least savedWorkPerDocument for each of them, which pays for its rare terms.
	savedWorkPerDocument = 0.25
	// A list of fewer than minCachedPositions costs less to derive again.
	minCachedPositions = 32
	// chunkEntryBytes is the memory of an entry beside its data.
	chunkEntryBytes        = 160
	defaultChunkCacheBytes = 1 << 30
)

// chunkKey names the *segment.ChunkList of a term, or with segment.NoTerm the *segment.ChunkLocator.
type chunkKey struct {
	indexID      indexID
	membershipID membershipID
	term         segment.Term
}

type chunkValue interface{ GetSize() int }

// chunkCache is shared by all indexes. No ID is reused, so the entries of a dropped segment need no invalidation.
var chunkCache = otter.Must(&otter.Options[chunkKey, chunkValue]{
	MaximumWeight: defaultChunkCacheBytes,
	Weigher:       func(_ chunkKey, value chunkValue) uint32 { return uint32(chunkEntryBytes + value.GetSize()) },
	Executor:      func(maintain func()) { maintain() },
})

// SetChunkCacheLimit bounds the memory of the process's chunk lists.
func SetChunkCacheLimit(byteCount uint64) { chunkCache.SetMaximum(byteCount) }

// GetChunkCacheBytes returns the memory of the process's chunk lists.
func GetChunkCacheBytes() uint64 { return chunkCache.WeightedSize() }

func (s *planner) getChunkKey(term segment.Term) chunkKey {
	return chunkKey{s.lookup.view.indexID, s.source.id, term}
}

// chunkBudget is the work that one search may spend on the chunk lists of one segment. freeWork is used before the credit.
type chunkBudget struct {
	source   *snapshot
	freeWork int
}

func (b *chunkBudget) getAvailableWork() int {
	return b.freeWork + max(int(b.source.chunkCredit.Load()), 0)
}

func (b *chunkBudget) trySpend(work int) bool {
	if work > b.getAvailableWork() {
		return false
	}
	b.source.chunkCredit.Add(-int64(max(work-b.freeWork, 0)))
	b.freeWork = max(b.freeWork-work, 0)
	return true
}

// addChunkCredit takes the work of a search of p without chunk lists. Up to a unit for each document and list, they would
// save only about half of it, so that part counts a quarter, and the searches that derive lists are little slower.
func (p *segmentPlan) addChunkCredit(work int) {
	p.source.chunkCredit.Add(int64(work - min(work, len(p.lists)*len(p.source.ordinals))*3/4))
}

func (l *termList) estimateDerivingWork() int {
	return derivedListWork + derivedPositionWork*l.GetCount() + derivedDocumentWork*l.DocumentCount
}

// loadChunkLists sets the chunk list of each of s.lists, and reports whether the budget has paid for all that were missing.
func (s *windowScanner) loadChunkLists() (isComplete bool, err error) {
	// With few terms, the levels of documents rule out as much for less.
	if len(s.lists) <= maxSteppedTermCount || s.source.hasDeepOverlap.Load() {
		return false, nil
	}
	missingWork := 0
	for _, list := range s.lists {
		if list.GetCount() >= minCachedPositions {
			cached, _ := chunkCache.GetIfPresent(s.getChunkKey(list.Location))
			list.ChunkList, _ = cached.(*segment.ChunkList)
		}
		if list.ChunkList == nil {
			missingWork += list.estimateDerivingWork()
		}
	}
	if isComplete = missingWork == 0; !isComplete {
		isComplete, err = s.deriveChunkLists(missingWork)
	}
	if s.lacksChunkLists = !isComplete; isComplete {
		s.source.segment.PrepareChunks()
	}
	return isComplete, err
}

// deriveChunkLists is loadChunkLists for the missing lists. If the budget does not pay for all, it takes the frequent terms,
// which later queries have too.
func (s *windowScanner) deriveChunkLists(missingWork int) (isComplete bool, err error) {
	source := s.source.segment
	budget := chunkBudget{s.source, int(savedWorkPerDocument * float64(len(s.lists)*len(s.source.ordinals)))}
	locator := s.loadChunkLocator(&chunkBudget{source: s.source})
	if locator == nil {
		return false, nil
	}
	source.PrepareChunks()
	if isComplete = budget.trySpend(missingWork); !isComplete {
		budget.freeWork = 0
	}
	for _, list := range slices.Backward(s.lists) {
		if list.ChunkList != nil || !isComplete && (list.Levels == nil || !budget.trySpend(list.estimateDerivingWork())) {
			continue
		}
		startWork := s.lookup.GetTotalWork()
		if list.ChunkList, err = s.chunkBuilder.BuildList(source, locator, list.Postings, s.lookup.AddWork); err != nil {
			return false, err
		} else if list.GetCount() >= minCachedPositions {
			chunkCache.Set(s.getChunkKey(list.Location), list.ChunkList)
		}
		s.addSegmentWork(s.sourceIndex, startWork-s.lookup.GetTotalWork()) // This earns no credit.
	}
	return isComplete, nil
}

// loadChunkLocator returns nil if the segment can have none, or budget does not pay for it.
func (s *windowScanner) loadChunkLocator(budget *chunkBudget) *segment.ChunkLocator {
	key, source := s.getChunkKey(segment.NoTerm), s.source.segment
	if cached, exists := chunkCache.GetIfPresent(key); exists {
		return cached.(*segment.ChunkLocator)
	} else if !budget.trySpend(derivedListWork + locatedChunkWork*int(source.GetTotals().Chunks) + int(source.GetPositionCount()/32)) {
		return nil
	}
	locator := source.NewChunkLocator()
	if s.source.hasDeepOverlap.Store(locator == nil); locator != nil {
		chunkCache.Set(key, locator)
	}
	return locator
}
