package generation

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// tracker is one organization in one generation.
type tracker struct {
	generation   *Generation
	org          *catalog.Org
	subscription *catalog.Subscription
	published    atomic.Pointer[publication]

	// scheduleMutex guards hasRound. Apply takes it, so it is never held during indexing.
	scheduleMutex sync.Mutex
	// hasRound means that a round is queued, running or held. There is at most one.
	hasRound bool
	// isScanPending is true until the first round of an organization that the scan covers ends.
	// Only that round changes it.
	isScanPending bool

	// mutex guards the fields below.
	mutex sync.Mutex
	index *search.Index
	// exactView is the catalog view whose documents are exactly those of index, or nil.
	exactView        *catalog.View
	hasStartedRounds bool
	// repairCount counts the times that documents were removed from index outside a round.
	repairCount int
}

// publication is an immutable state of a tracker.
type publication struct {
	index     *search.View
	exactView *catalog.View
	// isComplete is false until the scan ends, and while lost documents are indexed again.
	isComplete bool
	// replaced is closed when the next publication is available.
	replaced chan struct{}
}

func newTracker(g *Generation, org *catalog.Org, since keyspace.Timestamp) *tracker {
	t := &tracker{generation: g, org: org, subscription: org.Subscribe(since), index: search.NewIndex()}
	if since == scanTimestamp {
		// The first round is held until the bulk scan releases it.
		t.isScanPending, t.hasRound = true, true
	}
	t.published.Store(&publication{index: t.index.GetView(), isComplete: !t.isScanPending, replaced: make(chan struct{})})
	return t
}

func (t *tracker) publishLocked() {
	isComplete := t.subscription.GetBacklog().IsAfter(scanTimestamp)
	close(t.published.Swap(&publication{t.index.GetView(), t.exactView, isComplete, make(chan struct{})}).replaced)
}

// scheduleRound queues a round if there is a backlog and no round is queued or running.
func (t *tracker) scheduleRound() {
	t.scheduleMutex.Lock()
	defer t.scheduleMutex.Unlock()
	if !t.hasRound {
		t.scheduleRoundLocked()
	}
}

func (t *tracker) releaseFirstRound() {
	t.scheduleMutex.Lock()
	defer t.scheduleMutex.Unlock()
	t.scheduleRoundLocked()
}

func (t *tracker) isMissingLocked(ordinal catalog.Ordinal, entry catalog.Entry) bool {
	return t.index.GetTextTimestamp(search.Ordinal(ordinal)) != uint64(entry.TextTimestamp)
}

func (t *tracker) scheduleRoundLocked() {
	g := t.generation
	hasBacklog := !t.subscription.GetBacklog().IsEmpty()
	if hasBacklog != t.hasRound {
		t.hasRound = hasBacklog
		g.mutex.Lock()
		if hasBacklog {
			g.busy[t] = struct{}{}
		} else {
			delete(g.busy, t)
		}
		g.mutex.Unlock()
	}
	switch {
	case hasBacklog && t.isScanPending:
		g.submitJob(job{scanJob, t.startRound})
	case hasBacklog:
		g.submitJob(job{roundJob, t.startRound})
	}
}

// handleIndexError discards the corrupt segment that err names, and indexes its documents again.
func (t *tracker) handleIndexError(err error) {
	if t.generation.context.Err() != nil {
		// The generation is closed, and may have released its files.
		return
	}
	t.generation.indexer.Logger.Error("index failure", "directory", t.generation.directory, "org", t.org.Name, "error", err)
	if corruption, found := errors.AsType[*segment.CorruptionError](err); found {
		t.repairIndex(func() []search.Ordinal { return t.index.RemoveSegment(corruption.Segment) })
		t.generation.markDamaged(corruption.Segment.GetFile())
	}
}

// clearIfEmpty removes all segments if the organization has no document, as after its erasure. Its next
// round would too, but a pause or a scan can delay that round without a limit.
func (t *tracker) clearIfEmpty() {
	t.repairIndex(func() (removed []search.Ordinal) {
		if t.org.GetView().Size.DocumentCount == 0 {
			for obsolete := range t.index.GetView().GetSegments() {
				removed = append(removed, t.index.RemoveSegment(obsolete)...)
			}
		}
		return removed
	})
}

// repairIndex indexes again the documents that removeDocuments takes out of the index. Until then
// the organization does not answer on this replica.
func (t *tracker) repairIndex(removeDocuments func() []search.Ordinal) {
	t.mutex.Lock()
	var ordinals []catalog.Ordinal
	for _, ordinal := range removeDocuments() {
		ordinals = append(ordinals, catalog.Ordinal(ordinal))
	}
	if len(ordinals) > 0 {
		t.subscription.AddOrdinals(ordinals, scanTimestamp)
		t.exactView = nil
		t.repairCount++
		t.publishLocked()
	}
	t.mutex.Unlock()
	t.scheduleRound()
}
