package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentilesCoverOnlyTheNewSamplesOfAllGenerators(t *testing.T) {
	var own, other Counters
	for range 50 {
		own.QueryLatencies.addSample(time.Hour)
	}
	earlier := own.QueryLatencies
	require.Zero(t, own.QueryLatencies.FindPercentileSince(&earlier, 99))
	for i := range time.Duration(50) {
		own.QueryLatencies.addSample(i * time.Millisecond)
		other.QueryLatencies.addSample((50 + i) * time.Millisecond)
	}
	own.addCounters(&other)
	for percent, expected := range map[int64]time.Duration{50: 49 * time.Millisecond, 99: 98 * time.Millisecond} {
		actual := own.QueryLatencies.FindPercentileSince(&earlier, percent)
		require.GreaterOrEqual(t, actual, expected)
		require.InEpsilon(t, expected, actual, 0.045)
	}
}
