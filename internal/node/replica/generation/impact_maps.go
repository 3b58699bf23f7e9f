package generation

import (
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// checksPerInheritedDerivation results of ClaimMergeCheck take about as many searches as make the maps of one generation due.
const checksPerInheritedDerivation = 8

// startDerivations queues the derivation of the impact maps that the searches of o have made due. The other generations of the
// organization get them too if it is searched often, so that a cutover finds them.
func (o *orgIndex) startDerivations(searched *search.View) {
	if o.startDerivation(false); !searched.HasImpactMaps() {
		return
	}
	for _, ix := range o.owner.indexer.getIndexes() {
		ix.mutex.RLock()
		other := ix.orgIndexes[o.org]
		ix.mutex.RUnlock()
		if other != nil && other != o && other.inheritedCheckCount.Add(1) >= checksPerInheritedDerivation {
			other.startDerivation(true)
		}
	}
}

// startDerivation queues the derivation of the maps that are due, or with demandsAll of those of all segments.
func (o *orgIndex) startDerivation(demandsAll bool) {
	published := o.published.Load()
	// The maps take up to half of the size of their segments.
	if memory := o.owner.indexer.Pressure.GetState().Memory; !published.isComplete || memory.CacheBytes/2 > memory.CacheLimitBytes-memory.CacheBytes {
		return
	}
	if demandsAll {
		published.index.DemandImpactMaps()
	}
	if published.index.ClaimDerivation() {
		o.owner.submitJob(job{class: derivationClass, flow: o.org.Name, run: o.deriveImpactMaps})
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
