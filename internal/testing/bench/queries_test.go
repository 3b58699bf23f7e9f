package bench

import (
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

func TestRateSearchApproachesTheCapacityFromBelow(t *testing.T) {
	const closedLoopRate = 1000
	for _, capacity := range []float64{520, 700, 849, 851, 1000, 1200} {
		var steps []QueryStep
		var highestRate float64
		for range DefaultStepCount {
			rate := chooseNextRate(steps, initialRateShare*closedLoopRate)
			steps = append(steps, QueryStep{OfferedRate: rate, Held: rate <= capacity})
			if rate <= capacity {
				highestRate = max(highestRate, rate)
			}
		}
		if highestRate < 0.9*capacity {
			t.Errorf("capacity %.0f: found %.0f, expected at least 90%% of it", capacity, highestRate)
		}
	}
}

func TestStepHoldsOnlyWithinEveryLimit(t *testing.T) {
	queries := history.Latency{Count: 1000, P99: queryLatencyLimit}
	slow := history.Latency{Count: 1000, P99: 2 * time.Second}
	for name, c := range map[string]struct {
		measurement workload.Measurement
		expected    bool
	}{
		"at the limits":   {workload.Measurement{Queries: queries, DegradedCount: 1}, true},
		"no query":        {workload.Measurement{}, false},
		"slow queries":    {workload.Measurement{Queries: slow}, false},
		"slow edits":      {workload.Measurement{Queries: queries, Edits: slow}, false},
		"slow revocation": {workload.Measurement{Queries: queries, PermissionChanges: slow}, false},
		"refusals":        {workload.Measurement{Queries: queries, DegradedCount: 2}, false},
	} {
		if actual := meetsLimits(c.measurement); actual != c.expected {
			t.Errorf("%s: meetsLimits returned %t, expected %t", name, actual, c.expected)
		}
	}
}
