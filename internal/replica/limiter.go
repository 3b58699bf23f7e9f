package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/apierror"
)

const (
	maxQueryQueueWait    = 500 * time.Millisecond
	maxWaitingPerOrgSlot = 64
)

// queryLimiter bounds the searches that run at once. A free slot goes to the waiting organization
// that has the fewest running, and one organization never holds all slots, so its flood delays only
// its own queries.
type queryLimiter struct {
	slotCount, orgSlotCount int

	mutex        sync.Mutex
	runningCount int
	orgs         map[string]*orgQueue
	// waiting holds the organizations with waiters, least recently served first.
	waiting []*orgQueue
}

type orgQueue struct {
	name         string
	runningCount int
	// A waiter's channel is closed when it has been given a slot.
	waiters []chan struct{}
}

func newQueryLimiter(slotCount int) *queryLimiter {
	return &queryLimiter{slotCount: slotCount + max(1, slotCount/4), orgSlotCount: slotCount, orgs: map[string]*orgQueue{}}
}

// acquireSlot returns Overloaded if no slot is free within maxQueryQueueWait.
func (l *queryLimiter) acquireSlot(ctx context.Context, org string) (release func(), err error) {
	l.mutex.Lock()
	queue := l.orgs[org]
	if queue == nil {
		queue = &orgQueue{name: org}
		l.orgs[org] = queue
	}
	release = func() { l.releaseSlot(queue) }
	if l.runningCount < l.slotCount && queue.runningCount < l.orgSlotCount {
		l.runningCount++
		queue.runningCount++
		l.mutex.Unlock()
		return release, nil
	}
	if len(queue.waiters) >= maxWaitingPerOrgSlot*l.orgSlotCount {
		l.mutex.Unlock()
		return nil, apierror.New(apierror.Overloaded, "organization %q has %d queries waiting on this node", org, maxWaitingPerOrgSlot*l.orgSlotCount)
	}
	granted := make(chan struct{})
	if queue.waiters = append(queue.waiters, granted); len(queue.waiters) == 1 {
		l.waiting = append(l.waiting, queue)
	}
	l.mutex.Unlock()

	select {
	case <-granted:
		return release, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(maxQueryQueueWait):
		err = apierror.New(apierror.Overloaded, "no query slot was free within %s", maxQueryQueueWait)
	}
	if !l.removeWaiter(queue, granted) {
		return release, nil
	}
	return nil, err
}

// removeWaiter returns false if the waiter has been given a slot in the meantime.
func (l *queryLimiter) removeWaiter(queue *orgQueue, granted chan struct{}) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(queue.waiters, granted)
	if index < 0 {
		return false
	}
	if queue.waiters = slices.Delete(queue.waiters, index, index+1); len(queue.waiters) == 0 {
		l.waiting = slices.DeleteFunc(l.waiting, func(other *orgQueue) bool { return other == queue })
	}
	l.forgetIdleQueue(queue)
	return true
}

func (l *queryLimiter) releaseSlot(released *orgQueue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	released.runningCount--
	l.forgetIdleQueue(released)
	if len(l.waiting) == 0 {
		return
	}
	next := slices.MinFunc(l.waiting, func(a, b *orgQueue) int { return a.runningCount - b.runningCount })
	if next.runningCount >= l.orgSlotCount {
		return
	}
	l.runningCount++
	next.runningCount++
	close(next.waiters[0])
	next.waiters = next.waiters[1:]
	l.waiting = slices.DeleteFunc(l.waiting, func(other *orgQueue) bool { return other == next })
	if len(next.waiters) > 0 {
		l.waiting = append(l.waiting, next)
	}
}

func (l *queryLimiter) forgetIdleQueue(queue *orgQueue) {
	if queue.runningCount == 0 && len(queue.waiters) == 0 {
		delete(l.orgs, queue.name)
	}
}
