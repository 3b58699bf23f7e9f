package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const listDocumentCount = 60

func buildListAttributes(i int) client.Attributes {
	attributes := client.Attributes{
		"status": []string{"open", "open", "closed"}[i%3], "tags": []any{"vpn", fmt.Sprint("team", i%4), "vpn", nil},
		"account": json.Number(fmt.Sprint(1<<60 + i%2)), "secret": "s",
	}
	attributes["created"] = time.Date(2024, 2, 29, i, 0, 0, 0, time.UTC).Format(time.RFC3339)
	if i%5 == 0 {
		delete(attributes, "status")
	}
	return attributes
}

func TestResultLists(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3, "random-split": 3}})
	for _, org := range []*organization{f.newOrganization("random-whole"), f.newOrganization("random-split")} {
		checkRandomLists(t, org)
		checkInvalidLists(t, org)
	}
	for _, org := range []*organization{f.newOrganization("whole"), f.newOrganization("split")} {
		org.writeRange(0, listDocumentCount, func(i int) client.Operation {
			put := org.newPut(formatID(i))
			put.Title, put.Attributes = "Re: "+[]string{"Printer jam", "Printer toner", "Mail"}[i%7%3], buildListAttributes(i)
			put.Body = commonTerm
			return put
		})
		org.writeRange(0, 10, func(i int) client.Operation { return org.newRevocation(formatID(i)) })
		t.Log("organization", org.name)
		checkFacetsAndAttributes(t, org)
		checkSearchCommand(t, org)
		checkAttributeScope(t, org)

		request := client.SearchRequest{Query: "printer jam mail", Operator: client.OperatorOr, MinMatchingWords: 2, Limit: 100}
		var ids, expectedIDs []string
		for _, hit := range org.searchUntilFresh(f.api, request).Hits {
			ids = append(ids, hit.ID)
		}
		for _, hit := range org.applyStatistics(org.buildReference(oldGeneration), request).SearchWithMinWords(request.Query, true, 2) {
			if !org.revoked[hit.ID] {
				expectedIDs = append(expectedIDs, hit.ID)
			}
		}
		if len(ids) == 0 || !slices.Equal(ids, expectedIDs) {
			t.Errorf("min_matching_words=2: hits = %v, expected %v", ids, expectedIDs)
		}
	}
}

func checkFacetsAndAttributes(t *testing.T, org *organization) {
	response := org.searchUntilFresh(org.api, client.SearchRequest{
		Query: "printer", Limit: 7, TitleHighlights: true, FacetLimit: 3,
		Attributes: []string{"status", "account", "absent"}, Facets: []string{"status", "tags", "account", "absent"},
	})
	counts := map[string]map[any]int64{"status": {}, "tags": {}, "account": {}, "absent": {}}
	attributesByID := map[string]client.Attributes{}
	for i := 10; i < listDocumentCount; i++ {
		if attributes := buildListAttributes(i); i%7%3 < 2 {
			counts["status"][attributes["status"]]++
			counts["account"][attributes["account"]]++
			counts["tags"]["vpn"]++
			counts["tags"][fmt.Sprint("team", i%4)]++
			delete(attributes, "tags")
			delete(attributes, "created")
			delete(attributes, "secret")
			attributesByID[formatID(i)] = attributes
		}
	}
	delete(counts["status"], nil)
	for name, byValue := range counts {
		var expected []client.FacetValue
		for value, count := range byValue {
			expected = append(expected, client.FacetValue{Value: value, Count: count})
		}
		slices.SortFunc(expected, func(left, right client.FacetValue) int {
			return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(fmt.Sprint(left.Value), fmt.Sprint(right.Value)))
		})
		facet, found := response.Facets[name]
		if !found || facet.DistinctCount != len(expected) || !slices.Equal(facet.Values, expected[:min(3, len(expected))]) {
			t.Errorf("facet %s = %+v, expected the first 3 of %+v", name, facet, expected)
		}
	}
	if len(response.Hits) != 7 || *response.Total != int64(len(attributesByID)) {
		t.Errorf("hitCount=%d, total=%d, expected 7 of %d", len(response.Hits), *response.Total, len(attributesByID))
	}
	for _, hit := range response.Hits {
		if !maps.Equal(hit.Attributes, attributesByID[hit.ID]) || !slices.Equal(hit.TitleHighlights, [][2]int{{4, 11}}) {
			t.Errorf("hit = %+v, expected the attributes %v and a highlight on Printer", hit, attributesByID[hit.ID])
		}
	}
}

