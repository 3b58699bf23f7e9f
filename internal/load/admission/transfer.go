package admission

import (
	"cmp"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// stallTimeout is the time without progress after which any request may evict a transfer.
const stallTimeout = time.Second

// transfer is a period in which a request waits for its client, which can make it arbitrarily long.
type transfer struct {
	startTime, progressTime time.Time
	interrupt               func()
}

// BeginTransfer makes the ticket evictable until EndTransfer. An eviction gives its capacity to another request and calls
// interrupt, which must end the transfer without blocking. A transfer counts neither as congestion nor as slowness.
func (t *Ticket) BeginTransfer(interrupt func()) {
	l, now := t.limiter, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.transfer = transfer{now, now, interrupt}
	l.transfers[t] = struct{}{}
	l.transferring = l.transferring.add(t.getUsage())
}

// ReportProgress notes that a part of the transfer is complete. It fails with Overloaded after an eviction.
func (t *Ticket) ReportProgress() error {
	t.limiter.mutex.Lock()
	defer t.limiter.mutex.Unlock()
	if t.isEvicted {
		return t.limiter.buildEviction()
	}
	t.transfer.progressTime = time.Now()
	return nil
}

// EndTransfer fails with Overloaded after an eviction. Only Release may follow then.
func (t *Ticket) EndTransfer() error {
	t.limiter.mutex.Lock()
	defer t.limiter.mutex.Unlock()
	if t.isEvicted {
		return t.limiter.buildEviction()
	}
	t.limiter.removeTransfer(t)
	t.startTime = t.startTime.Add(time.Since(t.transfer.startTime))
	return nil
}

func (l *Limiter) buildEviction() error {
	return apierror.New(apierror.Overloaded, "%s, and the body of this one arrived too slowly", l.config.Refusal)
}

func (l *Limiter) removeTransfer(t *Ticket) {
	delete(l.transfers, t)
	l.transferring = l.transferring.subtract(t.getUsage())
}

// evictTransfers evicts until amount fits for org, or no transfer qualifies.
func (l *Limiter) evictTransfers(org *orgState, amount Usage) {
	for len(l.transfers) > 0 && (!l.hasOrgCapacity(org, amount) || !l.hasCapacity(org, amount)) {
		victim := l.selectVictim(org, amount)
		if victim == nil {
			return
		}
		l.removeTransfer(victim)
		l.endTicket(victim)
		victim.isEvicted = true
		victim.transfer.interrupt()
	}
}

// selectVictim returns a transfer of the organization that holds the most of what org lacks. The transfer is stalled, or else
// has lasted half of MaxWait while its organization holds more than org would. So equal uploads never evict each other in turn.
func (l *Limiter) selectVictim(org *orgState, amount Usage) (victim *Ticket) {
	requested := org.used.add(amount)
	isOwnLimit := !l.hasOrgCapacity(org, amount)
	lacksBytes := l.used.add(amount).ByteCount > l.config.Capacity.ByteCount || requested.ByteCount > l.getOrgCapacity().ByteCount
	getShare := func(usage Usage) int64 {
		if lacksBytes {
			return usage.ByteCount
		}
		return usage.RequestCount
	}
	now := time.Now()
	for t := range l.transfers {
		isStalled := now.Sub(t.transfer.progressTime) >= stallTimeout
		exceedsShare := now.Sub(t.transfer.startTime) >= l.config.MaxWait/2 && getShare(t.org.used) > getShare(requested)
		if !isStalled && !exceedsShare || isOwnLimit && t.org != org {
			continue
		}
		if victim == nil || cmp.Or(
			cmp.Compare(getShare(t.org.used), getShare(victim.org.used)), victim.transfer.progressTime.Compare(t.transfer.progressTime)) > 0 {
			victim = t
		}
	}
	return victim
}

// evictForWaiters gives what it evicts to the waiters of org, ahead of those of the evicted organizations.
func (l *Limiter) evictForWaiters(org *orgState) {
	transferCount := len(l.transfers)
	for len(org.waiters) > 0 {
		amount := org.waiters[0].getRunningUsage()
		l.evictTransfers(org, amount)
		// Without an eviction, it passes an earlier waiter only if slow transfers hold that one back.
		if !l.hasOrgCapacity(org, amount) || !l.hasCapacity(org, amount) || len(l.transfers) == transferCount && !l.hasSlowTransfer() {
			break
		}
		l.admitFirstWaiter(org)
	}
	l.admitWaiters()
}

func (l *Limiter) hasSlowTransfer() bool {
	for t := range l.transfers {
		if time.Since(t.transfer.startTime) >= l.config.MaxWait/2 {
			return true
		}
	}
	return false
}
