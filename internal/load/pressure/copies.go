package pressure

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// While copies delay requests, they pause in one of controlPeriod intervals. Intervals follow the wall clock, so all nodes
	// pause together, and none takes the delay that the others cause for its baseline.
	controlPeriod = 8
	// sendChunkBytes bounds what a request's message can queue behind.
	sendChunkBytes = 128 << 10
	sendBurstBytes = 4 * sendChunkBytes
)

var copyPacing = pacerConfig{
	initialLimit: initialBytesPerSecond, minLimit: 20 << 20, maxLimit: math.Inf(1), tolerance: 6 * time.Millisecond, maxBaseline: sampleInterval / 2,
}

// copyBudget paces the segments and snapshots that a node sends. TCP alone sends each file at the speed of the link, and every
// message of a request then waits in the same queues.
type copyBudget struct {
	// turn admits one sender at a time, so that a pause or a new rate applies to those that already wait.
	turn      *semaphore.Weighted
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	// resumeTime is the end of the last pause.
	resumeTime atomic.Pointer[time.Time]

	// Only adjustRate uses the remaining fields.
	pacer pacer
	// hasDelay covers the intervals since the last control interval.
	hasDelay, isControlInterval bool
}

func newCopyBudget() *copyBudget {
	b := &copyBudget{turn: semaphore.NewWeighted(1), limiter: rate.NewLimiter(rate.Limit(copyPacing.initialLimit), sendBurstBytes), pacer: newPacer(copyPacing)}
	b.resumeTime.Store(&time.Time{})
	return b
}

// PaceSends returns a writer that passes a build's bytes to the connection output within the network's budget.
func (c *Controller) PaceSends(ctx context.Context, output io.Writer) io.Writer {
	return pacedWriter{NewYieldingWriter(output), func(byteCount int) error { return c.copies.waitForBudget(ctx, byteCount) }}
}

func (b *copyBudget) waitForBudget(ctx context.Context, byteCount int) error {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	if delay := time.Until(*b.resumeTime.Load()); delay > 0 && !ctxtime.TrySleep(ctx, delay) {
		return ctx.Err()
	}
	defer b.sentBytes.Add(int64(byteCount))
	return b.limiter.WaitN(ctx, byteCount)
}

// adjustRate ends an interval at now, and returns the new rate.
func (b *copyBudget) adjustRate(waits waitInterval, now time.Time) float64 {
	sentRate := float64(b.sentBytes.Swap(0)) / sampleInterval.Seconds()
	interval := pacerInterval{usage: sentRate, isLimited: sentRate > decreaseFactor*b.pacer.limit, isPaused: b.isControlInterval}
	b.hasDelay, b.isControlInterval = b.pacer.adjustLimit(waits, interval) || b.hasDelay, false
	if now.Round(sampleInterval).UnixNano()/int64(sampleInterval)%controlPeriod == 0 && b.hasDelay {
		b.resumeTime.Store(new(now.Add(sampleInterval)))
		b.hasDelay, b.isControlInterval = false, true
	}
	b.limiter.SetLimit(rate.Limit(b.pacer.limit))
	b.limiter.SetBurst(max(sendBurstBytes, int(b.pacer.limit*stepDuration.Seconds())))
	return b.pacer.limit
}
