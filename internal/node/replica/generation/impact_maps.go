package generation

import (
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// startDerivations queues the derivation of the impact maps that the searches of o have made due, in each generation that has all
// documents of the organization.
func (o *orgIndex) startDerivations(searched *search.View) {
	x := o.owner.indexer
	// The maps take up to half of the size of their segments, and must leave room for a further generation.
	if memory := x.Pressure.GetState().Memory; memory.CacheBytes > memory.CacheLimitBytes/2 {
		return
	}
	for _, ix := range x.getIndexes() {
		ix.mutex.RLock()
		target := ix.orgIndexes[o.org]
		ix.mutex.RUnlock()
		if target == nil {
			continue
		}
		published := target.published.Load()
		if published.isComplete && target != o {
			published.index.InheritMapDemand(searched)
		}
		if published.isComplete && published.index.ClaimDerivation() {
			ix.submitJob(job{class: idleMergeClass, flow: o.org.Name, run: target.deriveImpactMaps})
		}
	}
}

func (o *orgIndex) deriveImpactMaps() {
	pinned := o.owner.files.pinFiles()
	defer pinned.release()
	var yielder pressure.Yielder
	if err := o.published.Load().index.DeriveImpactMaps(func() error {
		yielder.YieldAfterLongStep()
		return o.owner.context.Err()
	}); err != nil {
		o.handleIndexError(err)
	}
}
