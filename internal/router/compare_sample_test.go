package router

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/compare"
)

func TestComparisonSkipsRefusedQueryButNotRefusedGeneration(t *testing.T) {
	for code, isSkipped := range map[apierror.Code]bool{
		apierror.TooLarge: true, apierror.InvalidRequest: true, apierror.Restoring: true, apierror.GenerationNotReady: false,
	} {
		f := startFixture(t, &fakeNode{onSearch: func(*fakeSearch) (*pb.SearchResponse, error) { return nil, apierror.New(code, "refused") }})
		isCompared, err := f.server.collectAnswer(t.Context(), &pb.SearchRequest{Org: "o", Query: "q", Limit: 10}, "g2", &compare.Answer{})
		require.Equal(t, isSkipped, err == nil, "%s: %v", code, err)
		require.False(t, isCompared)
	}
}

func TestComparisonRepeatsEveryFieldOfSampledSearch(t *testing.T) {
	for _, fields := range []string{
		`"query": "printer jam", "sort": {"attribute": "updated"}`,
		`"query": "printer jam", "sort": {"attribute": "updated", "order": "desc"}, "filter": null, "limit": null`,
		`"query": "printer jam", "operator": "or", "min_matching_words": 2, "typos": "auto"`,
		`"query": "printer \ud83d", "syntax": "plain", "snippets": false, "passages": 3, "title_highlights": true`,
		`"query": " ", "syntax": "plain", "operator": "and", "filter": {"id":9007199254740993}`,
		`"query": "printer", "group_by": "ticket", "limit": 25, "attributes": ["status"], "total": true`,
		`"query": "printer", "facets": ["status"], "facet_sample": 500, "total_limit": 100`,
		`"query": "printer", "facets": ["status"], "facet_limit": 5, "range_facets": {"id": {"ranges": [{"gte": 9007199254740993}]}}`,
	} {
		f := startFixture(t, &fakeNode{})
		x := &exchange{org: "o", claims: &pb.TokenClaims{User: "u", Attributes: []string{"status", "id", "ticket", "updated"}}, body: []byte("{" + fields + "}"), request: httptest.NewRequest(http.MethodPost, "/", nil)}
		expected, _, err := f.server.parseSearch(x)
		require.NoError(t, err, fields)
		f.server.sampler.sampleQuery(x, expected, &pb.SearchResponse{GenerationId: 1})
		requests, err := parseComparedQueries(f.server.sampler.sample.ListQueries(time.Now()))
		require.NoError(t, err, fields)
		require.Len(t, requests, 1)
		expected.AttributeScope = nil
		require.True(t, expected.EqualVT(requests[0]), "%v\n%v", expected, requests[0])
	}
}

func TestComparedQueryHasEveryFieldOfSearchRequest(t *testing.T) {
	for field := range reflect.TypeFor[api.SearchRequest]().Fields() {
		_, isCompared := reflect.TypeFor[api.ComparedQuery]().FieldByName(field.Name)
		require.NotEqual(t, isCompared, slices.Contains([]string{"Cursor", "Generation", "Profile"}, field.Name), field.Name)
	}
}

func TestSortedListingOfConditionsIsNotSampled(t *testing.T) {
	reply := &pb.SearchResponse{Statistics: &pb.Statistics{Expansion: &pb.Expansion{AttributeNames: []string{"status"}}}}
	for text, expectedCount := range map[string]int{
		"*": 0, "status:open": 0, "* NOT (status:new OR status:(a b))": 0, "vpn status:open": 1, "status:open -vpn": 1, "status:open AND": 1, "error:timeout": 1,
	} {
		f := startFixture(t, &fakeNode{})
		f.server.sampler.sampleQuery(&exchange{body: []byte("{}")}, &pb.SearchRequest{Org: "o", Query: text, Sort: &pb.Sort{Attribute: "updated"}}, reply)
		require.Len(t, f.server.sampler.sample.ListQueries(time.Now()), expectedCount, text)
	}
}
