package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/apierror"
)

// requestClass selects a limiter. Classes share no capacity, so none can exhaust another's.
type requestClass string

const (
	// classPublic has no limiter and needs no token.
	classPublic requestClass = "public"
	classQuery  requestClass = "query"
	classBulk   requestClass = "bulk"
	classEdit   requestClass = "edit"
	// classRevokingPut is a refused edit, while the router checks whether it revokes access.
	classRevokingPut requestClass = "revoking put"
	classPermission  requestClass = "permission"
	// classExport is the change feed and /v1/analyze, whose responses are large.
	classExport requestClass = "export"
	classAdmin  requestClass = "admin"
)

func newLimiters() map[requestClass]*limiter {
	limiters := map[requestClass]*limiter{}
	add := func(class requestClass, capacity usage, maxWait time.Duration, yieldsTo ...*limiter) *limiter {
		limiters[class] = newLimiter(class, capacity, maxWait, yieldsTo...)
		return limiters[class]
	}
	permission := add(classPermission, usage{4096, 128 << 20}, time.Second)
	edit := add(classEdit, usage{1024, 256 << 20}, 500*time.Millisecond, permission)
	add(classBulk, usage{128, 512 << 20}, time.Second, edit, permission)
	add(classRevokingPut, usage{32, 32 * maxRevokingPutBytes}, 250*time.Millisecond)
	add(classQuery, usage{1024, 256 << 20}, 100*time.Millisecond)
	add(classExport, usage{32, 512 << 20}, time.Second)
	add(classAdmin, usage{512, 64 << 20}, time.Second)
	return limiters
}

// usage counts requests and the bytes that they hold.
type usage struct {
	requestCount, byteCount int64
}

func (u usage) add(other usage) usage {
	return usage{u.requestCount + other.requestCount, u.byteCount + other.byteCount}
}

func (u usage) exceeds(limit usage) bool {
	return u.requestCount > limit.requestCount || u.byteCount > limit.byteCount
}

// limiter bounds the requests of one class, running and waiting. One organization gets at most
// three quarters of the capacity and half of the queue, and freed capacity goes to the waiting
// organization with the fewest running requests.
type limiter struct {
	class       requestClass
	capacity    usage
	orgCapacity usage
	maxWait     time.Duration
	// While any of yieldsTo is congested, this limiter refuses everything.
	yieldsTo []*limiter

	// mutex protects the fields below, and those of orgUsage and ticket.
	mutex sync.Mutex
	used  usage
	// orgs holds the organizations that have a running or waiting request.
	orgs map[string]*orgUsage
	// waiters is in arrival order. None of them fits.
	waiters []*ticket
}

type orgUsage struct {
	name        string
	used        usage
	waiterCount int64
}

// ticket is one request's share of a limiter.
type ticket struct {
	limiter   *limiter
	org       *orgUsage
	byteCount int64
	// admitted is closed when a waiting request may run.
	admitted chan struct{}
}

func newLimiter(class requestClass, capacity usage, maxWait time.Duration, yieldsTo ...*limiter) *limiter {
	return &limiter{class: class, capacity: capacity, maxWait: maxWait, yieldsTo: yieldsTo, orgs: map[string]*orgUsage{},
		orgCapacity: usage{capacity.requestCount * 3 / 4, capacity.byteCount * 3 / 4}}
}

// isCongested needs more than one organization can hold, so that one flood blocks no other class.
func (l *limiter) isCongested() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.used.exceeds(l.orgCapacity)
}

func (l *limiter) buildRefusal() error {
	return apierror.New(apierror.Overloaded, "the router has no capacity for further %s requests", l.class)
}

// acquire admits a request of org that holds byteCount bytes, or fails with Overloaded within
// maxWait.
func (l *limiter) acquire(ctx context.Context, org string, byteCount int64) (*ticket, error) {
	if slices.ContainsFunc(l.yieldsTo, (*limiter).isCongested) {
		return nil, l.buildRefusal()
	}
	t := l.enqueue(org, byteCount)
	if t == nil {
		return nil, l.buildRefusal()
	}
	if t.admitted == nil {
		return t, nil
	}
	select {
	case <-t.admitted:
		return t, nil
	case <-time.After(l.maxWait):
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.waiters, t)
	if index < 0 {
		return t, nil
	}
	l.removeWaiter(index)
	l.forgetIfIdle(t.org)
	return nil, l.buildRefusal()
}

// enqueue returns a running ticket, a waiting one, or nil if the queue is full.
func (l *limiter) enqueue(org string, byteCount int64) *ticket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.orgs[org] == nil {
		l.orgs[org] = &orgUsage{name: org}
	}
	t := &ticket{limiter: l, org: l.orgs[org], byteCount: min(byteCount, l.orgCapacity.byteCount)}
	switch {
	case l.hasRoom(t.org, usage{1, t.byteCount}):
		l.charge(t.org, usage{1, t.byteCount})
	case int64(len(l.waiters)) < l.capacity.requestCount && t.org.waiterCount < l.capacity.requestCount/2:
		t.admitted = make(chan struct{})
		t.org.waiterCount++
		l.waiters = append(l.waiters, t)
	default:
		l.forgetIfIdle(t.org)
		return nil
	}
	return t
}

func (l *limiter) hasRoom(org *orgUsage, amount usage) bool {
	return !l.used.add(amount).exceeds(l.capacity) && !org.used.add(amount).exceeds(l.orgCapacity)
}

func (l *limiter) charge(org *orgUsage, amount usage) {
	l.used, org.used = l.used.add(amount), org.used.add(amount)
}

func (l *limiter) removeWaiter(index int) {
	l.waiters[index].org.waiterCount--
	l.waiters = slices.Delete(l.waiters, index, index+1)
}

func (l *limiter) forgetIfIdle(org *orgUsage) {
	if org.used.requestCount == 0 && org.waiterCount == 0 {
		delete(l.orgs, org.name)
	}
}

// reserveBytes adds to the bytes of a running request, or fails with Overloaded. It never waits,
// since requests that wait while they hold bytes can deadlock. A request is charged at most an
// organization's capacity, so any request can run on an idle router.
func (t *ticket) reserveBytes(byteCount int64) error {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	amount := usage{byteCount: min(byteCount, l.orgCapacity.byteCount-t.byteCount)}
	if !l.hasRoom(t.org, amount) {
		return l.buildRefusal()
	}
	l.charge(t.org, amount)
	t.byteCount += amount.byteCount
	return nil
}

// release ends a running request and admits the waiters that then fit.
func (t *ticket) release() {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.charge(t.org, usage{-1, -t.byteCount})
	l.forgetIfIdle(t.org)
	for index := l.chooseWaiter(); index >= 0; index = l.chooseWaiter() {
		waiter := l.waiters[index]
		l.removeWaiter(index)
		l.charge(waiter.org, usage{1, waiter.byteCount})
		close(waiter.admitted)
	}
}

// chooseWaiter returns the index of the next waiter to admit, or -1.
func (l *limiter) chooseWaiter() int {
	best := -1
	for i, waiter := range l.waiters {
		isBetter := best < 0 || waiter.org.used.requestCount < l.waiters[best].org.used.requestCount
		if isBetter && l.hasRoom(waiter.org, usage{1, waiter.byteCount}) {
			best = i
		}
	}
	return best
}
