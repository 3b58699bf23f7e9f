package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the wait for a response before its router is probed, and the lifetime of a probe's result.
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
	// gateProbeInterval separates the probes that extend the timeout of a request that awaits a gate.
	gateProbeInterval = 10 * time.Second
	// maxGateDuration ends a request whose response is lost although its router stays ready.
	maxGateDuration = 2 * time.Hour
)

// router is one URL of a Client.
type router struct {
	url string
	// isUnready is the result of the last probe, or true after a failed connection.
	isUnready atomic.Bool
	// probeSemaphore has the capacity 1. It is held during a probe, and protects probeTime.
	probeSemaphore chan struct{}
	probeTime      time.Time
}

// selectRouter returns the first index from start on whose router has not failed its last probe, or else start.
// Indexes wrap around.
func (c *Client) selectRouter(start int) int {
	for offset := range c.routers {
		index := (start + offset) % len(c.routers)
		candidate := c.routers[index]
		if !candidate.isUnready.Load() {
			return index
		}
		c.startProbe(candidate)
	}
	return start % len(c.routers)
}

// startProbe runs probeIfDue in the background, unless target is being probed.
func (c *Client) startProbe(target *router) {
	select {
	case target.probeSemaphore <- struct{}{}:
		go func() {
			defer func() { <-target.probeSemaphore }()
			c.probeIfDue(target)
		}()
	default:
	}
}

// probeIfDue requires target.probeSemaphore.
func (c *Client) probeIfDue(target *router) {
	if time.Since(target.probeTime) < probeInterval {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	target.isUnready.Store(IsOutcomeUnknown(c.sendRequest(ctx, target, request{method: http.MethodGet, path: "/readyz"}, nil)))
	target.probeTime = time.Now()
}

func (c *Client) checkReadiness(target *router) bool {
	target.probeSemaphore <- struct{}{}
	defer func() { <-target.probeSemaphore }()
	c.probeIfDue(target)
	return !target.isUnready.Load()
}

// limitAttempt returns the context of one HTTP request. Abandoning a request cancels its gate, so the default
// timeout of such a request restarts whenever target passes a probe.
func (c *Client) limitAttempt(ctx context.Context, target *router, outgoing request) (context.Context, context.CancelFunc) {
	if !outgoing.awaitsGate || c.attemptTimeout != 0 {
		return context.WithTimeout(ctx, cmp.Or(c.attemptTimeout, defaultAttemptTimeout))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(defaultAttemptTimeout, func() { cancel(context.DeadlineExceeded) })
	go func() {
		defer timer.Stop()
		defer cancel(context.DeadlineExceeded)
		for range maxGateDuration / gateProbeInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(gateProbeInterval):
				if c.checkReadiness(target) {
					timer.Reset(defaultAttemptTimeout)
				}
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// findReadyRouter probes all routers concurrently, and returns the index of the first that passes.
func (c *Client) findReadyRouter() (index int, isFound bool) {
	results := make(chan int, len(c.routers))
	for index, candidate := range c.routers {
		go func() {
			if !c.checkReadiness(candidate) {
				index = -1
			}
			results <- index
		}()
	}
	for range c.routers {
		if index := <-results; index >= 0 {
			return index, true
		}
	}
	return 0, false
}

// unreadyError is the cause of an abandoned request.
type unreadyError struct {
	url string
	// readyIndex is that of a router that passed its probe.
	readyIndex int
}

func (e *unreadyError) Error() string {
	return fmt.Sprintf("router %s has not responded, and fails /readyz", e.url)
}

// sendWhileReady is sendRequest, but abandons the request once target fails a probe that another router passes.
// A timeout alone cannot tell a paused router from a long request, such as a cutover.
func (c *Client) sendWhileReady(ctx context.Context, target *router, outgoing request, output any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(probeInterval, func() {
		for {
			if !c.checkReadiness(target) {
				if readyIndex, isFound := c.findReadyRouter(); isFound {
					cancel(&unreadyError{target.url, readyIndex})
				}
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeInterval):
			}
		}
	})
	err := c.sendRequest(ctx, target, outgoing, output)
	// A timeout below probeInterval must not keep later calls from avoiding target.
	if timer.Stop() && err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) && !isDialError(err)) {
		c.startProbe(target)
	}
	return err
}

// sendAttempt sends outgoing to the first router from index on that is ready and accepts a connection, and returns
// the index for the next attempt. The last attempt stays with one router.
func (c *Client) sendAttempt(ctx context.Context, index int, isLast bool, outgoing request, output any) (nextIndex int, err error) {
	if isLast || len(c.routers) == 1 {
		return index, c.sendRequest(ctx, c.routers[c.selectRouter(index)], outgoing, output)
	}
	for range c.routers {
		index = c.selectRouter(index)
		target := c.routers[index]
		err = c.sendWhileReady(ctx, target, outgoing, output)
		if unready, isAbandoned := errors.AsType[*unreadyError](err); isAbandoned {
			return unready.readyIndex, err
		}
		// selectRouter returns an unready router only if all are.
		if index++; !isDialError(err) || ctx.Err() != nil || target.isUnready.Swap(true) {
			break
		}
	}
	return index, err
}