func checkAttributeScope(t *testing.T, org *organization) {
	connect := func(token *client.AccessToken, err error) *client.Client {
		require.NoError(t, err)
		return connectFixture(t, org.GetRouterURLs(), token.Token).api
	}
	issuer := connect(org.api.CreateToken(org.ctx, client.CreateTokenRequest{Role: client.RoleSearch}))
	scope := client.CreateUserTokenRequest{User: readerUser, Attributes: []string{"status"}}
	scoped := connect(issuer.CreateUserToken(org.ctx, org.name, scope))
	unscoped := connect(issuer.CreateUserToken(org.ctx, org.name, client.CreateUserTokenRequest{User: readerUser}))
	listRequests := func(name string) []client.SearchRequest {
		return []client.SearchRequest{
			{Query: "*", Attributes: []string{name}}, {Query: "*", Facets: []string{name}},
			{Query: "*", RangeFacets: map[string]client.RangeFacet{name: {Interval: client.IntervalDay}}}, {Query: "*", GroupBy: name},
			{Query: "*", Filter: map[string]any{name: "s"}}, {Query: "*", Sort: &client.Sort{Attribute: name}},
			{Query: "*", Sort: &client.Sort{Attribute: "status", Then: &client.Sort{Attribute: name}}},
		}
	}
	for i, request := range listRequests("secret") {
		_, err := scoped.Search(org.ctx, org.name, request)
		requireCode(t, err, client.CodeForbidden)
		org.searchUntilFresh(scoped, listRequests("status")[i])
		if _, err := unscoped.Search(org.ctx, org.name, request); i < 3 {
			requireCode(t, err, client.CodeForbidden)
		} else {
			require.NoError(t, err)
		}
	}
	sorted := client.SearchRequest{Query: "*", Limit: 1, Sort: &client.Sort{Attribute: "secret"}}
	sorted.Cursor = org.searchUntilFresh(unscoped, sorted).NextCursor
	_, err := scoped.Search(org.ctx, org.name, sorted)
	requireCode(t, err, client.CodeForbidden)
	sorted.Sort = nil
	_, err = scoped.Search(org.ctx, org.name, sorted)
	requireCode(t, err, client.CodeInvalidRequest)

	update := client.AttributeUpdate{Version: 1 << 40, Attributes: client.Attributes{"status": "open", "secret": "updated"}}
	_, err = org.api.SetAttributes(org.ctx, org.name, formatID(12), update)
	require.NoError(t, err)
	document, err := scoped.GetDocument(org.ctx, org.name, formatID(12))
	if require.NoError(t, err); !reflect.DeepEqual(document.Attributes, client.Attributes{"status": "open"}) {
		t.Errorf("attributes = %v, expected only the status", document.Attributes)
	}
}

func checkSearchCommand(t *testing.T, org *organization) {
	runSearch := func(expectedExitCode int, arguments ...string) string {
		return org.runClientCommand(expectedExitCode, "", append([]string{"search", "*", "--org", org.name, "--user", readerUser}, arguments...)...)
	}
	output := runSearch(0, "--group-by", "account", "--sort", "account", "--descending", "--attribute", "account", "--limit", "1", "--facet", "status",
		"--filter", `{"status": "closed"}`, "--range-facets", `{"account": {"ranges": [{"gt": 1152921504606846976}]}}`)
	for _, pattern := range []string{formatID(11) + ` +0.0000 +1152921504606846977 +Re: Printer`, `closed +14\n`, `> 1152921504606846976 +8\n`, `1 of 2, one for each account`} {
		require.Regexp(t, pattern, output)
	}
	// In Los Angeles, March began with the document 32, and its second day with 56.
	for _, query := range []string{"created:2024-03-01", "created>2024-02 created<2024-03-02"} {
		output = org.runClientCommand(0, "", "search", query, "--org", org.name, "--user", readerUser, "--time-zone", "America/Los_Angeles", "--limit", "2",
			"--sort", "account", "--then", "created", "--then-descending", "--range-facets", `{"created": {"interval": "day"}}`)
		require.Regexp(t, `(?s)`+formatID(54)+`.*`+formatID(52)+`.*2024-03-01T00:00:00-08:00[^\n]* 24\n`, output)
	}
	runSearch(2, "--then", "created")
	runSearch(2, "--range-facets", `{"created": {"intervall": "day"}}`)
}
