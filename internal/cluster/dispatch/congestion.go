package dispatch

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// A round trip that includes no work is late if it takes maxPromptDelay longer than one of the recent ones. Unlike those
	// of an overload, the round trips of a slow network are about equal.
	maxPromptDelay       = 50 * time.Millisecond
	recentRoundTripCount = 8
	// A prompt round trip shows for promptAnswerLifetime that not all nodes are overloaded.
	promptAnswerLifetime, promptTimeResolution = 1500 * time.Millisecond, 100 * time.Millisecond

	// A callBudget gains a token in each of its intervals, and for each requestsPerToken requests.
	extraCallInterval, suspectCallInterval = 500 * time.Millisecond, time.Second
	requestsPerToken                       = 4
	// Late hedges, retries and the probes of suspected nodes leave a part of the burst to the lookups that a failover needs.
	maxCallBurst, maxRepetitionBurst = 24, 16

	// maxExtendedDelay is below leaderlessTimeout.
	waitTimePerDelay, maxExtendedDelay = 4, 750 * time.Millisecond

	// The nodes are congested while the late round trips lead the prompt ones by minCongestionLead.
	minCongestionLead, maxCongestionLead = 4, 8
	// In an overload, a request takes about congestionDelayFactor times as long as a round trip waits in queues. maxCongestionDelay
	// leaves a call the time to try each replica.
	congestionDelayFactor, maxCongestionDelay = 16, CallTimeout / 4
	// The delay also suppresses the probes that would replace old round trips. Without maxSampleAge, one from before a
	// network became slow would keep it up.
	maxSampleAge = 3 * time.Second
)

// callBudget is a token bucket for the calls that waiting causes. A limit for each node or group would not bind a router with a
// few requests a second, and hundreds of those kept a cluster overloaded.
type callBudget struct {
	startTime     time.Time
	tokenInterval time.Duration
	// fullTime is when the bucket will be full, since startTime.
	fullTime atomic.Int64
}

func (b *callBudget) getDebt() time.Duration {
	return max(time.Duration(b.fullTime.Load())-time.Since(b.startTime), 0)
}

func (b *callBudget) repayDebt(amount time.Duration) {
	if debt := b.getDebt(); debt > 0 {
		b.fullTime.Add(-int64(min(debt, amount)))
	}
}

func (b *callBudget) refundToken() { b.repayDebt(b.tokenInterval) }

// takeToken fails if burstCount tokens are taken. Concurrent callers may share a token.
func (b *callBudget) takeToken(burstCount int) bool {
	debt := b.getDebt() + b.tokenInterval
	if debt > time.Duration(burstCount)*b.tokenInterval {
		return false
	}
	b.fullTime.Store(int64(time.Since(b.startTime) + debt))
	return true
}

func (d *Dispatcher) recordRequests(requestCount int) {
	for _, b := range [...]*callBudget{&d.extraCalls, &d.suspectCalls} {
		b.repayDebt(time.Duration(requestCount) * b.tokenInterval / requestsPerToken)
	}
}

// refundIfPrompt makes a call free that has not been late since startTime, and so met no overload.
func (d *Dispatcher) refundIfPrompt(budget *callBudget, startTime time.Time) {
	if !d.congestion.isLate(time.Since(startTime)) {
		budget.refundToken()
	}
}

// AdmitExtraCall reports whether the caller may make a further call because an earlier one is late.
func (d *Dispatcher) AdmitExtraCall() bool { return d.admitCall(&d.extraCalls, maxCallBurst) }

// admitCall takes no token while nodes answer promptly. The calls to silent nodes would otherwise leave none for the live ones.
func (d *Dispatcher) admitCall(budget *callBudget, burstCount int) bool {
	promptTime := d.congestion.promptTime.Load()
	return promptTime != nil && time.Since(*promptTime) < promptAnswerLifetime && !d.IsCongested() || budget.takeToken(burstCount)
}

// extendDelay spaces the lookups and retries of a call that has waited since startTime. Those are free at prompt nodes, even if another
// one is overloaded. The control group is exempt, since its leader needs a confirmation within confirmationTimeout.
func (d *Dispatcher) extendDelay(delay time.Duration, id keyspace.PartitionID, startTime time.Time) time.Duration {
	if id == clustermap.ControlGroupID {
		return delay
	}
	return max(delay, min(time.Since(startTime)/waitTimePerDelay, maxExtendedDelay), d.getCongestionDelay())
}

