package pressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestDelayBetweenCopiesDoesNotBecomeTheBaseline(t *testing.T) {
	budget := networkBudget{limiter: rate.NewLimiter(initialBytesPerSecond, sendBurstBytes)}
	for range 100 {
		budget.adjustRate(4 * time.Millisecond)
	}
	sendInBursts := func(duration time.Duration) (limit float64) {
		for index := range duration / sampleInterval {
			if index%3 == 0 {
				budget.sentBytes.Store(int64(float64(budget.limiter.Limit()) * sampleInterval.Seconds()))
			}
			limit = budget.adjustRate(20 * time.Millisecond)
		}
		return limit
	}
	require.Less(t, sendInBursts(20*time.Second), initialBytesPerSecond/3.0)
	require.Greater(t, sendInBursts(5*time.Minute), initialBytesPerSecond/2.0, "a delay that the lowest rate does not end has another cause")
}
