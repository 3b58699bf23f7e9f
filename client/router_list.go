package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// routerList probes the readiness of the routers of a Client.
type routerList []*router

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

// sendWhileReady is sendMeasured, but abandons the request once target fails a probe that another router passes.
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
	err := target.sendMeasured(ctx, outgoing, output)
	// A timeout below probeInterval must not keep later calls from avoiding target.
	if timer.Stop() && err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) && !isDialError(err)) {
		target.startProbe()
	}
	return err
}
