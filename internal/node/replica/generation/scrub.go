package generation

import (
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// The kernel reads an evicted page of a mapped file from the disk again, so a check at first use does
// not cover later reads. The scrubber verifies every segment in passes that start scrubInterval apart.
const (
	scrubInterval       = 5 * time.Second
	scrubBytesPerSecond = 8 << 20
)

func (x *Indexer) runScrubber() {
	ctx := x.context
	for ctxtime.TrySleep(ctx, scrubInterval) {
		var delay time.Duration
		for _, g := range x.getGenerations() {
			g.scrubSegments(func(byteCount int) bool {
				if delay += time.Duration(byteCount) * time.Second / scrubBytesPerSecond; delay >= maintenanceInterval {
					ctxtime.TrySleep(ctx, delay)
					delay = 0
				}
				return ctx.Err() == nil
			})
		}
	}
}

// scrubSegments verifies the segments in files, and indexes the documents of damaged ones again. It
// calls shouldContinue after each segment.
func (g *Generation) scrubSegments(shouldContinue func(byteCount int) bool) {
	for _, o := range g.getOrgIndexes() {
		for scrubbed := range o.published.Load().index.GetSegments() {
			if scrubbed.GetFile() != nil && o.verifySegment(scrubbed) && !shouldContinue(scrubbed.GetSize()) || g.context.Err() != nil {
				return
			}
		}
	}
}

// verifySegment reports whether the index still had the segment.
func (o *orgIndex) verifySegment(verified *segment.Segment) bool {
	defer o.generation.files.pinFiles().release()
	for live := range o.published.Load().index.GetSegments() {
		if live == verified {
			if err := verified.Verify(); err != nil {
				o.handleIndexError(err)
			}
			return true
		}
	}
	return false
}
