package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestPeriodsHaveTheBoundsOfTheNodesTimeZoneRules(t *testing.T) {
	facet := &pb.RangeFacet{Attribute: "created", Interval: "day", TimeZone: "Etc/GMT-5"}
	counts := &pb.RangeCounts{Counts: map[int64]uint64{}, Periods: map[int64]*pb.Period{}}
	addDay := func(offsetHours int) {
		start := time.Date(2025, 6, 15, 0, 0, 0, 0, time.FixedZone("", 3600*offsetHours))
		counts.Counts[start.Unix()], counts.Periods[start.Unix()] = 1, attribute.EncodePeriod(start, start.AddDate(0, 0, 1))
	}
	addDay(6)
	formatted, err := formatPeriods(facet, counts)
	require.NoError(t, err)
	require.Equal(t, []rangeCountJSON{{rangeJSON{GTE: []byte(`"2025-06-15T00:00:00+06:00"`), LT: []byte(`"2025-06-16T00:00:00+06:00"`)}, 1}}, formatted)

	_, err = formatPeriods(facet, &pb.RangeCounts{Counts: counts.Counts})
	require.True(t, apierror.HasCode(err, apierror.Unavailable), "a node that sends no bounds has other rules: %v", err)
	addDay(5)
	_, err = formatPeriods(facet, counts)
	require.True(t, apierror.HasCode(err, apierror.Unavailable), "two nodes have overlapping periods: %v", err)
}
