package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/reference"
	"github.com/genswitch/genswitch/internal/testing/reference/lists"
)

// checkRandomLists compares random filters, sorts, groups and facets on an empty organization with the reference.
func checkRandomLists(t *testing.T, org *organization) {
	const documentCount = 900
	random, attributes := rand.New(rand.NewPCG(1, 2)), map[string]client.Attributes{}
	for i := range documentCount {
		attributes[formatID(i)] = lists.DrawAttributes(random)
	}
	org.writeRange(0, documentCount, func(i int) client.Operation {
		put := org.newPut(formatID(i))
		put.Title, put.Body, put.Attributes = "Ticket", strings.Repeat("vpn ", i%4)+strings.Repeat("token ", i%13), attributes[formatID(i)]
		return put
	})
	org.writeRange(0, documentCount/10, func(i int) client.Operation { return org.newRevocation(formatID(i)) })
	index, hitCount := org.buildReference(oldGeneration), 0
	for i := range 60 {
		request := lists.DrawRequest(random)
		request.Query = []string{"*", "vpn", "vpn OR token"}[i%3]
		var matches []lists.Match
		for _, hit := range org.applyStatistics(index, client.SearchRequest{Query: request.Query}).Search(request.Query, false) {
			if !org.revoked[hit.ID] {
				matches = append(matches, lists.Match{Hit: hit, Attributes: attributes[hit.ID]})
			}
		}
		hitCount += checkListPages(t, org, request, lists.ComputeAnswer(&request, matches))
	}
	require.Greater(t, hitCount, documentCount)
	checkLimitedCounts(t, org, documentCount-documentCount/10)
}

func checkLimitedCounts(t *testing.T, org *organization, readableCount int) {
	type counts struct {
		total                                  int
		isLowerBound, isEstimate, hasEstimates bool
	}
	search := func(totalLimit, facetSample int, facets ...string) counts {
		response := org.searchUntilFresh(org.api, client.SearchRequest{Query: "*", User: readerUser, TotalLimit: totalLimit, FacetSample: facetSample, Facets: facets})
		return counts{int(*response.Total), response.TotalIsLowerBound, response.TotalIsEstimate, response.FacetsAreEstimates}
	}
	require.Equal(t, counts{total: readableCount}, search(readableCount, 0))
	require.Equal(t, counts{total: readableCount}, search(0, readableCount, "ticket"))
	require.Equal(t, counts{total: readableCount - 1, isLowerBound: true}, search(readableCount-1, 0))
	require.Equal(t, counts{total: 20, isLowerBound: true}, search(20, 0))
	require.Equal(t, counts{total: 20, isLowerBound: true}, search(20, 0, "ticket"))
	require.Equal(t, counts{total: 20, isLowerBound: true, hasEstimates: true}, search(20, 50, "ticket"))
	estimated := search(0, 50, "ticket")
	require.Equal(t, counts{total: estimated.total, isEstimate: true, hasEstimates: true}, estimated)
	require.InEpsilon(t, readableCount, estimated.total, 0.75)
}

func checkListPages(t *testing.T, org *organization, request client.SearchRequest, expected lists.Answer) (hitCount int) {
	for page := 0; page == 0 || page < 4 && request.Cursor != ""; page++ {
		response := org.searchUntilFresh(org.api, request)
		var hits []reference.Hit
		for _, hit := range response.Hits {
			require.Equal(t, "Ticket", hit.Title)
			hits = append(hits, reference.Hit{ID: hit.ID, Score: hit.Score})
		}
		require.NoError(t, reference.CompareSortedHits(expected.Hits[hitCount:], hits, request.Limit), "page %d of %+v", page, request)
		hitCount, request.Cursor = hitCount+len(hits), response.NextCursor
		require.Equal(t, hitCount < len(expected.Hits), request.Cursor != "", "page %d of %+v", page, request)
		if request.Total {
			checkListCounts(t, &request, expected, response)
		}
	}
	return hitCount
}

func checkListCounts(t *testing.T, request *client.SearchRequest, expected lists.Answer, response *client.SearchResponse) {
	require.Equal(t, len(expected.Hits), int(*response.Total), "%+v", request)
	require.False(t, response.TotalIsEstimate)
	for _, name := range request.Facets {
		counts := map[string]int64{}
		for _, value := range response.Facets[name].Values {
			valueJSON, err := json.Marshal(value.Value)
			require.NoError(t, err)
			counts[string(valueJSON)] = value.Count
		}
		require.Equal(t, expected.FacetCounts[name], counts, "%+v", request)
	}
	for name, facet := range request.RangeFacets {
		counts := map[int64]int64{}
		for i, counted := range response.RangeFacets[name] {
			key := int64(i)
			if number, isNumber := counted.Range.GTE.(json.Number); isNumber && facet.Unit != "" {
				start, err := number.Int64()
				require.NoError(t, err)
				key = start / map[string]int64{client.UnitSeconds: 1, client.UnitMilliseconds: 1000}[facet.Unit]
			} else if facet.Interval != "" {
				start, err := time.Parse(time.RFC3339, fmt.Sprint(counted.Range.GTE))
				require.NoError(t, err)
				key = start.Unix()
			} else {
				require.Equal(t, facet.Ranges[i], counted.Range)
			}
			if counted.Count > 0 {
				counts[key] = counted.Count
			}
		}
		require.Equal(t, expected.RangeCounts[name], counts, "%+v", request)
	}
}

func checkInvalidLists(t *testing.T, org *organization) {
	grouped := client.SearchRequest{Query: "*", User: readerUser, GroupBy: "ticket"}
	buildRequest := func(facet client.RangeFacet) client.SearchRequest {
		return client.SearchRequest{RangeFacets: map[string]client.RangeFacet{"created": facet}}
	}
	for expected, request := range map[string]client.SearchRequest{
		"range_facets.created must have either ranges or interval":       buildRequest(client.RangeFacet{}),
		`range_facets.created.interval is "1M", expected hour`:           buildRequest(client.RangeFacet{Interval: "1M"}),
		`range_facets.created.time_zone is "PST8", expected a name`:      buildRequest(client.RangeFacet{Interval: client.IntervalDay, TimeZone: "PST8"}),
		"range_facets.created.ranges has 101 elements":                   buildRequest(client.RangeFacet{Ranges: make([]client.Range, 101)}),
		"range_facets.created.ranges[0] is an empty object, expected gt": buildRequest(client.RangeFacet{Ranges: make([]client.Range, 1)}),
		"range_facets.created.ranges[0].lt: the bounds of a range":       buildRequest(client.RangeFacet{Ranges: []client.Range{{GT: 1, LT: "now"}}}),
		"total_limit is -1":          {TotalLimit: -1},
		"facet_sample is 2000000000": {FacetSample: 2e9},
		`time_zone is "Berlin"`:      {TimeZone: "Berlin"},
		"sort.then.order":            {Sort: &client.Sort{Attribute: "a", Then: &client.Sort{Attribute: "b", Order: "up"}}},
		"at most two attributes":     {Sort: &client.Sort{Attribute: "a", Then: &client.Sort{Attribute: "b", Then: &client.Sort{Attribute: "c"}}}},
		"group_by":                   {Cursor: org.searchUntilFresh(org.api, grouped).NextCursor},
	} {
		request.Query, request.User = "*", readerUser
		_, err := org.api.Search(org.ctx, org.name, request)
		requireCode(t, err, client.CodeInvalidRequest)
		require.ErrorContains(t, err, expected)
	}
}
