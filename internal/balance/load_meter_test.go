package balance

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadMeterAveragesOverTimeAndForgetsIdleOrgs(t *testing.T) {
	var meter LoadMeter
	now := time.Unix(1, 0)
	// In each millisecond, two searches run for half of the time. One of them belongs to "hot".
	for index := range 10_000 {
		now = now.Add(time.Millisecond / 2)
		meter.RecordRunTime("hot", time.Millisecond/2, now)
		meter.RecordRunTime(strconv.Itoa(index), time.Millisecond/2, now)
		now = now.Add(time.Millisecond / 2)
	}
	require.InDelta(t, 1, meter.GetLoad(now), 0.01)
	require.InDelta(t, 0.5, meter.GetOrgLoad("hot", now), 0.01)
	require.Less(t, meter.GetOrgLoad("9999", now), minOrgLoad)
	require.LessOrEqual(t, len(meter.orgLoads), 1002)
	meter.CountSearches(32)
	require.InDelta(t, 32*searchCountWeight, meter.GetLoad(now.Add(10*loadTimeConstant)), 0.001)
}
