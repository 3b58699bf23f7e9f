package admission

import "time"

// While Config.IsCongested holds and every request takes over congestedRequestDuration, the limit falls to half of the running
// requests in each congestionDecreaseInterval, as far as minCongestedRequestCount. Among hundreds of routers, none
// reaches Config.MinRequestCount before the nodes are overloaded.
const (
	congestedRequestDuration   = time.Second
	congestionDecreaseInterval = 500 * time.Millisecond
	minCongestedRequestCount   = 2
)

type congestionLimit struct {
	// requestCount is 0 while there is no limit.
	requestCount int64
	// promptTime is the end of the last request that succeeded within congestedRequestDuration.
	promptTime, decreaseTime time.Time
}

// adaptCongestionLimit lowers no limit for one slow partition, since the others answer promptly, or for one organization's flood.
func (l *Limiter) adaptCongestionLimit(finished *Ticket) {
	c, now := &l.congestion, time.Now()
	switch {
	case l.config.IsCongested == nil:
		return
	case now.Sub(finished.startTime) <= congestedRequestDuration:
		if finished.isRefused || finished.isFailed {
			return
		}
		if c.promptTime = now; c.requestCount > 0 {
			c.requestCount++
		}
	case now.Sub(c.promptTime) > congestedRequestDuration && now.Sub(c.decreaseTime) >= congestionDecreaseInterval && !l.refusals.hasFlood() && l.config.IsCongested():
		c.requestCount, c.decreaseTime = max(min(l.config.Capacity.RequestCount, l.used.RequestCount)/2, minCongestedRequestCount), now
	}
	l.applyRequestLimit()
}

func (l *Limiter) liftCongestionLimit() {
	if l.congestion.requestCount > 0 && !l.config.IsCongested() {
		l.congestion.requestCount = 0
		l.applyRequestLimit()
		l.admitWaiters()
	}
}
