package dispatch

import (
	"sync/atomic"
	"time"
)

const (
	// A round trip that includes no work is late after maxPromptRoundTrip.
	maxPromptRoundTrip = 50 * time.Millisecond

	// An extraCallBudget gains a token in each extraCallInterval, and for each requestsPerExtraCall requests.
	extraCallInterval    = 500 * time.Millisecond
	requestsPerExtraCall = 4
	// Calls to suspected nodes, and then late hedges and retries, leave a part of the burst to the lookups that a failover needs.
	maxExtraCallBurst, maxLateHedgeBurst, maxProbeBurst = 32, 24, 16

	// The nodes are congested while the late round trips lead the prompt ones by minCongestionLead.
	minCongestionLead, maxCongestionLead = 4, 8
)

// extraCallBudget is a token bucket for the calls that waiting causes: probes, lookups, late hedges and retries. A limit for
// each node or group would not bind a router with a few requests a second, and hundreds of those kept a cluster overloaded.
type extraCallBudget struct {
	startTime time.Time
	// fullTime is when the bucket will be full, since startTime.
	fullTime atomic.Int64
}

func (b *extraCallBudget) getDebt() time.Duration {
	return max(time.Duration(b.fullTime.Load())-time.Since(b.startTime), 0)
}

func (b *extraCallBudget) repayDebt(amount time.Duration) {
	if debt := b.getDebt(); debt > 0 {
		b.fullTime.Add(-int64(min(debt, amount)))
	}
}

func (b *extraCallBudget) recordRequests(requestCount int) {
	b.repayDebt(time.Duration(requestCount) * extraCallInterval / requestsPerExtraCall)
}

func (b *extraCallBudget) refundToken() { b.repayDebt(extraCallInterval) }

// takeToken fails if burstCount tokens are taken. Concurrent callers may share a token.
func (b *extraCallBudget) takeToken(burstCount time.Duration) bool {
	debt := b.getDebt() + extraCallInterval
	if debt > burstCount*extraCallInterval {
		return false
	}
	b.fullTime.Store(int64(time.Since(b.startTime) + debt))
	return true
}

// refundIfPrompt makes a call free that has ended soon after startTime, and so met no overload.
func (b *extraCallBudget) refundIfPrompt(startTime time.Time) {
	if time.Since(startTime) <= maxPromptRoundTrip {
		b.refundToken()
	}
}

// AdmitExtraCall reports whether the caller may make a further call because an earlier one is late.
func (d *Dispatcher) AdmitExtraCall() bool { return d.extraCalls.takeToken(maxExtraCallBurst) }

// admitRetryRound reports whether a call may try the replicas again that have all failed it.
func (d *Dispatcher) admitRetryRound() bool {
	return !d.IsCongested() || d.extraCalls.takeToken(maxLateHedgeBurst)
}

// congestionDetector counts only answered calls, so silent nodes are no congestion. Racing updates can lose a sample.
type congestionDetector struct {
	lateLead atomic.Int32
	lateTime atomic.Pointer[time.Time]
}

func (c *congestionDetector) recordRoundTrip(roundTrip time.Duration) {
	if lead := c.lateLead.Load(); roundTrip > maxPromptRoundTrip {
		c.lateTime.Store(new(time.Now()))
		c.lateLead.Store(min(lead+1, maxCongestionLead))
	} else if lead > 0 {
		c.lateLead.Store(lead - 1)
	}
}

// IsCongested reports whether most recent round trips were late. A slow disk or an expensive request does not cause that.
func (d *Dispatcher) IsCongested() bool {
	return d.congestion.lateLead.Load() >= minCongestionLead && time.Since(*d.congestion.lateTime.Load()) < CallTimeout
}
