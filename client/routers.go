package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the wait for a response before its router is probed, and the lifetime of a probe's result.
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
)

// router is one URL of a Client.
type router struct {
	url string
	// isUnready is the result of the last probe.
	isUnready atomic.Bool
	// probeMutex is held during a probe, and protects probeTime.
	probeMutex sync.Mutex
	probeTime  time.Time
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
		if candidate.probeMutex.TryLock() {
			go func() {
				defer candidate.probeMutex.Unlock()
				c.probeIfDue(candidate)
			}()
		}
	}
	return start % len(c.routers)
}

// probeIfDue requires target.probeMutex.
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
	target.probeMutex.Lock()
	defer target.probeMutex.Unlock()
	c.probeIfDue(target)
	return !target.isUnready.Load()
}

// sendWhileReady is sendRequest, but abandons the request once target fails a probe that another router passes.
// A timeout alone cannot tell a paused router from a long request, such as a cutover.
func (c *Client) sendWhileReady(ctx context.Context, target *router, outgoing request, output any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(probeInterval, func() {
		for c.checkReadiness(target) || !slices.ContainsFunc(c.routers, c.checkReadiness) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeInterval):
			}
		}
		cancel(fmt.Errorf("router %s has not responded, and fails /readyz", target.url))
	})
	defer timer.Stop()
	return c.sendRequest(ctx, target, outgoing, output)
}
