package dispatch

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// leaderlessTimeout is the time after which a group for which no lookup has named a leader counts as leaderless.
const leaderlessTimeout = time.Second

var errTooManyWaiters = apierror.New(apierror.Unavailable, "it has no leader, and too many requests are waiting")

type waitLimitKey struct{}

// WithWaitLimit returns a context whose calls to a leaderless group fail with Unavailable once mayWait returns false.
// They would otherwise hold their caller's capacity until CallTimeout.
func WithWaitLimit(ctx context.Context, mayWait func() bool) context.Context {
	return context.WithValue(ctx, waitLimitKey{}, mayWait)
}

// checkWaitLimit is for a call that has no reply yet. hasFailed means that the call suspects the group.
func (d *Dispatcher) checkWaitLimit(ctx context.Context, id keyspace.PartitionID, hasFailed bool) error {
	mayWait, hasLimit := ctx.Value(waitLimitKey{}).(func() bool)
	if !hasLimit {
		return nil
	}
	isLeaderless := d.getLookup(id).isLeaderless()
	if replicas, err := d.getReplicas(id); err == nil && (hasFailed || isLeaderless) {
		d.startLookup(id, replicas)
	}
	if isLeaderless && !mayWait() {
		return buildTimeoutError(id, errTooManyWaiters)
	}
	return nil
}

// leaderlessPeriod is the first and last of a series of lookups that named no leader. It is zero after one that did.
type leaderlessPeriod struct{ firstTime, lastTime time.Time }

func (l *leaderLookup) recordResult(hasLeader bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch now := time.Now(); {
	case hasLeader:
		l.leaderless = leaderlessPeriod{}
	case now.Sub(l.leaderless.lastTime) > leaderlessTimeout:
		l.leaderless = leaderlessPeriod{now, now}
	default:
		l.leaderless.lastTime = now
	}
}

func (l *leaderLookup) isLeaderless() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.leaderless.lastTime.Sub(l.leaderless.firstTime) >= leaderlessTimeout && time.Since(l.leaderless.lastTime) <= leaderlessTimeout
}
