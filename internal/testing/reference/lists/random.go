package lists

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/genswitch/genswitch/api"
)

// attributeNames are those of DrawAttributes. Each has mostly values of its own kind.
var attributeNames = []string{"status", "priority", "updated", "created", "ticket", "name", "subject"}

func selectOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawScalar returns values with many ties, and with keys that differ only after their first parts.
func drawScalar(random *rand.Rand, name string) any {
	switch name {
	case "status":
		return selectOne[any](random, "open", "open", "Open", "pending", "closed", "", true, false, "2026 review", "2026-03")
	case "priority":
		return selectOne[json.Number](random, "-2.5", "-2", "0", "1", "1", "3", "10", "1e300")
	case "updated":
		return json.Number(fmt.Sprint(selectOne[int64](random, 1, 1, -1) * (selectOne[int64](random, 1767224600, 1767225599000, 1<<60) + random.Int64N(2000))))
	case "created":
		// Clocks in Europe advance on 2026-03-29.
		step := selectOne(random, 10*time.Millisecond, 15*time.Minute, 24*time.Hour)
		instant := time.Date(2026, 3, 29, 0, 0, 0, 0, time.UTC).Add(time.Duration(random.IntN(300)-150) * step)
		if step == 24*time.Hour && random.IntN(2) == 0 {
			return instant.Format(time.DateOnly)
		}
		return instant.In(time.FixedZone("", selectOne(random, 0, 0, 3600, -19800))).Format(time.RFC3339Nano)
	case "ticket":
		return fmt.Sprint(selectOne(random, "INC-", "INC-", "inc-0"), random.IntN(400))
	case "name":
		return selectOne(random, "adam", "Adam", "Émile", "emile", "Zoe", "Øre", "Яна", "東京") + selectOne(random, "", " 0 b", " 1 a", " 9", " 10", " ２", " １１")
	}
	return strings.Repeat("Re: printer ", selectOne(random, 1, 4)) + fmt.Sprint(random.IntN(100))
}

func drawScalars(random *rand.Rand, name string, maxCount int) []any {
	scalars := []any{}
	for range random.IntN(maxCount + 1) {
		scalars = append(scalars, selectOne(random, drawScalar(random, name), drawScalar(random, name), drawScalar(random, name), nil))
	}
	return scalars
}

// DrawAttributes returns the attributes of a document, of which some are absent, null, arrays or of another attribute's kind.
func DrawAttributes(random *rand.Rand) api.Attributes {
	attributes := api.Attributes{}
	for _, name := range attributeNames {
		switch random.IntN(16) {
		case 0:
		case 1:
			attributes[name] = nil
		case 2:
			attributes[name] = drawScalar(random, selectOne(random, attributeNames...))
		case 3, 4:
			attributes[name] = drawScalars(random, name, 3)
		default:
			attributes[name] = drawScalar(random, name)
		}
	}
	return attributes
}

func drawRange(random *rand.Rand, name string) (bounds api.Range) {
	for range 1 + random.IntN(2) {
		bound := drawScalar(random, name)
		if _, isBool := bound.(bool); isBool {
			bound = "2026"
		}
		*selectOne(random, &bounds.GT, &bounds.GTE, &bounds.LT, &bounds.LTE) = bound
	}
	return bounds
}

func drawFilter(random *rand.Rand, depth int) map[string]any {
	filter := map[string]any{}
	for range selectOne(random, 0, 1, 1, 2) {
		name := selectOne(random, attributeNames...)
		simple := selectOne[any](random, drawScalar(random, name), drawScalars(random, name, 30), drawRange(random, name), drawRange(random, name))
		filter[name] = selectOne[any](random, simple, simple, simple, api.Condition{Not: simple}, api.Condition{Exists: new(random.IntN(2) == 0)},
			api.Condition{All: drawScalars(random, name, 2)}, api.Condition{Range: drawRange(random, name), Not: simple})
	}
	if depth > 0 && random.IntN(3) == 0 {
		members := make([]map[string]any, selectOne(random, 1, 2, 2, 3, 12/depth/depth))
		for i := range members {
			members[i] = drawFilter(random, depth-1)
		}
		filter[selectOne(random, "or", "or", "and")] = members
	}
	return filter
}

// DrawRequest returns a request without its query and its user.
func DrawRequest(random *rand.Rand) api.SearchRequest {
	drawName := func() string { return selectOne(random, attributeNames...) }
	request := api.SearchRequest{Filter: drawFilter(random, 2), Limit: selectOne(random, 1, 5, 40, 300), Total: random.IntN(2) == 0, FacetLimit: 10_000}
	for range random.IntN(3) {
		request.Sort = &api.Sort{Attribute: drawName(), Order: selectOne(random, api.OrderAscending, api.OrderDescending), Then: request.Sort}
	}
	if random.IntN(2) == 0 {
		request.GroupBy = selectOne(random, "ticket", drawName())
	}
	if request.Total && random.IntN(3) > 0 {
		name := drawName()
		request.Facets = []string{drawName()}
		request.RangeFacets = map[string]api.RangeFacet{"created": {
			Interval: selectOne(random, api.IntervalHour, api.IntervalDay, api.IntervalWeek, api.IntervalMonth, api.IntervalQuarter, api.IntervalYear),
			TimeZone: selectOne(random, "", "Europe/Berlin", "Asia/Kathmandu", "America/Havana"),
		}}
		request.RangeFacets[selectOne(random, "updated", "priority")] = api.RangeFacet{
			Interval: api.IntervalHour, Unit: selectOne(random, api.UnitSeconds, api.UnitMilliseconds),
		}
		request.RangeFacets[name] = api.RangeFacet{Ranges: []api.Range{drawRange(random, name), drawRange(random, name)}}
	}
	return request
}
