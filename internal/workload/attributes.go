package workload

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/history"
)

var (
	statusNames = (&[history.StatusCount]string{"new", "open", "pending", "solved", "closed"})[:]
	tagNames    = []string{"vpn", "billing", "login", "mobile", "outage", "refund", "hardware", "urgent"}
)

func drawFilter(random *rand.Rand) history.Filter {
	var filter history.Filter
	choices := 1 + random.IntN(7)
	if choices&1 != 0 {
		filter.Statuses = uint8(1 + random.IntN(1<<len(statusNames)-1))
	}
	if choices&2 != 0 {
		filter.Tags = 1 << random.IntN(len(tagNames))
	}
	if choices&4 != 0 {
		filter.MinUpdated = history.MinUpdated + random.Uint32N(history.UpdatedSpan)
	}
	return filter
}

func selectNames(names []string, mask uint8) []string {
	selected := []string{}
	for bit, name := range names {
		if mask&(1<<bit) != 0 {
			selected = append(selected, name)
		}
	}
	return selected
}

func encodeAttributes(a history.Attributes) client.Attributes {
	return client.Attributes{"status": statusNames[a.Status], "tags": selectNames(tagNames, a.Tags), "updated": a.Updated}
}

// decodeAttributes is the inverse of encodeAttributes. What that never returns decodes to a status
// that no document has, which the checker then reports.
func decodeAttributes(encoded client.Attributes) history.Attributes {
	invalid := history.Attributes{Status: math.MaxUint8}
	statusName, _ := encoded["status"].(string)
	tags, hasTags := encoded["tags"].([]any)
	number, _ := encoded["updated"].(json.Number)
	status := slices.Index(statusNames, statusName)
	updated, err := number.Int64()
	if len(encoded) != 3 || status < 0 || !hasTags || err != nil || updated != int64(uint32(updated)) {
		return invalid
	}
	decoded := history.Attributes{Status: uint8(status), Updated: uint32(updated)}
	for _, tag := range tags {
		name, _ := tag.(string)
		bit := slices.Index(tagNames, name)
		if bit < 0 {
			return invalid
		}
		decoded.Tags |= 1 << bit
	}
	return decoded
}

func encodeFilter(f history.Filter) map[string]any {
	if f == (history.Filter{}) {
		return nil
	}
	encoded := map[string]any{}
	for name, values := range map[string][]string{"status": selectNames(statusNames, f.Statuses), "tags": selectNames(tagNames, f.Tags)} {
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
