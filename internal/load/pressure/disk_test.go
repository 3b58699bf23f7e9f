package pressure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpectedDiskRateOutlastsAStallButFollowsASlowerDisk(t *testing.T) {
	disk := diskBudget{bytesPerSecond: initialBytesPerSecond}
	runIntervals := func(intervalCount int, hasLateSync bool) (state State) {
		for range intervalCount {
			disk.interval = diskInterval{spentBytes: int64(disk.bytesPerSecond * sampleInterval.Seconds()), hasLateSync: hasLateSync}
			disk.adjustRate(&state, false)
		}
		return state
	}
	runIntervals(30, false)

	stalled := runIntervals(20, true)
	require.EqualValues(t, minBytesPerSecond, stalled.DiskBytesPerSecond)
	require.InEpsilon(t, initialBytesPerSecond, stalled.ExpectedDiskBytesPerSecond, 0.15)

	require.InEpsilon(t, minBytesPerSecond, runIntervals(600, true).ExpectedDiskBytesPerSecond, 0.01)
}
