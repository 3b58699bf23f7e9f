package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// retryTimeout outlasts an election or a restart. It applies to one batch or page.
	retryTimeout      = time.Minute
	initialRetryDelay = 50 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

// retryTransientErrors repeats attempt for at most retryTimeout, and returns its last error.
func retryTransientErrors(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	for delay := initialRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt(ctx)
		if !client.IsTransient(err) {
			return err
		}
		if !ctxtime.TrySleep(ctx, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
	}
}
