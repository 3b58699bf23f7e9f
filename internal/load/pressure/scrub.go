package pressure

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	// scrubBytesPerSecond covers 700 GB in a day.
	scrubBytesPerSecond = 8 << 20
	scrubBurstBytes     = 2 << 20
)

// ScrubBudget is the one rate at which all of a node's background checks read its files.
type ScrubBudget struct{ limiter *rate.Limiter }

// NewScrubBudget returns the budget of one node.
func NewScrubBudget() *ScrubBudget {
	return &ScrubBudget{rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)}
}

// SpendBytes waits until byteCount is within the rate, or returns an error when ctx ends.
func (b *ScrubBudget) SpendBytes(ctx context.Context, byteCount int) (err error) {
	for err = ctx.Err(); err == nil && byteCount > 0; byteCount -= scrubBurstBytes {
		err = b.limiter.WaitN(ctx, min(byteCount, scrubBurstBytes))
	}
	return err
}
