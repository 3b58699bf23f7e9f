package attribute

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

var (
	// relativePrefixPattern matches the strings that are meant as a relative time, and relativePattern the valid ones.
	relativePrefixPattern = regexp.MustCompile(`^\s*(?i:now)\s*($|[+/−\p{Pd}]|\d+[smhdwMy]$)`)
	relativePattern       = regexp.MustCompile(`^now(?:([-+]\d{1,9})([smhdwMy]))?(?:/([hdwMy]))?$`)
	secondsByUnit         = map[string]int64{"s": 1, "m": 60, "h": 3600}
	daysByUnit            = map[string]int64{"d": 1, "w": 7}
	monthsByUnit          = map[string]int64{"M": 1, "y": 12}
	intervalsByUnit       = map[string]string{"h": api.IntervalHour, "d": api.IntervalDay, "w": api.IntervalWeek, "M": api.IntervalMonth, "y": api.IntervalYear}
	// localTimePattern captures the month, the day and the time of a timestamp without an offset.
	localTimePattern = regexp.MustCompile(`^(\d{4}-\d\d)-(\d\d)(?:[Tt ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))?$`)
)

// GetFilterTime returns the time to which the bounds of request are relative, in its time zone. Errors are *apierror.Error.
func GetFilterTime(request *pb.SearchRequest) (time.Time, error) {
	location, err := loadLocation(request.TimeZone)
	if err != nil {
		return time.Time{}, apierror.New(apierror.InvalidRequest, "%v", err)
	}
	return time.UnixMilli(request.FilterTime).In(location), nil
}

func (b *bound) setInstant(instant time.Time) {
	b.value = instant.UTC().AppendFormat([]byte{tagString}, time.RFC3339Nano)
}

// setPeriod makes gte and lte include all of the period from start until before end, and gt and lt exclude all of it.
func (b *bound) setPeriod(start, end time.Time) {
	if isLower, isInclusive := b.maxOrder > 0, b.minOrder != b.maxOrder; isLower != isInclusive {
		start = end
	}
	if b.maxOrder > 0 {
		*b = boundsByOperator["gte"]
	} else {
		*b = boundsByOperator["lt"]
	}
	b.setInstant(start)
}

// resolveRelativeTime replaces a value such as now-7d/d by its timestamp. Days and longer units follow the calendar of now's time zone.
func (b *bound) resolveRelativeTime(now time.Time) error {
	text := string(b.value[1:])
	match := relativePattern.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("%.40q is not a relative time, expected now, or now with + or -, a number and s, m, h, d, w, M or y, as in now-7d, "+
			"and then optionally /h, /d, /w, /M or /y", text)
	}
	count, _ := strconv.ParseInt(match[1], 10, 64) // It is 0 for "now".
	instant := now
	if dayCount, monthCount := int(count*daysByUnit[match[2]]), int(count*monthsByUnit[match[2]]); dayCount != 0 {
		instant = now.AddDate(0, 0, dayCount)
	} else if monthCount != 0 {
		lastDay := time.Date(now.Year(), now.Month()+time.Month(monthCount)+1, 0, 0, 0, 0, 0, time.UTC).Day()
		instant = now.AddDate(0, monthCount, min(0, lastDay-now.Day()))
	}
	start := time.Unix(instant.Unix()+count*secondsByUnit[match[2]], int64(now.Nanosecond()))
	end := start
	if b.setInstant(start); match[3] != "" && isWithinYears(start) {
		start, end = (&Calendar{interval: intervalsByUnit[match[3]], location: now.Location()}).FindPeriod(start)
		b.setPeriod(start, end)
	}
	if !isWithinYears(start) || !isWithinYears(end) {
		return fmt.Errorf("%q is outside the years 0 to %d", text, maxYear)
	}
	return nil
}

func isWithinYears(instant time.Time) bool {
	return instant.UTC().Year() >= 0 && instant.UTC().Year() <= maxYear
}

// resolveLocalTime takes a date, or a time without an offset, as one of location. A day after its month's last one stands for the end of that month.
func (b *bound) resolveLocalTime(location *time.Location) {
	match := localTimePattern.FindStringSubmatch(string(b.value[1:]))
	if match == nil {
		return
	}
	month, err := time.Parse("2006-01", match[1])
	day, _ := strconv.Atoi(match[2])
	dayCount := month.AddDate(0, 1, -1).Day()
	instant := (&Calendar{location: location}).findDayStart(month.Year(), month.Month(), min(day, dayCount+1))
	if clock := match[3]; clock != "" {
		instant, err = time.ParseInLocation(time.DateTime[:min(len(time.DateTime), dateBytes+1+len(clock))], match[1]+"-"+match[2]+" "+clock, location)
	}
	switch {
	case err != nil || day == 0 || !isWithinYears(instant):
	case day > dayCount:
		b.setPeriod(instant, instant)
	default:
		b.setInstant(instant)
	}
}
