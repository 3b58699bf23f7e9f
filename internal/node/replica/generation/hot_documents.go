package generation

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

// A hot document changes more often than its organization's rounds end, as it can during an import. Each round then
// publishes a text that the catalog already rejects, so the document would never be a hit. A query that is about to
// answer stale therefore indexes such documents itself, ahead of their round. While a round waits for a large
// text, which can take many seconds, it does so for every other changed document.
const (
	// Below this lag, a round may still end in time for other queries, and a change of the index would make it inexact.
	minLagForHotDocuments = 250 * time.Millisecond
	// A pass starts no further task after maxHotIndexingDuration.
	maxHotIndexingDuration = 250 * time.Millisecond
	// One task of a slow scheme can take seconds, so a query waits for passes for at most defaultMaxHotWait.
	defaultMaxHotWait = 500 * time.Millisecond
	// maxHotDocumentCount bounds the documents that a query examines.
	maxHotDocumentCount = 1 << 16
)

// refreshHotDocuments returns minView or a later view, if possible the one whose hot documents it has indexed.
// The current view would already reject those that have changed during the pass.
func (o *orgIndex) refreshHotDocuments(ctx context.Context, minView *catalog.View) *catalog.View {
	ctx, cancel := context.WithTimeout(ctx, o.owner.indexer.maxHotWait)
	defer cancel()
	// The view of a pass that is already running can be older than minView. That of the next pass cannot.
	for range 2 {
		if !o.isLaggingAfterScan() {
			break
		}
		select {
		case result := <-o.hotIndexing.DoChan("", o.runHotPass):
			if view, _ := result.Val.(*catalog.View); view.Revision >= minView.Revision {
				return view
			}
		case <-ctx.Done():
			return o.org.GetView()
		}
	}
	return o.org.GetView()
}

// isLaggingAfterScan reports whether documents should be indexed ahead of their round.
func (o *orgIndex) isLaggingAfterScan() bool {
	backlog := o.getScheduledBacklog()
	return backlog.IsAfter(scanTimestamp) && backlog.GetAge() >= minLagForHotDocuments && !o.owner.isBlocked(roundClass)
}

// runHotPass always returns a *catalog.View. The round of its documents reports any error that persists.
func (o *orgIndex) runHotPass() (any, error) {
	ix, view := o.owner, o.org.GetView()
	ix.mutex.Lock()
	if ix.isClosed {
		ix.mutex.Unlock()
		return view, nil
	}
	ix.running.Add(1)
	ix.mutex.Unlock()
	defer ix.running.Done()
	return view, o.indexHotDocuments(view, maxHotIndexingDuration)
}

// indexHotDocuments makes at most one pass over the texts of view. The next call continues where maxDuration has ended it.
func (o *orgIndex) indexHotDocuments(view *catalog.View, maxDuration time.Duration) error {
	ordinals := o.subscription.ListHotOrdinals(maxHotDocumentCount)
	if large := o.largeRound.Load(); large != nil {
		ordinals = slices.Concat(ordinals, large.missing[:min(len(large.missing), maxHotDocumentCount)], o.subscription.ListPendingOrdinals(maxHotDocumentCount))
		slices.Sort(ordinals)
		ordinals = slices.Compact(ordinals)
	}
	startIndex, _ := slices.BinarySearch(ordinals, o.nextHotOrdinal)
	ordinals = slices.Concat(ordinals[startIndex:], ordinals[:startIndex])
	r := &round{orgIndex: o, view: view}
	for start := time.Now(); ; {
		var planned task
		planned, ordinals = o.planHotTask(view, ordinals)
		if err := r.runHotTask(planned); err != nil || len(ordinals) == 0 || time.Since(start) >= maxDuration {
			return err
		}
	}
}

func (r *round) runHotTask(planned task) error {
	o := r.orgIndex
	output, err := r.buildSegment(planned, r.view)
	if err != nil || output.segment == nil {
		return err
	}
	defer o.scheduleRound()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The watermark must not pass a change that supersedes one of these texts.
	if o.subscription.GetBacklog().IsAfter(r.view.TextRevision) {
		return nil
	}
	o.omitCurrentDocumentsLocked(&output)
	var added []catalog.Ordinal
	for _, ordinal := range output.indexed {
		if ordinal != search.NoOrdinal {
			added = append(added, catalog.Ordinal(ordinal))
		}
	}
	if len(added) > 0 {
		o.index.Add(output.segment, output.indexed)
		o.recordRepairLocked(added, r.view.TextRevision+1)
	}
	return nil
}

// planHotTask returns a task for the first of ordinals, and the others.
func (o *orgIndex) planHotTask(view *catalog.View, ordinals []catalog.Ordinal) (planned task, remainder []catalog.Ordinal) {
	planned.isAwaited = true
	for i, ordinal := range ordinals {
		if ordinal >= view.GetOrdinalCount() {
			continue
		}
		entry := view.GetDocument(ordinal).Entry
		if entry.TextTimestamp == 0 || o.isLargeDocument(entry.DocumentHash, entry.TextBytes) || !o.IsMissing(ordinal, entry) {
			continue
		}
		if planned.bytes+int(build.GetCost(entry)) > maxInlineRoundBytes {
			return planned, ordinals[i:]
		}
		planned.ordinals, planned.bytes, o.nextHotOrdinal = append(planned.ordinals, ordinal), planned.bytes+int(build.GetCost(entry)), ordinal+1
	}
	return planned, nil
}

// omitCurrentDocumentsLocked keeps output from replacing or removing a document whose newest text is already indexed.
func (o *orgIndex) omitCurrentDocumentsLocked(output *taskOutput) {
	view := o.org.GetView()
	isCurrent := func(ordinal search.Ordinal) bool {
		_, textTimestamp := view.GetIdentity(catalog.Ordinal(ordinal))
		return !o.isMissingLocked(catalog.Ordinal(ordinal), textTimestamp)
	}
	output.removed = slices.DeleteFunc(output.removed, isCurrent)
	for i, ordinal := range output.indexed {
		if isCurrent(ordinal) {
			output.indexed[i] = search.NoOrdinal
		}
	}
}
