package dispatch

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// A call waits for the first answer of its read for at most deferralRoundTrips.
	deferralRoundTrips = 3
	// From minRedundantCallCount calls on, two start at once, so that the others rarely wait for a stall.
	minRedundantCallCount = 4
)

// deferBusyCalls returns the assignments that start now: those of the fastest nodes, and of all that have idle cores.
// The others start at the read's next event. journal/read-tail.md has the gain.
func (c *readCall[Reply]) deferBusyCalls(assignments []assignment) (started []assignment) {
	type estimatedCall struct {
		assignment
		replicaEstimate
	}
	calls := make([]estimatedCall, len(assignments))
	for i, assigned := range assignments {
		calls[i] = estimatedCall{assigned, c.dispatcher.estimateReplica(c.Targets[assigned.indexes[0]], assigned.node, c.startTime)}
	}
	slices.SortFunc(calls, func(a, b estimatedCall) int { return cmp.Compare(a.computeCost(), b.computeCost()) })
	deadline := c.startTime.Add(deferralRoundTrips * calls[0].delay)
	for i, call := range calls {
		if i == 0 || i == 1 && len(calls) >= minRedundantCallCount || call.utilization < maxSpareUtilization {
			started = append(started, call.assignment)
			continue
		}
		c.deferred = append(c.deferred, call.assignment)
		for _, index := range call.indexes {
			c.scheduleWake(&c.states[index], deadline)
		}
	}
	return started
}

// startDeferredCalls precedes the handling of a timer, and follows that of a result.
func (c *readCall[Reply]) startDeferredCalls(ctx context.Context) {
	for _, assigned := range c.deferred {
		c.startAttempt(ctx, assigned, time.Now())
	}
	c.deferred = nil
}
