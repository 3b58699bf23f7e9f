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
	// In each millisecond, three searches wait or run for half of the time. One of those that run belongs to "hot".
	for index := range 10_000 {
		meter.CountSearches(3, now)
		now = now.Add(time.Millisecond / 2)
		meter.RecordRunTime("hot", time.Millisecond/2, now)
		meter.RecordRunTime(strconv.Itoa(index), time.Millisecond/2, now)
		meter.CountSearches(-3, now)
		now = now.Add(time.Millisecond / 2)
	}
	require.InDelta(t, 1.5, meter.GetLoad(now), 0.01)
	require.InDelta(t, 0.5, meter.GetOrgLoad("hot", now), 0.01)
	require.Less(t, meter.GetOrgLoad("9999", now), minOrgLoad)
	require.LessOrEqual(t, len(meter.orgLoads), 1002)
	require.InDelta(t, 0, meter.GetLoad(now.Add(10*loadTimeConstant)), 0.001)
}
