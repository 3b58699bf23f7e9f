package attribute

import (
	"bytes"
	"fmt"
	"math"
	"sort"
	"strconv"
	"time"
	_ "time/tzdata" // A container may lack the database of time zones.

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// CheckPeriodCount limits the periods in which an attribute has matches. Errors are *apierror.Error.
func CheckPeriodCount(name string, periodCount int) error {
	if periodCount > MaxFacetValues {
		return apierror.New(apierror.InvalidRequest, "range_facets.%s: the matches are in over %d periods: use a longer interval, or a filter", name, MaxFacetValues)
	}
	return nil
}

// Calendar divides time into periods, such as the months of one time zone.
type Calendar struct {
	interval string
	location *time.Location
	// truncatedBits are the last bytes of a KeyPrefix: its minute and second, and for periods of days also its hour.
	truncatedBits KeyPrefix
	// If takesNumbers, times are Unix times, with fractionDigitCount digits below the second.
	takesNumbers       bool
	fractionDigitCount int
}

// NewCalendar returns the calendar of a facet with an interval. Errors start with the name of a field.
func NewCalendar(facet *pb.RangeFacet) (c Calendar, err error) {
	c = Calendar{interval: facet.Interval, truncatedBits: 0xffffff, takesNumbers: facet.Unit != ""}
	switch facet.Interval {
	case api.IntervalHour:
		c.truncatedBits >>= 8
	case api.IntervalDay, api.IntervalWeek, api.IntervalMonth, api.IntervalQuarter, api.IntervalYear:
	default:
		return c, fmt.Errorf("interval is %.40q, expected hour, day, week, month, quarter or year", facet.Interval)
	}
	if facet.Unit == api.UnitMilliseconds {
		c.fractionDigitCount = 3
	} else if facet.Unit != api.UnitSeconds && facet.Unit != "" {
		return c, fmt.Errorf("unit is %.40q, expected seconds or milliseconds", facet.Unit)
	}
	c.location, err = loadLocation(facet.TimeZone)
	return c, err
}

// loadLocation returns UTC for an empty timeZone.
func loadLocation(timeZone string) (*time.Location, error) {
	if instant, err := time.Parse("Z07:00", timeZone); err == nil {
		if _, offset := instant.Zone(); max(offset, -offset) < 24*3600 {
			return time.FixedZone("", offset), nil
		}
	}
	// The local time differs among processes.
	if location, err := time.LoadLocation(timeZone); err == nil && timeZone != "Local" && timeZone != "localtime" {
		return location, nil
	}
	return nil, fmt.Errorf("time_zone is %.40q, expected a name such as Europe/Berlin or an offset such as -05:00", timeZone)
}

// ConvertPrefix returns the prefix of a timestamp for that of a value, if c takes the value as a time.
func (c *Calendar) ConvertPrefix(prefix KeyPrefix) (_ KeyPrefix, isTime bool) {
	if c.takesNumbers {
		prefix = prefix.convertUnixTime(c.fractionDigitCount)
	}
	return prefix, byte(prefix>>classShift) == timestampClass
}

// FindPrecedingPrefix returns the prefix of the last second that a filter orders at or before scalar, a string that is no valid timestamp.
// A range of times has such a string if it has that second. isFound is false if no range of times has it.
func (c *Calendar) FindPrecedingPrefix(scalar []byte) (_ KeyPrefix, isFound bool) {
	if c.takesNumbers || !startsWithYear(scalar) {
		return 0, false
	}
	// A string such as 2026-00 precedes its year.
	year, _ := strconv.Atoi(string(scalar[1:5]))
	first, end := time.Date(max(year-1, 0), 1, 1, 0, 0, 0, 0, time.UTC).Unix(), time.Date(year+1, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	var buffer, boundBuffer instantBuffer
	scalar, boundBuffer[0] = normalizeScalar(scalar, &buffer), tagString
	count := sort.Search(int(end-first), func(seconds int) bool {
		bound := time.Unix(first+int64(seconds), 0).UTC().AppendFormat(boundBuffer[:1], time.RFC3339)
		return bytes.Compare(trimZeros(bound[:1+secondBytes]), scalar) > 0
	})
	return BuildTimestampPrefix(time.Unix(first+int64(count)-1, 0)), count > 0
}

// EncodePeriod takes the results of FindPeriod.
func EncodePeriod(start, end time.Time) *pb.Period {
	_, startOffset := start.Zone()
	_, endOffset := end.Zone()
	return &pb.Period{End: end.Unix(), StartOffset: int32(startOffset), EndOffset: int32(endOffset)}
}

// DecodePeriod is the inverse of EncodePeriod. It uses c's own time zone rules only if period is nil.
func (c *Calendar) DecodePeriod(startSeconds int64, period *pb.Period) (start, end time.Time) {
	if start = time.Unix(startSeconds, 0); period == nil {
		return c.FindPeriod(start)
	}
	return start.In(time.FixedZone("", int(period.StartOffset))), time.Unix(period.End, 0).In(time.FixedZone("", int(period.EndOffset)))
}

// NewZoneConflictError reports periods of an attribute that no single set of time zone rules gives.
func NewZoneConflictError(facet *pb.RangeFacet, startSeconds int64) error {
	return apierror.New(apierror.Unavailable, "range_facets.%s: the machines disagree on the period at %s in %s: install the same tzdata on all of them",
		facet.Attribute, time.Unix(startSeconds, 0).UTC().Format(time.RFC3339), facet.TimeZone)
}

// FormatBound returns the JSON of the value that stands for the start or the end of a period. It returns nil
// for an instant after the year 9999. One before the year 0000 becomes the first timestamp, since no period counts a text before that.
func (c *Calendar) FormatBound(instant time.Time) []byte {
	if c.takesNumbers {
		return strconv.AppendInt(nil, min(max(instant.Unix(), 0), 1e10)*int64(math.Pow10(c.fractionDigitCount)), 10)
	}
	if instant.UTC().Year() < 0 {
		return []byte(`"0000-01-01T00:00:00Z"`)
	}
	inUTC, _ := instant.UTC().MarshalJSON()
	// RFC 3339 has no offsets with seconds, which some zones had until 1972.
	if _, offset := instant.Zone(); offset%60 == 0 && inUTC != nil {
		if local, err := instant.MarshalJSON(); err == nil {
			return local
		}
	}
	return inUTC
}

// TruncatePrefix returns the prefix of the start of a timestamp's day in UTC, or of its hour if the periods are hours.
func (c *Calendar) TruncatePrefix(prefix KeyPrefix) KeyPrefix { return prefix &^ c.truncatedBits }

// FindPeriod returns the start and the exclusive end of the period that contains instant, in the calendar's time zone.
func (c *Calendar) FindPeriod(instant time.Time) (start, end time.Time) {
	instant = instant.In(c.location)
	year, month, day := instant.Date()
	var monthCount time.Month
	var dayCount int
	switch c.interval {
	case api.IntervalHour:
		return findHour(instant)
	case api.IntervalDay:
		dayCount = 1
	case api.IntervalWeek:
		day, dayCount = day-int(instant.Weekday()+6)%7, 7
	case api.IntervalMonth:
		day, monthCount = 1, 1
	case api.IntervalQuarter:
		month, day, monthCount = month-(month-1)%3, 1, 3
	case api.IntervalYear:
		month, day, monthCount = 1, 1, 12
	}
	// Where clocks go back across midnight, an instant can have the date of the previous period.
	for end = c.findDayStart(year, month, day); !instant.Before(end); {
		month, day = month+monthCount, day+dayCount
		start, end = end, c.findDayStart(year, month, day)
	}
	return start, end
}

// findDayStart returns the first instant with a date or a later one. A change of the offset can skip or repeat midnight.
func (c *Calendar) findDayStart(year int, month time.Month, day int) time.Time {
	midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	// No offset reaches a day, so the search starts before the result.
	for zoneStart := midnight.AddDate(0, 0, -1).In(c.location); ; {
		_, offset := zoneStart.Zone()
		start := midnight.Add(-time.Duration(offset) * time.Second).In(c.location)
		_, zoneEnd := zoneStart.ZoneBounds()
		if start.Before(zoneStart) {
			return zoneStart
		} else if !zoneEnd.After(zoneStart) || start.Before(zoneEnd) {
			return start
		}
		zoneStart = zoneEnd
	}
}

// findHour is FindPeriod for the hours of the clock. A change of the offset ends an hour too.
func findHour(instant time.Time) (start, end time.Time) {
	start = instant.Add(-time.Duration(60*instant.Minute()+instant.Second()) * time.Second).Truncate(time.Second)
	end = start.Add(time.Hour)
	zoneStart, zoneEnd := instant.ZoneBounds()
	if _, offset := instant.Zone(); !hasOffset(start, offset) {
		start = zoneStart
	} else if !hasOffset(end.Add(-time.Second), offset) {
		end = zoneEnd
	}
	return start, end
}

func hasOffset(instant time.Time, offset int) bool {
	_, actual := instant.Zone()
	return actual == offset
}
