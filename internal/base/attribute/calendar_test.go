package attribute_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/reference/lists"
)

// In these zones and years, clocks skip or repeat midnight, change by half an hour, or skip a whole day. The last year is beyond the zone's table.
func TestPeriodsFollowTheClockAcrossChangesOfTheOffset(t *testing.T) {
	for zone, year := range map[string]int{"America/Sao_Paulo": 2017, "America/Havana": 2026, "Australia/Lord_Howe": 2026, "Pacific/Apia": 2011, "Europe/Berlin": 2052} {
		for _, interval := range []string{api.IntervalHour, api.IntervalDay, api.IntervalWeek, api.IntervalMonth, api.IntervalQuarter, api.IntervalYear} {
			calendar, err := attribute.NewCalendar(&pb.RangeFacet{Interval: interval, TimeZone: zone})
			require.NoError(t, err)
			for _, start := calendar.FindPeriod(time.Date(year-1, 12, 25, 0, 0, 0, 0, time.UTC)); start.Year() <= year; {
				actualStart, end := calendar.FindPeriod(start)
				lastStart, lastEnd := calendar.FindPeriod(end.Add(-time.Second))
				// An hour that starts at a full hour and has the usual length needs no reference.
				isRegularHour := end.Sub(start) == time.Hour && start.Minute()+end.Minute() == 0
				if !actualStart.Equal(start) || !lastStart.Equal(start) || !lastEnd.Equal(end) ||
					!isRegularHour && (!lists.FindPeriodStart(interval, end.Add(-time.Second)).Equal(start) || !lists.FindPeriodStart(interval, end).Equal(end)) {
					t.Fatalf("%s after %s is from %s to %s, and at its last second from %s to %s", interval, start, actualStart, end, lastStart, lastEnd)
				}
				start = end
			}
		}
	}
}

func TestCalendarTakesNamesAndOffsets(t *testing.T) {
	for zone, expected := range map[string]string{"": "2026-07-01T00:00:00Z", "Z": "2026-07-01T00:00:00Z", "-05:30": "2026-06-01T00:00:00-05:30", "Europe/Berlin": "2026-07-01T00:00:00+02:00"} {
		calendar, err := attribute.NewCalendar(&pb.RangeFacet{Interval: api.IntervalMonth, TimeZone: zone})
		require.NoError(t, err)
		start, _ := calendar.FindPeriod(time.Date(2026, 7, 1, 1, 0, 0, 0, time.UTC))
		require.Equal(t, expected, start.Format(time.RFC3339))
	}
	for _, zone := range []string{"Local", "Mars/Olympus", "+25:00", "+24:00", "Europe"} {
		_, err := attribute.NewCalendar(&pb.RangeFacet{Interval: api.IntervalMonth, TimeZone: zone})
		require.ErrorContains(t, err, "time_zone is", zone)
	}
}
