package access

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// LeaseDuration is how long a confirmation of the registry is valid, from its start.
	LeaseDuration = 3 * time.Second
	// RevocationDelay outlasts every lease that began earlier, on clocks whose rates differ by up to 3%.
	RevocationDelay = LeaseDuration + 100*time.Millisecond
	// renewalAge leaves a renewal the time of an election before a request has to wait for it.
	renewalAge = time.Second
	// renewalRetryDelay spaces failed renewals.
	renewalRetryDelay = 50 * time.Millisecond
)

// Lease tells whether a router's registry was confirmed within LeaseDuration. It renews itself only
// while it is used, so an idle router wakes no partition. It is safe for concurrent use.
type Lease struct {
	confirm func(context.Context) error
	// readWallClock returns a time without a monotonic reading.
	readWallClock func() time.Time
	// confirmedTime is the start of the last successful confirmation, or nil.
	confirmedTime atomic.Pointer[clockReading]
	requested     chan struct{}
	// renewalError is the result of the last renewal.
	renewalError      atomic.Pointer[error]
	recentRevocations atomic.Pointer[pb.RecentRevocations]

	mutex sync.Mutex
	// handled is closed and replaced after each request for a renewal, so that waiters need not poll.
	handled chan struct{}
}

// NewLease returns an expired lease. confirm returns nil once the registry holds every revocation
// that all partitions had committed before the call.
func NewLease(confirm func(context.Context) error) *Lease {
	return &Lease{
		confirm: confirm, readWallClock: func() time.Time { return time.Now().Round(0) },
		requested: make(chan struct{}, 1), handled: make(chan struct{}),
	}
}

// clockReading is one instant on two clocks. The monotonic one stops while the machine is suspended, and the wall clock can be set back.
type clockReading struct{ monotonic, wall time.Time }

// getAge follows the clock that has advanced further.
func (l *Lease) getAge() time.Duration {
	confirmed := l.confirmedTime.Load()
	if confirmed == nil {
		return LeaseDuration
	}
	return max(time.Since(confirmed.monotonic), l.readWallClock().Sub(confirmed.wall))
}

// checkValidity requests a renewal if one is due.
func (l *Lease) checkValidity() bool {
	age := l.getAge()
	if age >= renewalAge {
		select {
		case l.requested <- struct{}{}:
		default:
		}
	}
	return age < LeaseDuration
}

// IsLost reports whether the lease has expired and its last renewal failed. It requests a renewal, but does not wait for it.
func (l *Lease) IsLost() bool { return !l.checkValidity() && l.GetRenewalError() != nil }

// GetRenewalError returns why the last renewal failed, or nil.
func (l *Lease) GetRenewalError() error {
	if err := l.renewalError.Load(); err != nil {
		return *err
	}
	return nil
}

// WaitUntilValid reports whether the lease is valid, waiting up to timeout for a renewal. The caller
// must read the registry afterward.
func (l *Lease) WaitUntilValid(ctx context.Context, timeout time.Duration) bool {
	if l.checkValidity() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		l.mutex.Lock()
		handled := l.handled
		l.mutex.Unlock()
		if l.checkValidity() {
			return true
		}
		select {
		case <-handled:
		case <-ctx.Done():
			return false
		}
	}
}

// Run renews the lease on request until ctx ends.
func (l *Lease) Run(ctx context.Context) {
	for {
		select {
		case <-l.requested:
		case <-ctx.Done():
			return
		}
		if l.getAge() >= renewalAge && l.renewLease(ctx) != nil {
			time.Sleep(renewalRetryDelay)
		}
		l.mutex.Lock()
		close(l.handled)
		l.handled = make(chan struct{})
		l.mutex.Unlock()
	}
}

func (l *Lease) renewLease(ctx context.Context) error {
	startTime := &clockReading{time.Now(), l.readWallClock()}
	ctx, cancel := context.WithTimeout(ctx, LeaseDuration)
	defer cancel()
	err := l.confirm(ctx)
	l.renewalError.Store(&err)
	if err != nil {
		return err
	}
	l.confirmedTime.Store(startTime)
	return nil
}
