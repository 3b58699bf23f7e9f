package workload

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// ScheduleArrivals yields the times of an open-loop stream, counted from its start, each once it has come, until ctx ends.
// They are a Poisson process, or evenly spaced if random is nil.
func ScheduleArrivals(ctx context.Context, ratePerSecond float64, random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		start := time.Now()
		for offset := time.Duration(0); ratePerSecond > 0; {
			if random != nil {
				offset += time.Duration(random.ExpFloat64() / ratePerSecond * float64(time.Second))
			}
			if ctxtime.Sleep(ctx, offset-time.Since(start)) != nil || !yield(offset) {
				return
			}
			if random == nil {
				offset += time.Duration(float64(time.Second) / ratePerSecond)
			}
		}
	}
}
