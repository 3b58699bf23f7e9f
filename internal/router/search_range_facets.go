package router

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const maxFacetRanges = 100

type rangeFacetJSON struct {
	api.RangeFacet
	Ranges []rangeJSON `json:"ranges"`
}

// rangeJSON is an api.Range that keeps all digits of its numbers.
type rangeJSON struct {
	GT  jsontext.Value `json:"gt,omitzero"`
	GTE jsontext.Value `json:"gte,omitzero"`
	LT  jsontext.Value `json:"lt,omitzero"`
	LTE jsontext.Value `json:"lte,omitzero"`
}

// rangeCountJSON is an api.RangeCount.
type rangeCountJSON struct {
	Range rangeJSON `json:"range"`
	Count uint64    `json:"count"`
}

// setRangeFacets sets query.RangeFacets, in the order of their names, and query.FilterTime if they depend on now.
func setRangeFacets(query *pb.SearchRequest, facets map[string]rangeFacetJSON, now time.Time) error {
	if len(facets) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(facets))
	if err := validateAttributeNames("range_facets", names, maxFacetCount); err != nil {
		return err
	}
	for _, name := range names {
		facet := facets[name]
		built := &pb.RangeFacet{Attribute: name, Interval: facet.Interval, TimeZone: cmp.Or(facet.TimeZone, query.TimeZone), Unit: facet.Unit}
		if err := facet.validateFields(built); err != nil {
			return err
		}
		for i, bounds := range facet.Ranges {
			encoded, err := json.Marshal(map[string]rangeJSON{name: bounds})
			if err != nil {
				return err
			}
			filter, err := attribute.ParseFilter(encoded, now)
			if err != nil {
				cause := apierror.Convert(err)
				detail := strings.Replace(strings.TrimPrefix(cause.Detail, "filter."+name), ", lte, all, exists or not", " or lte", 1)
				return apierror.New(cause.Code, "range_facets.%s.ranges[%d]%s", name, i, detail)
			}
			if built.Filters = append(built.Filters, encoded); filter.IsRelative() {
				query.FilterTime = now.UnixMilli()
			}
		}
		query.RangeFacets, query.CountTotal = append(query.RangeFacets, built), true
	}
	return nil
}

func (f *rangeFacetJSON) validateFields(built *pb.RangeFacet) error {
	switch name := built.Attribute; {
	case (f.Ranges == nil) == (f.Interval == ""):
		return newInvalidError("range_facets.%s must have either ranges or interval", name)
	case f.Ranges == nil:
		if _, err := attribute.NewCalendar(built); err != nil {
			return newInvalidError("range_facets.%s.%v", name, err)
		}
	case len(f.Ranges) == 0 || len(f.Ranges) > maxFacetRanges:
		return newInvalidError("range_facets.%s.ranges has %d elements, expected 1 to %d", name, len(f.Ranges), maxFacetRanges)
	case f.TimeZone != "" || f.Unit != "":
		return newInvalidError("range_facets.%s: time_zone and unit require interval", name)
	}
	return nil
}

// formatRangeFacets takes counts for each of query.RangeFacets.
func formatRangeFacets(query *pb.SearchRequest, counts []*pb.RangeCounts) (byName map[string][]rangeCountJSON, err error) {
	if len(counts) > 0 {
		byName = map[string][]rangeCountJSON{}
	}
	for i := 0; i < len(counts) && err == nil; i++ {
		if facet := query.RangeFacets[i]; facet.Interval == "" {
			byName[facet.Attribute], err = formatRanges(facet, counts[i].Counts)
		} else {
			byName[facet.Attribute], err = formatPeriods(facet, counts[i])
		}
	}
	return byName, err
}

func formatRanges(facet *pb.RangeFacet, counts map[int64]uint64) (formatted []rangeCountJSON, _ error) {
	for i, filter := range facet.Filters {
		var byName map[string]rangeJSON
		if err := json.Unmarshal(filter, &byName); err != nil {
			return nil, err
		}
		formatted = append(formatted, rangeCountJSON{byName[facet.Attribute], counts[int64(i)]})
	}
	return formatted, nil
}

// formatPeriods takes the bounds from the nodes, whose time zone files may differ from the router's.
func formatPeriods(facet *pb.RangeFacet, counts *pb.RangeCounts) (formatted []rangeCountJSON, _ error) {
	calendar, err := attribute.NewCalendar(facet)
	if err != nil {
		return nil, err
	}
	previousEnd := int64(math.MinInt64)
	for _, seconds := range slices.Sorted(maps.Keys(counts.Counts)) {
		start, end := calendar.DecodePeriod(seconds, counts.Periods[seconds])
		if start.Unix() != seconds || seconds < previousEnd {
			return nil, attribute.NewZoneConflictError(facet, seconds)
		}
		previousEnd = end.Unix()
		formatted = append(formatted, rangeCountJSON{rangeJSON{GTE: calendar.FormatBound(start), LT: calendar.FormatBound(end)}, counts.Counts[seconds]})
	}
	return formatted, nil
}
