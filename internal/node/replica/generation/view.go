package generation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// ErrCatchingUp means that an organization's index is too far behind on this replica to answer, or not audited yet.
var ErrCatchingUp = errors.New("the generation is catching up on this replica")

// View is one consistent state of an organization's catalog and index.
type View struct {
	Catalog *catalog.View
	Index   *search.View
	// IsStale means that Index may lack documents of Catalog, or hold earlier or later texts, which Catalog rejects.
	IsStale bool
	// Lag is the age of the oldest change that a stale view lacks. It depends on the clock of the leader that logged it.
	Lag   time.Duration
	files *fileVersion
}

// Release must be called once for each pinned view. Until then its segments stay readable, even if
// their files are deleted or the generation is dropped.
func (v View) Release() {
	if v.files != nil {
		v.files.release()
	}
}

var emptyIndex = search.NewIndex().GetView()

// PinView returns a view whose catalog is the current one or a later one. It waits up to maxWait for the index to hold
// exactly that catalog's documents, and otherwise returns a stale view. It is for background work, and does not hasten a bulk load's rounds.
func (ix *Index) PinView(ctx context.Context, orgName string, maxWait time.Duration) (View, error) {
	return ix.pinView(ctx, orgName, 0, 0, maxWait, false)
}

// viewMark says that this replica's catalog views from revision on reflect the log up to position. A revision is
// never compared with a position, or with a revision of another catalog.
type viewMark struct{ position, revision keyspace.Timestamp }

// PinViewFrom is PinView for a search that has seen the log applied up to appliedPosition, and that accepts any view
// from minPosition on, unless that is 0. It need not wait for the indexing of later changes.
func (ix *Index) PinViewFrom(ctx context.Context, orgName string, minPosition, appliedPosition keyspace.Timestamp,
	maxWait time.Duration,
) (View, error) {
	return ix.pinView(ctx, orgName, minPosition, appliedPosition, maxWait, true)
}

func (ix *Index) pinView(ctx context.Context, orgName string, minPosition, appliedPosition keyspace.Timestamp, maxWait time.Duration, isSearch bool) (View, error) {
	org := ix.catalog.GetOrg(orgName)
	if org == nil {
		return View{Catalog: catalog.GetEmptyView(), Index: emptyIndex}, nil
	}
	if ix.NeedsAuditOfOrg(orgName) {
		return View{}, ErrCatchingUp
	}
	o, files := ix.getOrgIndex(org), ix.files.pinFiles()
	if isSearch {
		o.recordSearch()
	}
	if mark := o.lastMark.Load(); minPosition != 0 && mark != nil && mark.position >= minPosition {
		if published := o.published.Load(); published.exactView != nil && published.exactView.Revision >= mark.revision {
			return View{Catalog: published.exactView, Index: published.index, files: files}, nil
		}
	}
	view, err := o.waitForView(ctx, maxWait, isSearch)
	if !o.isInScope() {
		// The caller's generation has been dropped, and view may lack its segments.
		err = ErrCatchingUp
	}
	if err != nil {
		files.release()
		return View{}, err
	}
	o.lastMark.Store(&viewMark{appliedPosition, view.Catalog.Revision})
	view.files = files
	return view, nil
}

func (o *orgIndex) waitForView(ctx context.Context, maxWait time.Duration, isSearch bool) (View, error) {
	current := o.org.GetView()
	o.startMergesForQueries()
	var timeout <-chan time.Time
	for isExpired, mayExtend := false, isSearch; ; {
		published := o.published.Load()
		switch exact := published.exactView; {
		case exact != nil && exact.Revision >= current.Revision:
			return View{Catalog: exact, Index: published.index}, nil
		case exact != nil && exact.TextRevision == current.TextRevision, published.isComplete && fault.IsInjected(fault.HideStaleness):
			return View{Catalog: current, Index: published.index}, nil
		case current.Size.DocumentCount == 0:
			return View{Catalog: current, Index: emptyIndex}, nil
		case isExpired:
			return o.pinStaleView(o.refreshHotDocuments(ctx, current))
		case timeout == nil:
			extension, hasLoad := o.requestLoadRound(isSearch)
			if timeout = time.After(maxWait + extension); !hasLoad {
				o.runRoundForQuery()
			}
		}
		select {
		case <-published.replaced:
		case <-timeout:
			// The router hedges a slow answer, which costs less than a stale one.
			if isExpired = !mayExtend || !o.isIndexingEdits(); !isExpired {
				timeout, mayExtend = time.After(o.owner.indexer.maxHotWait), false
			}
		case <-ctx.Done():
			return View{}, ctx.Err()
		}
	}
}

// RewindView is the defect fault.ScoreIndexedView: it returns the catalog of the last indexing round, which
// lacks the permission changes since.
func (ix *Index) RewindView(orgName string, view View) View {
	if org := ix.catalog.GetOrg(orgName); org != nil {
		view.Catalog = cmp.Or(ix.getOrgIndex(org).published.Load().exactView, view.Catalog)
	}
	return view
}

func (o *orgIndex) pinStaleView(documents *catalog.View) (View, error) {
	o.mutex.Lock()
	index, backlog, omitted := o.published.Load().index, o.subscription.GetBacklog(), o.omittedBacklog
	o.mutex.Unlock()
	if !backlog.IsAfter(max(scanTimestamp, keyspace.Timestamp(o.owner.GetSettings().RequiredTimestamp))) {
		return View{}, ErrCatchingUp
	}
	// A replica that was disconnected has applied old changes only just now.
	var lag time.Duration
	if !backlog.IsEmpty() {
		lag = max(backlog.GetAge(), omitted.GetAge(), fault.GetWallTime().Sub(time.Unix(0, int64(backlog.Timestamp))))
	}
	return View{Catalog: documents, Index: index, IsStale: true, Lag: lag}, nil
}

// PinIndex returns a view with an organization's index as it is now, and no catalog.
func (ix *Index) PinIndex(org *catalog.Org) View {
	o, files := ix.getOrgIndex(org), ix.files.pinFiles()
	// A round advances the watermark and then publishes its index, both under the mutex.
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return View{Index: o.published.Load().index, files: files}
}

// WaitForWatermark returns when an organization's changes up to timestamp are indexed, at once if
// the organization is still being scanned, or when ctx ends.
func (ix *Index) WaitForWatermark(ctx context.Context, org *catalog.Org, timestamp keyspace.Timestamp) {
	o := ix.getOrgIndex(org)
	o.scheduleMutex.Lock()
	o.requestRoundLocked(timestamp)
	o.scheduleMutex.Unlock()
	for published := o.published.Load(); published.isComplete && !o.subscription.GetBacklog().IsAfter(timestamp); {
		select {
		case <-published.replaced:
			published = o.published.Load()
		case <-ctx.Done():
			return
		}
	}
}

// ReportIndexError takes an error from reading an organization's index. A corrupt segment is
// discarded and its documents are indexed again.
func (ix *Index) ReportIndexError(org *catalog.Org, err error) {
	ix.getOrgIndex(org).handleIndexError(err)
}

// ReindexDocuments discards the index entries of ordinals and indexes them again from the store.
func (ix *Index) ReindexDocuments(org *catalog.Org, ordinals []search.Ordinal) {
	o := ix.getOrgIndex(org)
	o.repairIndex(func() []search.Ordinal {
		for _, ordinal := range ordinals {
			o.index.Remove(ordinal)
		}
		return ordinals
	})
}
