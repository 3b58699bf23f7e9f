package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// routerList chooses among the routers of a Client by their readiness.
type routerList []*router

// selectRouter returns the first index from start on whose router has not failed its last probe, or else start.
// Indexes wrap around.
func (routers routerList) selectRouter(start int) int {
	for offset := range routers {
		index := (start + offset) % len(routers)
		candidate := routers[index]
		if !candidate.isUnready.Load() {
			return index
		}
		candidate.startProbe()
	}
	return start % len(routers)
}

// findReadyRouter probes all routers concurrently, and returns the index of the first that passes.
func (routers routerList) findReadyRouter() (index int, isFound bool) {
	results := make(chan int, len(routers))
	for index, candidate := range routers {
		go func() {
			if !candidate.checkReadiness() {
				index = -1
			}
			results <- index
		}()
	}
	for range routers {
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
func (routers routerList) sendWhileReady(ctx context.Context, target *router, outgoing request, output any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(probeInterval, func() {
		for {
			if !target.checkReadiness() {
				if readyIndex, isFound := routers.findReadyRouter(); isFound {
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
	err := target.sendRequest(ctx, outgoing, output)
	// A timeout below probeInterval must not keep later calls from avoiding target.
	if timer.Stop() && err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) && !isDialError(err)) {
		target.startProbe()
	}
	return err
}

// sendAttempt sends outgoing to the first router from index on that is ready and accepts a connection, and returns
// the index for the next attempt. The last attempt stays with one router.
func (routers routerList) sendAttempt(ctx context.Context, index int, isLast bool, outgoing request, output any) (nextIndex int, err error) {
	if isLast || len(routers) == 1 {
		return index, routers[routers.selectRouter(index)].sendRequest(ctx, outgoing, output)
	}
	for range routers {
		index = routers.selectRouter(index)
		target := routers[index]
		err = routers.sendWhileReady(ctx, target, outgoing, output)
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
