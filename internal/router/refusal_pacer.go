package router

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// refusalsPerCoreSecond take 3 to 5% of a core.
	refusalsPerCoreSecond = 500
	maxRefusalDelay       = 4 * time.Second
	// maxDelayedRefusals bounds the memory of the connections that wait, at about 24 KiB each.
	maxDelayedRefusals = 16 << 10
)

// refusalPacer delays the refusals of searches beyond a rate. A refusal costs up to a tenth of a small search, so clients that repeat theirs
// would take the cores from all admitted requests. A delayed refusal keeps its connection idle (journal/overload-goodput.md).
type refusalPacer struct {
	limiter *rate.Limiter

	mutex sync.Mutex
	// delayedCounts has the organizations with a delayed refusal, and totalCount is its sum.
	delayedCounts map[string]int
	totalCount    int
}

func newRefusalPacer(coreCount int) *refusalPacer {
	perSecond := refusalsPerCoreSecond * coreCount
	return &refusalPacer{limiter: rate.NewLimiter(rate.Limit(perSecond), perSecond), delayedCounts: map[string]int{}}
}

// delayRefusal returns when a refusal may be sent to org, or when ctx ends.
func (p *refusalPacer) delayRefusal(ctx context.Context, org string) {
	if !p.limiter.Allow() {
		ctxtime.TrySleep(ctx, p.addDelayedCount(org, 1))
		p.addDelayedCount(org, -1)
	}
}

// addDelayedCount returns the delay at which, by Little's law, the delayed refusals of org leave at an equal share of the limiter's rate.
func (p *refusalPacer) addDelayedCount(org string, delta int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalCount += delta
	if p.delayedCounts[org] += delta; p.delayedCounts[org] == 0 {
		delete(p.delayedCounts, org)
	}
	if p.totalCount > maxDelayedRefusals {
		return 0
	}
	return min(time.Duration(p.delayedCounts[org]*len(p.delayedCounts))*time.Second/time.Duration(p.limiter.Burst()), maxRefusalDelay)
}
