package dispatch

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// leaderlessTimeout is the time after which a group for which no lookup has named a leader counts as leaderless.
const leaderlessTimeout = time.Second

var (
	errTooManyWaiters     = apierror.New(apierror.Unavailable, "it has no leader, and too many requests are waiting")
	errLeaderlessDeadline = apierror.New(apierror.Unavailable, "it has no reachable leader")
)

type (
	waitLimitKey          struct{}
	leaderlessDeadlineKey struct{}
)

// WithLeaderlessDeadline returns a context whose calls fail with Unavailable after deadline, once a replica has answered that
// their group is leaderless, or has a leader that does not answer. So successive calls share one wait for elections, but each has CallTimeout on a slow link.
func WithLeaderlessDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, leaderlessDeadlineKey{}, deadline)
}

// WithWaitLimit returns a context whose calls to a leaderless group fail with Unavailable once mayWait returns false.
// They would otherwise hold their caller's capacity until CallTimeout.
func WithWaitLimit(ctx context.Context, mayWait func() bool) context.Context {
	return context.WithValue(ctx, waitLimitKey{}, mayWait)
}

// checkWaitLimit is for a call that has no reply yet. hasFailed means that the call suspects the group.
func (d *Dispatcher) checkWaitLimit(ctx context.Context, id keyspace.PartitionID, hasFailed bool) error {
	mayWait, hasLimit := ctx.Value(waitLimitKey{}).(func() bool)
	deadline, hasDeadline := ctx.Value(leaderlessDeadlineKey{}).(time.Time)
	if !hasLimit && !hasDeadline {
		return nil
	}
	isLeaderless, hasAnswer := d.getLookup(id).isLeaderless()
	if replicas, err := d.getReplicas(id); err == nil && (hasFailed || isLeaderless) {
		d.startLookup(id, replicas)
	}
	if isLeaderless && hasLimit && !mayWait() {
		return buildTimeoutError(id, errTooManyWaiters)
	}
	if hasDeadline && time.Now().After(deadline) && (isLeaderless && hasAnswer || hasFailed && d.getLookup(id).hasSilentLeader()) {
		return buildTimeoutError(id, errLeaderlessDeadline)
	}
	return nil
}

// leaderlessPeriod is the first and last of a series of lookups that named no leader. It is zero after one that did.
type leaderlessPeriod struct {
	firstTime, lastTime time.Time
	// hasAnswer means that a replica of the group has answered one of them. On a slow link, all of them time out.
	hasAnswer bool
}

func (l *leaderLookup) recordResult(hasAnswer, hasLeader bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch now := time.Now(); {
	case hasLeader:
		l.leaderless = leaderlessPeriod{}
	case now.Sub(l.leaderless.lastTime) > leaderlessTimeout:
		l.leaderless = leaderlessPeriod{now, now, hasAnswer}
	default:
		l.leaderless.lastTime, l.leaderless.hasAnswer = now, l.leaderless.hasAnswer || hasAnswer
	}
}

func (l *leaderLookup) isLeaderless() (isLeaderless, hasAnswer bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.leaderless.lastTime.Sub(l.leaderless.firstTime) >= leaderlessTimeout && time.Since(l.leaderless.lastTime) <= leaderlessTimeout, l.leaderless.hasAnswer
}

// hasSilentLeader reports whether a replica has recently named a leader whose last lookup has failed.
func (l *leaderLookup) hasSilentLeader() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := l.reports[l.follower.ID]
	return time.Since(report.receiveTime) <= confirmationTimeout && l.failureTimes[report.leader].After(l.reports[report.leader].receiveTime)
}
