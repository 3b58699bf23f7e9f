package admission

import "time"

// An organization's request limit falls by a factor with each request that is refused further down,
// and rises by a step with each that is not.
const (
	minOrgRequestLimit = 2
	orgDecreaseFactor  = 0.9
	orgIncreaseStep    = 0.1
)

// Ticket is one request's share of a Limiter.
type Ticket struct {
	limiter              *Limiter
	org                  *orgState
	byteCount            int64
	queueTime, startTime time.Time
	isRefused, isIgnored bool
	transfer             transfer
	// excessBytes is the part of byteCount that counts toward Limiter.excessBytes.
	excessBytes int64
	// workBytes is the part of byteCount that does not count toward Config.QueueCapacity.
	workBytes int64
	// isEvicted means that the limiter no longer counts the ticket.
	isEvicted bool
	// admitted is closed when a waiting request may run.
	admitted chan struct{}
}

// getUsage returns what a running ticket holds.
func (t *Ticket) getUsage() Usage { return Usage{1, t.byteCount} }

func (t *Ticket) getRunningUsage() Usage {
	return Usage{1, min(t.byteCount, t.limiter.getOrgCapacity().ByteCount)}
}

func (t *Ticket) getQueuedUsage() Usage {
	return Usage{1, min(t.byteCount-t.workBytes, t.limiter.config.QueueCapacity.ByteCount)}
}

// ReserveBytes adds to the bytes of a running request, or fails with Overloaded. It never waits,
// since requests that wait while they hold bytes can deadlock.
func (t *Ticket) ReserveBytes(byteCount int64) error {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	amount := Usage{ByteCount: min(byteCount, l.getOrgCapacity().ByteCount-t.byteCount)}
	l.evictTransfers(t.org, amount)
	if t.isEvicted || !l.hasOrgCapacity(t.org, amount) {
		return l.BuildRefusal()
	}
	if !l.hasCapacity(t.org, amount) {
		if !t.mayExceedCapacity(amount.ByteCount) {
			return l.BuildRefusal()
		}
		l.excessBytes, t.excessBytes = l.excessBytes+amount.ByteCount, t.excessBytes+amount.ByteCount
	}
	l.addUsage(t.org, amount)
	if _, isTransferring := l.transfers[t]; isTransferring {
		l.transferring = l.transferring.add(amount)
	}
	t.byteCount += amount.ByteCount
	return nil
}

// mayExceedCapacity reports whether several requests of another organization hold over twice as much as the other
// requests of t.org. Those take all freed capacity, so t could never grow. The excess is at most one organization's capacity.
func (t *Ticket) mayExceedCapacity(byteCount int64) bool {
	if l := t.limiter; l.excessBytes+byteCount <= l.getOrgCapacity().ByteCount {
		for _, other := range l.orgs {
			if other != t.org && other.used.RequestCount > 1 && other.used.ByteCount > 2*(t.org.used.ByteCount-t.byteCount) {
				return true
			}
		}
	}
	return false
}

// IsLimiterHalfFree reports whether the other requests hold at most half of the capacity.
func (t *Ticket) IsLimiterHalfFree() bool {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.used.subtract(t.getUsage()).exceeds(l.config.Capacity.scale(1, 2))
}

// ReportRefusal notes that the request was refused after its admission. Until its organization is
// idle or served again, fewer of its requests run, so that the excess is refused before it costs work.
func (t *Ticket) ReportRefusal() { t.isRefused = true }

// IgnoreOutcome notes that neither the request's duration nor its refusal must lower a limit, as after a timeout on a
// partition that is down.
func (t *Ticket) IgnoreOutcome() { t.isIgnored = true }

// Release ends a running request. It must be called once.
func (t *Ticket) Release() {
	l, org := t.limiter, t.org
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.isEvicted {
		return
	}
	l.adaptRequestLimit(t)
	if t.isRefused && !t.isIgnored {
		org.requestLimit = max(orgDecreaseFactor*min(org.requestLimit, float64(org.used.RequestCount)), l.getMinOrgRequestLimit(org))
	} else {
		org.requestLimit += orgIncreaseStep
	}
	org.requestLimit = min(org.requestLimit, l.maxRequestLimit)
	l.endTicket(t)
	l.admitWaiters()
}
