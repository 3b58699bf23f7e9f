package pressure

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Copies may lengthen the median wait of small requests by toleratedWaitDelay, or by half if that is more. A full link
	// delays all requests, whereas the mean would also follow one slow peer.
	toleratedWaitDelay = 6 * time.Millisecond
	// In one interval the rate rises by at most the share sendGain, and falls by at most twice that. It also rises by
	// sendIncrement, which makes the rates of nodes that see the same delay converge.
	sendGain      = 0.05
	sendIncrement = 2 << 20
	// The baseline follows a longer wait with a time constant of 100 s, also between copies: a node that sends none may be receiving some.
	baselineRiseGain = 0.001
	// sendChunkBytes bounds what a request's message can queue behind.
	sendChunkBytes = 128 << 10
	sendBurstBytes = 4 * sendChunkBytes
)

// networkBudget paces the segments that a build sends. TCP alone sends each file at the speed of the link, and every
// message of a request then waits in the same queues.
type networkBudget struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	// baselineWait is the median wait without copies. Only adjustRate uses it.
	baselineWait time.Duration
}

// PaceSends returns a writer that passes a build's bytes to the connection output within the network's budget.
func (c *Controller) PaceSends(ctx context.Context, output io.Writer) io.Writer {
	return pacedWriter{NewYieldingWriter(output), func(byteCount int) error {
		defer c.network.sentBytes.Add(int64(byteCount))
		return c.network.limiter.WaitN(ctx, byteCount)
	}}
}

// adjustRate ends an interval, and returns the new rate. medianWait is 0 if it had no request.
func (n *networkBudget) adjustRate(medianWait time.Duration) float64 {
	limit, sentRate := float64(n.limiter.Limit()), float64(n.sentBytes.Swap(0))/sampleInterval.Seconds()
	switch {
	case n.baselineWait == 0:
		n.baselineWait = medianWait
	case medianWait > n.baselineWait:
		n.baselineWait += time.Duration(baselineRiseGain * float64(medianWait-n.baselineWait))
	case medianWait > 0:
		n.baselineWait += time.Duration(sendGain * float64(medianWait-n.baselineWait))
	}
	headroom := 1 - float64(medianWait-n.baselineWait)/float64(max(toleratedWaitDelay, n.baselineWait/2))
	switch isLimited := sentRate > decreaseFactor*limit; {
	case isLimited && medianWait == 0:
		limit *= maxGrowthFactor
	case isLimited || headroom < 0:
		limit += limit*sendGain*min(max(headroom, -2), 1) + sendIncrement
	case sentRate == 0:
		limit += sendGain * (initialBytesPerSecond - limit)
	}
	n.limiter.SetLimit(rate.Limit(limit))
	return limit
}
