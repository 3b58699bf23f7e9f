// Package lists is the brute-force reference for filters, sorts, groups and facets. It works on decoded JSON, and shares no code with package attribute.
package lists

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// Match is a readable document that matches the text of a query.
type Match struct {
	reference.Hit
	Attributes api.Attributes
}

// Answer is the expected content of all pages.
type Answer struct {
	Hits []reference.Hit
	// FacetCounts is by attribute and the JSON of a value.
	FacetCounts map[string]map[string]int64
	// RangeCounts is by attribute, and by the index of a range or the start of a period in Unix seconds. It has no count of 0.
	RangeCounts map[string]map[int64]int64
}

// ComputeAnswer takes matches in the order of their scores.
func ComputeAnswer(request *api.SearchRequest, matches []Match) Answer {
	matches = slices.DeleteFunc(slices.Clone(matches), func(match Match) bool { return !matchesFilter(request.Filter, match.Attributes) })
	answer := Answer{FacetCounts: map[string]map[string]int64{}, RangeCounts: map[string]map[int64]int64{}}
	for _, name := range request.Facets {
		answer.FacetCounts[name] = countKeys(matches, name, func(value any) (keys []string) {
			for _, element := range listScalars(value) {
				encoded, _ := json.Marshal(element) // A scalar is always encodable.
				keys = append(keys, string(encoded))
			}
			return keys
		})
	}
	for name, facet := range request.RangeFacets {
		answer.RangeCounts[name] = countKeys(matches, name, newRangeLister(facet))
	}
	if request.Sort != nil {
		slices.SortFunc(matches, func(left, right Match) int { return strings.Compare(left.ID, right.ID) })
		sortMatches(matches, request.Sort)
	}
	hasHit := map[string]bool{}
	for _, match := range matches {
		var group string
		for _, element := range listScalars(match.Attributes[request.GroupBy]) {
			group += parseScalar(element).identity + "\x00"
		}
		if !hasHit[group] {
			answer.Hits, hasHit[group] = append(answer.Hits, match.Hit), group != ""
		}
	}
	return answer
}

func countKeys[Key cmp.Ordered](matches []Match, name string, listKeys func(value any) []Key) map[Key]int64 {
	counts := map[Key]int64{}
	for _, match := range matches {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(listKeys(match.Attributes[name])))) {
			counts[key]++
		}
	}
	return counts
}

// sortMatches keeps the order of ties.
func sortMatches(matches []Match, sort *api.Sort) {
	if sort.Then != nil {
		sortMatches(matches, sort.Then)
	}
	compareDirected := compareScalars
	if sort.Order == api.OrderDescending {
		compareDirected = func(left, right *scalar) int { return compareScalars(right, left) }
	}
	firstByID := map[string]*scalar{}
	for _, match := range matches {
		for _, element := range listScalars(match.Attributes[sort.Attribute]) {
			if next, first := parseScalar(element), firstByID[match.ID]; first == nil || compareDirected(next, first) < 0 {
				firstByID[match.ID] = next
			}
		}
	}
	slices.SortStableFunc(matches, func(left, right Match) int {
		switch leftFirst, rightFirst := firstByID[left.ID], firstByID[right.ID]; {
		case leftFirst == rightFirst:
			return 0
		case leftFirst == nil:
			return 1
		case rightFirst == nil:
			return -1
		default:
			return compareDirected(leftFirst, rightFirst)
		}
	})
}

func matchesFilter(filter map[string]any, attributes api.Attributes) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(filter)), func(name string) bool {
		if members, isGroup := filter[name].([]map[string]any); isGroup {
			isOr := name == "or"
			return slices.ContainsFunc(members, func(member map[string]any) bool { return matchesFilter(member, attributes) == isOr }) != isOr
		}
		value, isPresent := attributes[name]
		if !isPresent {
			value = []any{}
		}
		return !matchesCondition(filter[name], value)
	})
}

func matchesCondition(condition, value any) bool {
	switch typed := condition.(type) {
	case api.Range:
		return slices.ContainsFunc(listScalars(value), func(element any) bool { return isInRange(typed, parseScalar(element)) })
	case api.Condition:
		return (typed.Range == api.Range{} || matchesCondition(typed.Range, value)) &&
			!slices.ContainsFunc(typed.All, func(required any) bool { return !matchesCondition(required, value) }) &&
			(typed.Exists == nil || *typed.Exists == (len(listScalars(value)) > 0)) && (typed.Not == nil || !matchesCondition(typed.Not, value))
	case []any:
		return slices.ContainsFunc(typed, func(alternative any) bool { return matchesCondition(alternative, value) })
	}
	return slices.ContainsFunc(listElements(value), func(element any) bool { return parseScalar(element).identity == parseScalar(condition).identity })
}

func isInRange(bounds api.Range, value *scalar) bool {
	hasOrder := func(bound any, minOrder, maxOrder int) bool {
		if bound == nil {
			return true
		}
		order, isComparable := compareToBound(value, parseScalar(bound))
		return isComparable && minOrder <= order && order <= maxOrder
	}
	return hasOrder(bounds.GT, 1, 1) && hasOrder(bounds.GTE, 0, 1) && hasOrder(bounds.LT, -1, -1) && hasOrder(bounds.LTE, -1, 0)
}

// newRangeLister returns a function that gives the keys of Answer.RangeCounts for a value.
func newRangeLister(facet api.RangeFacet) func(value any) []int64 {
	location, err := time.LoadLocation(facet.TimeZone)
	if err != nil {
		panic(err)
	}
	starts := map[time.Time]int64{}
	return func(value any) (keys []int64) {
		for i, bounds := range facet.Ranges {
			if matchesCondition(bounds, value) {
				keys = append(keys, int64(i))
			}
		}
		for _, element := range listScalars(value) {
			if instant, isTime := parseScalar(element).getInstant(facet.Unit); isTime && facet.Interval != "" {
				if _, isKnown := starts[instant]; !isKnown {
					starts[instant] = FindPeriodStart(facet.Interval, instant.In(location)).Unix()
				}
				keys = append(keys, starts[instant])
			}
		}
		return keys
	}
}

// FindPeriodStart returns the earliest quarter of an hour from which the clock and the calendar show the period of instant.
func FindPeriodStart(interval string, instant time.Time) time.Time {
	formatPeriod := func(instant time.Time) string {
		switch interval {
		case api.IntervalHour:
			return instant.Format("2006-01-02T15Z07:00")
		case api.IntervalDay:
			return instant.Format(time.DateOnly)
		case api.IntervalWeek:
			return fmt.Sprint(instant.ISOWeek())
		case api.IntervalMonth:
			return instant.Format("2006-01")
		case api.IntervalQuarter:
			return fmt.Sprint(instant.Year(), (instant.Month()+2)/3)
		}
		return instant.Format("2006")
	}
	const minStep = 15 * time.Minute
	start, period := instant.Truncate(minStep), formatPeriod(instant)
	for step := minStep << 16; step >= minStep; step /= 2 {
		if formatPeriod(start.Add(-step)) == period {
			start = start.Add(-step)
		}
	}
	return start
}
