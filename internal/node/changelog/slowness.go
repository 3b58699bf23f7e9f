package changelog

import (
	"sync/atomic"
	"time"
)

// Every read barrier and every write of a group waits for its leader, so routers cannot avoid a
// leader whose process is starved or whose disk is slow. It notices that by its late ticks or its long
// syncs, passes its leadership on, and does not get it back until it has recovered. Delays are
// compared between nodes, so an overload of all of them moves nothing.
const (
	// slowDelay is the mean delay from which a node may count as slow.
	slowDelay     = 30 * time.Millisecond
	slownessRatio = 4
	// The mean gives the last sample a weight of 1/delayWindow. With maxDelaySample, one pause is not enough.
	delayWindow    = 8
	maxDelaySample = 200 * time.Millisecond
	// A node yields once it has been slow for minSlowDuration. Transfers in a shorter
	// burst of work, such as a record in every partition, would only lengthen it.
	minSlowDuration = time.Second
)

// delayMeter takes one sample at each tick, from one goroutine. Its fields are of type time.Duration.
type delayMeter struct{ mean, total atomic.Int64 }

func (m *delayMeter) recordSample(tickInterval, delay time.Duration) {
	delay = min(max(delay, 0), maxDelaySample)
	mean := m.getMean()
	mean += (delay - mean) / delayWindow
	if m.mean.Store(int64(mean)); mean < slowDelay {
		m.total.Store(0)
	} else {
		m.total.Add(int64(tickInterval + delay))
	}
}

func (m *delayMeter) getMean() time.Duration { return time.Duration(m.mean.Load()) }

func (m *delayMeter) isPersistent() bool { return time.Duration(m.total.Load()) > minSlowDuration }

func isMuchSlower(delay, otherDelay time.Duration) bool {
	return delay >= slowDelay && delay > slownessRatio*otherDelay
}
