package workload

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

func drawFilter(random *rand.Rand) history.Filter {
	var filter history.Filter
	choices := 1 + random.IntN(7)
	if choices&1 != 0 {
		filter.Statuses = uint8(1 + random.IntN(1<<len(history.StatusNames)-1))
	}
	if choices&2 != 0 {
		filter.Tags = 1 << random.IntN(len(history.TagNames))
	}
	if choices&4 != 0 {
		filter.MinUpdated = history.MinUpdated + random.Uint32N(history.UpdatedSpan)
	}
	return filter
}

func encodeAttributes(a history.Attributes) client.Attributes {
	return client.Attributes{"status": history.StatusNames[a.Status], "tags": history.SelectNames(history.TagNames, a.Tags), "updated": a.Updated}
}

// decodeAttributes is the inverse of encodeAttributes. What that never returns decodes to a status
// that no document has, which the checker then reports.
func decodeAttributes(encoded client.Attributes) history.Attributes {
	invalid := history.Attributes{Status: math.MaxUint8}
	statusName, _ := encoded["status"].(string)
	tags, hasTags := encoded["tags"].([]any)
	number, _ := encoded["updated"].(json.Number)
	status := slices.Index(history.StatusNames, statusName)
	updated, err := number.Int64()
	if len(encoded) != 3 || status < 0 || !hasTags || err != nil || updated != int64(uint32(updated)) {
		return invalid
	}
	decoded := history.Attributes{Status: uint8(status), Updated: uint32(updated)}
	for _, tag := range tags {
		name, _ := tag.(string)
		bit := slices.Index(history.TagNames, name)
		if bit < 0 {
			return invalid
		}
		decoded.Tags |= 1 << bit
	}
	return decoded
}

func decodeFacets(facets map[string]client.Facet) map[string]int64 {
	counts := map[string]int64{}
	for attribute, facet := range facets {
		for _, value := range facet.Values {
			counts[history.GetFacetKey(attribute, value.Value)] += value.Count
		}
	}
	return counts
}

func encodeFilter(f history.Filter) map[string]any {
	if f == (history.Filter{}) {
		return nil
	}
	encoded := map[string]any{}
	for name, values := range map[string][]string{"status": history.SelectNames(history.StatusNames, f.Statuses), "tags": history.SelectNames(history.TagNames, f.Tags)} {
		if len(values) == 1 {
			encoded[name] = values[0]
		} else if len(values) > 1 {
			encoded[name] = values
		}
	}
	if f.MinUpdated != 0 {
		encoded["updated"] = client.Range{GTE: f.MinUpdated}
	}
	return encoded
}
