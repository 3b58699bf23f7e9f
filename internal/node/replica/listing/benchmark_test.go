package listing

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// BenchmarkLists times each kind of list on 100,000 readable matches, with empty and with filled columns.
func BenchmarkLists(b *testing.B) {
	m := newModel(b, 1)
	for i := range 100_000 {
		m.timestamp++
		attributes := api.Attributes{
			"status": []string{"new", "open", "pending", "solved"}[m.random.IntN(4)], "tags": []any{fmt.Sprint("a", m.random.IntN(20)), fmt.Sprint("b", m.random.IntN(20))},
			"created": time.Unix(1.7e9+int64(600*i), 0).UTC(), "ticket": fmt.Sprint("INC-", i/4), "requester": fmt.Sprint("customer-", m.random.IntN(20_000)),
		}
		acl := &pb.ACL{Allow: []string{"group:admins", fmt.Sprint("group:team-", m.random.IntN(60)), fmt.Sprint("user:", attributes["requester"])}}
		body := strings.Repeat("vpn ", 1+m.random.IntN(5)) + strings.Repeat("token ", m.random.IntN(50))
		m.writeDocument(fmt.Sprint("d", i), modelDocument{body, attributes, acl, m.timestamp})
	}
	m.updateIndex()
	state := modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
	newest := &api.Sort{Attribute: "created", Order: api.OrderDescending}
	for name, request := range map[string]api.SearchRequest{
		"total":              {Query: "*", Total: true},
		"rankedTotal":        {Total: true},
		"view":               {Total: true, Sort: newest, Filter: map[string]any{"status": "open", "created": api.Range{GTE: "2024-06-01"}}},
		"requester":          {Total: true, Sort: newest, Filter: map[string]any{"requester": "customer-7"}},
		"rankedFilter":       {Filter: map[string]any{"requester": "customer-7"}},
		"newest":             {Sort: newest},
		"byStatus":           {Sort: &api.Sort{Attribute: "status"}},
		"byStatusThenNewest": {Sort: &api.Sort{Attribute: "status", Then: newest}},
		"byText":             {Sort: &api.Sort{Attribute: "requester"}},
		"facets":             {Total: true, Facets: []string{"status", "tags"}},
		"tagged":             {Total: true, Filter: map[string]any{"tags": "a7"}},
		"months":             {Total: true, RangeFacets: map[string]api.RangeFacet{"created": {Interval: api.IntervalMonth, TimeZone: "Europe/Berlin"}}},
		"ranked":             {},
		"groups":             {GroupBy: "ticket"},
		"fewGroups":          {GroupBy: "status"},
		"fewGroupsSorted":    {GroupBy: "status", Sort: newest},
		"groupTotal":         {GroupBy: "ticket", Total: true, Sort: newest},
	} {
		request.Query, request.Limit = cmp.Or(request.Query, "vpn"), 26
		for _, temperature := range []string{"cold", "warm"} {
			b.Run(name+"/"+temperature, func(b *testing.B) {
				converted := convertRequest(b, &request)
				findHits := func() {
					_, _, err := state.findHits(b, converted, []string{"group:admins"}, nil)
					require.NoError(b, err)
				}
				for findHits(); b.Loop(); findHits() {
					if temperature == "cold" {
						m.columns = NewColumnCache(64 << 20)
					}
				}
			})
		}
	}
}
