// Package ctxtime provides sleeps and retries that end with their context.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx ends, and returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err()
}

// TrySleep is Sleep for a loop's condition: it returns false if ctx has ended.
func TrySleep(ctx context.Context, duration time.Duration) bool { return Sleep(ctx, duration) == nil }
