package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestStallsFollowTheUnevenProfile(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const machineCount = 12
		var pauseTimes [machineCount]time.Time
		var stalls [machineCount][]time.Duration
		stop := stallInjector{onSlowPeriod: func(int, bool) func() { return func() {} }, setPaused: func(index int, isPaused bool) error {
			if isPaused {
				pauseTimes[index] = time.Now()
			} else {
				stalls[index], pauseTimes[index] = append(stalls[index], time.Since(pauseTimes[index])), time.Time{}
			}
			return nil
		}}.startStalls(machineCount, 1)
		time.Sleep(70 * time.Second)
		periods := stop()

		require.Zero(t, pauseTimes, "a machine is still paused")
		var seconds []float64
		machines := map[int]bool{}
		for _, period := range periods {
			seconds, machines[period.Machine] = append(seconds, period.Duration.Seconds()), true
			durations := stalls[period.Machine-1]
			var stalled time.Duration
			for _, duration := range durations {
				stalled += duration
			}
			require.Equal(t, stalled, period.Stalled)
			require.InDelta(t, 1.0/3, computeRunShare([]SlowPeriod{period}), 0.01)
			// The end of a period shortens its last stall.
			require.InDelta(t, 23, convertToMilliseconds(slices.Min(durations[:len(durations)-1])), 3)
			require.InDelta(t, 97, convertToMilliseconds(slices.Max(durations)), 3)
		}
		require.Equal(t, []float64{70, 20, 20, 20, 10}, seconds)
		require.Len(t, machines, len(periods))
	})
}

func TestLiveLoadOfProfiles(t *testing.T) {
	for name, expected := range map[string]float64{"standard": 1800, "uneven": 1600, "quarter": 14_400, "large": 60_000} {
		profile, err := FindProfile(name)
		require.NoError(t, err)
		traffic := profile.getLiveTraffic()
		require.InDeltaSlice(t, []float64{expected, expected * 25 / 60, expected / 20},
			[]float64{traffic.QueriesPerSecond, traffic.EditsPerSecond, traffic.PermissionChangesPerSecond}, 0.001, name)
	}
}

func TestEachUnevenMachineHasItsOwnCPUs(t *testing.T) {
	profile := Profile{IsUneven: true, NodeCount: 3}
	for index, expected := range [][]int{{4, 5}, {6, 7}, {8, 9}} {
		require.Equal(t, expected, coreAssignment{clusterCPUs: []int{4, 5, 6, 7, 8, 9}}.getMachineCPUs(profile, index))
		require.Equal(t, []int{4}, coreAssignment{clusterCPUs: []int{4}}.getMachineCPUs(profile, index))
	}
}
