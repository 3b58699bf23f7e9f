package client

import (
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
)

// These are added to a router's cost. Each exceeds any cost that latency and load can cause.
const (
	avoidedRouterCost = 1 << 30
	unreadyRouterCost = 1 << 40
)

type routerObserverKey struct{}

// WithRouterObserver returns a context whose calls report each attempt's router to observe, as an index into the URLs
// of New. Of a hedged search, they report the router whose response is used. observe runs on the calling goroutine.
func WithRouterObserver(ctx context.Context, observe func(routerIndex int)) context.Context {
	return context.WithValue(ctx, routerObserverKey{}, observe)
}

// selectRouter returns the index of the next router in turn that is ready, and neither slower nor busier than the others.
// It returns avoidedIndex, which may be -1, only if no other router is ready.
func (c *Client) selectRouter(avoidedIndex int) int {
	candidates, now := make([]balance.Candidate, 0, 16), time.Now()
	for index, target := range c.routers {
		cost := target.load.EstimateCost(now)
		if target.isUnready.Load() {
			cost += unreadyRouterCost
		} else if index == avoidedIndex {
			cost += avoidedRouterCost
		}
		candidates = append(candidates, balance.Candidate{Server: &target.load, Cost: cost})
	}
	startIndex := avoidedIndex + 1
	if avoidedIndex < 0 {
		startIndex = int(c.turnCount.Add(1) % uint64(len(c.routers)))
	}
	chosenIndex := balance.ChooseCandidate(candidates, startIndex, func(index int) { go c.routers[index].measureRoundTrip() })
	for index := startIndex % len(c.routers); ; index = (index + 1) % len(c.routers) {
		if c.routers[index].isUnready.Load() {
			c.routers[index].startProbe()
		}
		if index == chosenIndex {
			return chosenIndex
		}
		// Otherwise the successor of a skipped router would get two turns.
		c.turnCount.Add(1)
	}
}

// sendMeasured is sendRequest, and records its latency or its failure if outgoing has a class.
func (r *router) sendMeasured(ctx context.Context, outgoing request, output any) error {
	r.load.RunningCount.Add(1)
	defer r.load.RunningCount.Add(-1)
	startTime := time.Now()
	err := r.sendRequest(ctx, outgoing, output)
	switch {
	case outgoing.class == nil:
	case err == nil:
		r.load.RecordAnswer(outgoing.class, time.Since(startTime))
	case IsTransient(err) && !errors.Is(ctx.Err(), context.Canceled):
		r.load.RecordFailure()
	}
	return err
}

// sendAttempt sends outgoing to the router at index, or to another if that accepts no connection. It returns the
// index of the last router that it used. The last attempt of a call is never abandoned.
func (c *Client) sendAttempt(ctx context.Context, index int, isLast bool, outgoing request, output any) (usedIndex int, err error) {
	for remainingCount := len(c.routers) - 1; ; remainingCount-- {
		target := c.routers[index]
		send := func(ctx context.Context, output any) error {
			if isLast || len(c.routers) == 1 {
				return target.sendMeasured(ctx, outgoing, output)
			}
			return c.routers.sendWhileReady(ctx, target, outgoing, output)
		}
		if outgoing.isSearch && *c.isHedging && len(c.routers) > 1 {
			usedIndex, err = c.sendHedged(ctx, index, outgoing, output, send)
		} else {
			usedIndex, err = index, send(ctx, output)
		}
		// selectRouter returns an unready router only if all are.
		if remainingCount == 0 || !isDialError(err) || ctx.Err() != nil || target.isUnready.Swap(true) {
			break
		}
		index = c.selectRouter(index)
	}
	if observe, isSet := ctx.Value(routerObserverKey{}).(func(int)); isSet {
		observe(usedIndex)
	}
	return usedIndex, err
}
