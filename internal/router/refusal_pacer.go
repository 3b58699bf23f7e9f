package router

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// refusalsPerCoreSecond take about 3% of a core.
	refusalsPerCoreSecond = 250
	maxRefusalDelay       = 4 * time.Second
	// maxDelayedRefusals bounds the memory of the connections that wait, at about 24 KiB each.
	maxDelayedRefusals = 16 << 10
)

// refusalPacer delays the refusals of searches beyond a rate. A refusal costs about a tenth of a small search, so clients that repeat theirs
// at once would take the cores from all admitted requests. A delayed refusal keeps its connection idle (journal/overload-goodput.md).
type refusalPacer struct {
	limiter      *rate.Limiter
	delayedCount atomic.Int64
}

func newRefusalPacer(coreCount int) *refusalPacer {
	perSecond := refusalsPerCoreSecond * coreCount
	return &refusalPacer{limiter: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// delayRefusal returns when a refusal may be sent, or when ctx ends.
func (p *refusalPacer) delayRefusal(ctx context.Context) {
	if p.limiter.Allow() {
		return
	}
	delayedCount := p.delayedCount.Add(1)
	defer p.delayedCount.Add(-1)
	if delayedCount <= maxDelayedRefusals {
		// By Little's law, the delayed refusals then leave at the limiter's rate too.
		ctxtime.TrySleep(ctx, min(time.Duration(delayedCount)*time.Second/time.Duration(p.limiter.Burst()), maxRefusalDelay))
	}
}
