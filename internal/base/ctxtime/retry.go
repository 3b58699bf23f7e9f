package ctxtime

import (
	"context"
	"fmt"
	"time"
)

// RetryUntilSuccess calls attempt, with delay between calls, until it returns nil or ctx ends. The
// error then wraps the cause of ctx, and the last failure that the end of ctx did not cause.
func RetryUntilSuccess(ctx context.Context, delay time.Duration, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !TrySleep(ctx, delay) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}
