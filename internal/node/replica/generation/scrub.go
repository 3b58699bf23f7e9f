package generation

import (
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// The scrubber finds damage before a search needs the damaged block. Its passes are scrubInterval apart.
const scrubInterval = 5 * time.Second

func (x *Indexer) runScrubber() {
	for ctxtime.TrySleep(x.context, scrubInterval) {
		for _, ix := range x.getIndexes() {
			ix.scrubSegments()
		}
	}
}

// scrubSegments verifies the segments in files, and indexes the documents of damaged ones again.
func (ix *Index) scrubSegments() {
	waitForBudget := func(byteCount int) error { return ix.indexer.ScrubBudget.SpendBytes(ix.context, byteCount) }
	for _, o := range ix.getOrgIndexes() {
		for scrubbed := range o.published.Load().index.GetSegments() {
			// No file is pinned while this waits, so a segment that has left the index may fail because its file is closed.
			if corruption, isCorrupt := errors.AsType[*segment.CorruptionError](scrubbed.Scrub(waitForBudget)); isCorrupt && o.hasSegment(scrubbed) {
				o.handleIndexError(corruption)
			}
		}
	}
}

func (o *orgIndex) hasSegment(target *segment.Segment) bool {
	for live := range o.published.Load().index.GetSegments() {
		if live == target {
			return true
		}
	}
	return false
}
