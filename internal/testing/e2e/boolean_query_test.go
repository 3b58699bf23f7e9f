package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestBooleanQueriesAndTimestampsOfASplitOrganization(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 3}})
	org, now := f.newOrganization("acme"), time.Now()
	org.writeRange(0, 60, func(index int) client.Operation {
		put, zone := org.newPut(formatID(index)), time.FixedZone("", 3600*(index*7%25-12))
		put.Attributes = client.Attributes{"created": now.Add(time.Duration(-5*index) * time.Hour).In(zone).Format(time.RFC3339)}
		return put
	})
	org.writeRange(0, 20, func(index int) client.Operation { return org.newRevocation(formatID(3 * index)) })
	index := org.buildReference(oldGeneration)
	for _, query := range []string{"vpn AND NOT (android OR prin*)", `* -"vpn token"`, "(vpn token) OR NOT reset"} {
		request := client.SearchRequest{Query: query, Limit: 7}
		hits := org.readAllPages(f.api, request, oldGeneration)
		require.NotEmpty(t, hits, query)
		org.requireHits(org.applyStatistics(index, request), request, hits, len(org.documents))
	}

	var expectedIDs, actualIDs []string
	for index := 0; 5*index < 7*24; index++ {
		if !org.revoked[formatID(index)] {
			expectedIDs = append(expectedIDs, formatID(index))
		}
	}
	request := client.SearchRequest{Limit: 7, Filter: map[string]any{"created": map[string]any{"gte": "now-7d"}},
		Sort: &client.Sort{Attribute: "created", Order: client.OrderDescending}}
	for _, hit := range org.readAllPages(f.api, request, oldGeneration) {
		actualIDs = append(actualIDs, hit.ID)
	}
	require.Equal(t, expectedIDs, actualIDs)

	_, err := org.searchOnce(f.api, client.SearchRequest{Query: strings.Repeat("(", 8000) + "vpn" + strings.Repeat(")", 8000)})
	requireCode(t, err, client.CodeInvalidRequest)
}
