package batching

import (
	"sync"
	"time"
)

const (
	rateWindow = 250 * time.Millisecond
	// minRateRatio is the share of its earlier call rate that a process must keep while it batches.
	minRateRatio = 0.7
	retryDelay   = 2 * time.Second
)

// Policy decides when the calls of a router are batched: from one call per interval on, unless the rate
// then falls. That means that clients wait for each response, so the delay would cost throughput. It is
// safe for concurrent use. The zero value never batches.
type Policy struct {
	// Interval is immutable.
	Interval time.Duration

	mutex                  sync.Mutex
	windowStart, retryTime time.Time
	callCount              int
	// Rates are in calls per Interval. unbatchedRate is 0 while calls are not batched.
	previousRate, unbatchedRate float64
}

// RecordCall returns the interval at which the call is batched, or 0.
func (p *Policy) RecordCall() time.Duration {
	if p.Interval == 0 {
		return 0
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.windowStart); elapsed >= rateWindow {
		rate := float64(p.callCount) * float64(p.Interval) / float64(elapsed)
		if sustainedRate := min(rate, p.previousRate); p.unbatchedRate == 0 && sustainedRate >= 1 && now.After(p.retryTime) {
			p.unbatchedRate = sustainedRate
		} else if rate < minRateRatio*p.unbatchedRate {
			p.unbatchedRate, p.retryTime = 0, now.Add(retryDelay)
		}
		p.windowStart, p.callCount, p.previousRate = now, 0, rate
	}
	if p.callCount++; p.unbatchedRate == 0 {
		return 0
	}
	return p.Interval
}
