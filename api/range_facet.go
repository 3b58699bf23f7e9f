package api

// The values of RangeFacet.Interval. A week starts on Monday.
const (
	IntervalHour    = "hour"
	IntervalDay     = "day"
	IntervalWeek    = "week"
	IntervalMonth   = "month"
	IntervalQuarter = "quarter"
	IntervalYear    = "year"
)

// The values of RangeFacet.Unit.
const (
	UnitSeconds      = "seconds"
	UnitMilliseconds = "milliseconds"
)

// RangeFacet counts matches by the ranges that an attribute is in. It has either Ranges or Interval.
type RangeFacet struct {
	// Ranges may overlap. Each counts the matches that it would select as a filter.
	Ranges []Range `json:"ranges,omitzero"`
	// Interval counts timestamps by calendar periods.
	Interval string `json:"interval,omitempty"`
	// TimeZone is that of Interval: a name such as Europe/Berlin, or an offset such as -05:00. It defaults to SearchRequest.TimeZone.
	TimeZone string `json:"time_zone,omitempty"`
	// Unit makes Interval count numbers as Unix times, in place of timestamps.
	Unit string `json:"unit,omitempty"`
}

// RangeCount is one of RangeFacet.Ranges, or a period with a match. As a filter, Range selects the Count matches.
type RangeCount struct {
	Range Range `json:"range"`
	Count int64 `json:"count"`
}

// UnmarshalJSON decodes a number as Attributes does, so that no integer is rounded.
func (c *RangeCount) UnmarshalJSON(data []byte) error {
	type fields RangeCount
	return decodeWithNumbers(data, (*fields)(c))
}
