package generation

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// An organization that has left Settings.Scope keeps an orgIndex without documents, which ignores changes. The others outside it have
// none, because each override can have an index of its own.

// newOrgIndexOutsideScope returns an orgIndex that neither ix nor org retains.
func newOrgIndexOutsideScope(ix *Index, org *catalog.Org) *orgIndex {
	o := newOrgIndex(ix, org, scanTimestamp+1)
	o.discardLocked()
	return o
}

func (o *orgIndex) isInScope() bool {
	return o.owner.settings.Load().Scope.ContainsOrg(o.org.Name)
}

// getDocumentsInScope returns the current view of what the index must hold.
func (o *orgIndex) getDocumentsInScope() *catalog.View {
	if !o.isInScope() {
		return catalog.GetEmptyView()
	}
	return o.org.GetView()
}

// discardLocked runs at each publication, since a task that started within the scope can end later.
func (o *orgIndex) discardLocked() {
	o.subscription.Cancel()
	o.subscription.TakeChanges()
	o.subscription.AcknowledgeChanges()
	for obsolete := range o.index.GetView().GetSegments() {
		o.index.RemoveSegment(obsolete)
	}
	o.exactView = nil
}

// discardOutsideScope frees the segments of the organizations that have left the scope.
func (ix *Index) discardOutsideScope() {
	for _, o := range ix.getOrgIndexes() {
		if !o.isInScope() {
			o.mutex.Lock()
			o.publishLocked()
			o.mutex.Unlock()
		}
	}
	ix.needsSweep.Store(true)
}

// getSizeInScope returns the size of the current documents that the index must hold.
func (ix *Index) getSizeInScope() (size catalog.Size) {
	scope := ix.GetSettings().Scope
	if scope.ContainsAll() {
		return ix.catalog.GetSize()
	}
	for _, org := range ix.catalog.GetOrgs() {
		if scope.ContainsOrg(org.Name) {
			size.Add(org.GetView().Size)
		}
	}
	return size
}

// remeasureDivisor is the inverse of the share by which the catalog's size changes before estimateSizeInScope measures again.
const remeasureDivisor = 128

// scopeMeasurement is a result of getSizeInScope, and what it depends on.
type scopeMeasurement struct {
	settings           *pb.Generation
	total, sizeInScope catalog.Size
}

// estimateSizeInScope is getSizeInScope for a status, which each generation that uses the index asks for many times a second.
// A measurement visits every organization.
func (ix *Index) estimateSizeInScope() catalog.Size {
	settings, total, last := ix.GetSettings(), ix.catalog.GetSize(), ix.measuredScope.Load()
	if settings.Scope.ContainsAll() {
		return total
	}
	isNear := func(a, b int64) bool { return max(a-b, b-a) <= a/remeasureDivisor }
	if last == nil || last.settings != settings.Generation || !isNear(last.total.TextBytes, total.TextBytes) || !isNear(last.total.DocumentCount, total.DocumentCount) {
		last = &scopeMeasurement{settings.Generation, total, ix.getSizeInScope()}
		ix.measuredScope.Store(last)
	}
	return last.sizeInScope
}
