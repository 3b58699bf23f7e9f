package generation

import "github.com/genswitch/genswitch/internal/node/replica/catalog"

// An organization outside Settings.Scope has an orgIndex without documents, which ignores changes.

func (o *orgIndex) isInScope() bool {
	return o.generation.settings.Load().Scope.ContainsOrg(o.org.Name)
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
func (g *Generation) discardOutsideScope() {
	for _, o := range g.getOrgIndexes() {
		if !o.isInScope() {
			o.mutex.Lock()
			o.publishLocked()
			o.mutex.Unlock()
		}
	}
	g.needsSweep.Store(true)
}

// getSizeInScope returns the size of the current documents that the index must hold.
func (g *Generation) getSizeInScope() (size catalog.Size) {
	scope := g.GetSettings().Scope
	if scope.ContainsAll() {
		return g.catalog.GetSize()
	}
	for _, org := range g.catalog.GetOrgs() {
		if scope.ContainsOrg(org.Name) {
			size.Add(org.GetView().Size)
		}
	}
	return size
}
