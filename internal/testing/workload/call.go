package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// attemptTimeout exceeds the 10 s within which a working router answers a data request.
	attemptTimeout = 12 * time.Second
	// longAttemptTimeout is for bulk requests and for switches, which include the gate.
	longAttemptTimeout = 3 * time.Minute

	// maxAttempts limits the attempts of a data request whose outcome stays unknown.
	maxAttempts = 4

	minBackoff = 25 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// attemptFunc sends one HTTP request.
type attemptFunc func(ctx context.Context, router *client.Client) error

// getBackoff returns the delay after failureCount consecutive failures, from 1.
func getBackoff(failureCount int) time.Duration {
	return min(minBackoff<<min(failureCount-1, 8), maxBackoff)
}

// anyRouter, as the Router of a call that has not started, leaves the choice to the Go client.
const anyRouter = -1

// chooseRouter rotates over the routers. It is for checks, which must cover the slow routers too.
func (w *Workload) chooseRouter() int { return int(w.nextRouter.Add(1) % uint64(len(w.routers))) }

func (w *Workload) getRouterAfter(router int) int { return (router + 1) % len(w.routers) }

// runAttempt makes one attempt through call.Router and completes call with it.
func (w *Workload) runAttempt(ctx context.Context, call *history.Call, timeout time.Duration, attempt attemptFunc) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call.Start = w.recorder.GetTime()
	var err error
	if call.Router == anyRouter {
		call.Router = 0 // A request that cannot be encoded reaches no router.
		err = attempt(client.WithRouterObserver(ctx, func(routerIndex int) { call.Router = routerIndex }), w.balancedClient)
	} else {
		err = attempt(ctx, w.routers[call.Router])
	}
	call.End = w.recorder.GetTime()
	setOutcome(call, err)
	return err
}

func setOutcome(call *history.Call, err error) {
	switch {
	case err == nil:
		call.Outcome, call.Error = history.OutcomeOK, ""
	case client.IsOutcomeUnknown(err):
		call.Outcome, call.Error = history.OutcomeUnknown, err.Error()
	default:
		call.Outcome, call.Error = history.OutcomeRefused, err.Error()
	}
}

// runDataCall tries a data request on one router after another until its outcome is known or
// maxAttempts are used up. A read is described by its last attempt. A write is described by all of
// them, since an earlier attempt can still take effect.
func (w *Workload) runDataCall(ctx context.Context, call *history.Call, isWrite bool, attempt attemptFunc) {
	call.RetryCount = 0
	_ = w.runAttempt(ctx, call, attemptTimeout, attempt) // call holds the error.
	firstStart := call.Start
	for call.Outcome == history.OutcomeUnknown && call.RetryCount+1 < maxAttempts {
		if ctxtime.Sleep(ctx, getBackoff(call.RetryCount+1)) != nil {
			break
		}
		call.RetryCount++
		call.Router = w.getRouterAfter(call.Router)
		_ = w.runAttempt(ctx, call, attemptTimeout, attempt)
		if isWrite && call.Outcome == history.OutcomeRefused {
			call.Outcome = history.OutcomeUnknown
		}
	}
	if isWrite {
		call.Start = firstStart
	}
}

// retryUntilDone repeats step until it succeeds, fails in a way that isRetryable rejects, or ctx ends.
func (w *Workload) retryUntilDone(ctx context.Context, action string, isRetryable func(error) bool, step func() error) error {
	for failureCount := 1; ; failureCount++ {
		err := step()
		if err == nil {
			return nil
		}
		if !isRetryable(err) {
			return fmt.Errorf("%s: %w", action, err)
		}
		w.logger.Debug("retrying", "action", action, "failure_count", failureCount, "error", err)
		if ctxErr := ctxtime.Sleep(ctx, getBackoff(failureCount)); ctxErr != nil {
			return fmt.Errorf("%s: %w; the last of %d attempts failed with: %w", action, ctxErr, failureCount, err)
		}
	}
}

// retryCall repeats a recorded call until it succeeds or ctx ends.
func (w *Workload) retryCall(ctx context.Context, action string, send func() history.Call) error {
	return w.retryUntilDone(ctx, action, func(error) bool { return true }, func() error {
		if call := send(); call.Outcome != history.OutcomeOK {
			return errors.New(call.Error)
		}
		return nil
	})
}