// congestionDetector counts only answered calls, so silent nodes are no congestion. Racing updates can lose a sample.
type congestionDetector struct {
	recentRoundTrips [recentRoundTripCount]atomic.Int64
	// sampleTimes holds the end of each of recentRoundTrips, since processStartTime.
	sampleTimes [recentRoundTripCount]atomic.Int64
	sampleCount atomic.Uint32
	lateLead    atomic.Int32
	// promptTime is up to promptTimeResolution before the last prompt round trip.
	lateTime, promptTime atomic.Pointer[time.Time]
	// lateDuration is the time for which a late round trip was under way, from the end of the first of a series until lateTime.
	lateDuration atomic.Int64
}

func (c *congestionDetector) isLate(roundTrip time.Duration) bool {
	for i := 0; i < recentRoundTripCount && roundTrip > maxPromptDelay; i++ {
		if roundTrip > time.Duration(c.recentRoundTrips[i].Load())+maxPromptDelay {
			return true
		}
	}
	return false
}

func (c *congestionDetector) recordRoundTrip(roundTrip time.Duration) {
	index := c.sampleCount.Add(1) % recentRoundTripCount
	c.recentRoundTrips[index].Store(int64(roundTrip))
	c.sampleTimes[index].Store(int64(time.Since(processStartTime)))
	lead := c.lateLead.Load()
	if c.isLate(roundTrip) {
		now := time.Now()
		if lead == 0 || now.Sub(*c.lateTime.Load()) > maxSampleAge {
			c.lateDuration.Store(0)
		} else {
			c.lateDuration.Add(int64(min(max(now.Sub(*c.lateTime.Load()), 0), roundTrip)))
		}
		c.lateTime.Store(&now)
		c.lateLead.Store(min(lead+1, maxCongestionLead))
		return
	}
	if lead > 0 {
		c.lateLead.Store(lead - 1)
	}
	if last := c.promptTime.Load(); last == nil || time.Since(*last) > promptTimeResolution {
		c.promptTime.Store(new(time.Now()))
	}
}

// IsCongested reports whether most recent round trips were late. A slow network or disk, or an expensive request, does not cause that.
func (d *Dispatcher) IsCongested() bool {
	return d.congestion.lateLead.Load() >= minCongestionLead && time.Since(*d.congestion.lateTime.Load()) < CallTimeout
}

// getCongestionDelay returns the time that a request may spend in queues, or 0 unless the nodes are congested. No timer of a waiting
// call and no timeout of a probe is shorter. Even a timer that starts no call takes CPU time, in proportion to the latency.
func (d *Dispatcher) getCongestionDelay() time.Duration {
	if !d.IsCongested() {
		return 0
	}
	shortest, median := d.congestion.summarizeRoundTrips(maxSampleAge)
	// The late round trips of a pause all end together, and show no lasting queue.
	lateDuration := time.Duration(d.congestion.lateDuration.Load())
	return min(congestionDelayFactor*(median-shortest), 2*lateDuration, maxCongestionDelay)
}

// GetMedianRoundTrip returns the median of the last round trips to any nodes, without the time for work.
func (d *Dispatcher) GetMedianRoundTrip() time.Duration {
	_, median := d.congestion.summarizeRoundTrips(math.MaxInt64)
	return median
}

// summarizeRoundTrips returns zeros if no round trip has ended within maxAge.
func (c *congestionDetector) summarizeRoundTrips(maxAge time.Duration) (shortest, median time.Duration) {
	roundTrips, now := make([]time.Duration, 0, recentRoundTripCount), time.Since(processStartTime)
	for i := range c.recentRoundTrips {
		if sampleTime := time.Duration(c.sampleTimes[i].Load()); sampleTime != 0 && now-sampleTime <= maxAge {
			roundTrips = append(roundTrips, time.Duration(c.recentRoundTrips[i].Load()))
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		return 0, 0
	}
	return roundTrips[0], roundTrips[len(roundTrips)/2]
}
