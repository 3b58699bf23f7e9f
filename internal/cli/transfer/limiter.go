package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/client"
)

const (
	// Twice fastRequestDuration is below the 10 s that a router allows any transfer.
	fastRequestDuration = 4 * time.Second
	readinessTimeout    = 5 * time.Second
)

// concurrencyLimiter lowers the concurrency of large requests that time out because they share a slow link.
type concurrencyLimiter struct {
	api            *client.Client
	maxConcurrency int64
	// Each request acquires requestWeight of the maxConcurrency slots.
	slots         *semaphore.Weighted
	requestWeight atomic.Int64
	// failure is set if a request has failed while others may wait, so that those do not each take a further retryTimeout.
	failure atomic.Pointer[error]
}

func newConcurrencyLimiter(api *client.Client, maxConcurrency int) *concurrencyLimiter {
	limiter := &concurrencyLimiter{api: api, maxConcurrency: int64(maxConcurrency), slots: semaphore.NewWeighted(int64(maxConcurrency))}
	limiter.requestWeight.Store(1)
	return limiter
}

// retryRequest is retryTransientErrors, except that a large request that times out although a router is ready gets a second
// retryTimeout as the only one in flight. Later requests then run serially too, and each fast one doubles their concurrency.
func (l *concurrencyLimiter) retryRequest(ctx context.Context, attempt func(context.Context) (isLarge bool, err error)) error {
	for weight := l.requestWeight.Load(); ; weight = l.maxConcurrency {
		if err := l.slots.Acquire(ctx, weight); err != nil {
			return err
		}
		mustRepeat, err := l.retryWithWeight(ctx, weight, attempt)
		if l.slots.Release(weight); !mustRepeat {
			return err
		}
	}
}

func (l *concurrencyLimiter) retryWithWeight(ctx context.Context, weight int64, attempt func(context.Context) (bool, error)) (mustRepeat bool, err error) {
	if failure := l.failure.Load(); failure != nil {
		return false, *failure
	}
	isLarge, startTime := false, time.Now()
	err = retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		isLarge, err = attempt(ctx)
		return err
	})
	switch {
	case !client.IsTransient(err):
		if time.Since(startTime) < fastRequestDuration {
			l.requestWeight.CompareAndSwap(weight, max(weight/2, 1))
		}
	case isLarge && weight < l.maxConcurrency && l.isRouterReady(ctx):
		l.requestWeight.Store(l.maxConcurrency)
		return true, err
	case weight > 1:
		l.failure.Store(new(err))
	}
	return false, err
}

func (l *concurrencyLimiter) isRouterReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return l.api.CheckReady(ctx) == nil
}
