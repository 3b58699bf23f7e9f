package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/progress"
)

const (
	// retryTimeout outlasts an election or a restart. It applies to one batch or page.
	retryTimeout      = time.Minute
	initialRetryDelay = 50 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

// retryTransientErrors repeats attempt for retryTimeout, and returns its last error. The last attempt continues while its transfer progresses.
func retryTransientErrors(ctx context.Context, attempt func(context.Context) error) error {
	deadline := time.Now().Add(retryTimeout)
	retryContext, cancelRetries := context.WithDeadline(ctx, deadline)
	defer cancelRetries()
	for delay := initialRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancelAttempt := progress.WithTimeout(ctx, time.Until(deadline), retryTimeout)
		err := attempt(attemptContext)
		if cancelAttempt(); !client.IsTransient(err) {
			return err
		}
		if !ctxtime.TrySleep(retryContext, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%w; the last attempt: %w", retryContext.Err(), err)
		}
	}
}
