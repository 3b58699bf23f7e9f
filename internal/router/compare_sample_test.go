package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestQueryWithDefaultMinMatchingWordsIsSampled(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.server.sampler.sampleQuery(&pb.SearchRequest{Org: "o", Query: "printer", MinMatchingWords: 1}, &pb.SearchResponse{GenerationId: 1})
	require.Len(t, f.server.sampler.sample.ListQueries(time.Now()), 1)
}

func TestComparisonRepeatsSortAndMinMatchingWordsOfSampledQuery(t *testing.T) {
	for name, query := range map[string]*pb.SearchRequest{
		"ascending":          {Sort: &pb.Sort{Attribute: "updated"}},
		"descending":         {Sort: &pb.Sort{Attribute: "updated", Descending: true}},
		"min_matching_words": {MatchAny: true, MinMatchingWords: 2},
		"typos":              {CorrectsTypos: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, &fakeNode{})
			query.Org, query.User, query.Query = "o", "u", "printer jam"
			f.server.sampler.sampleQuery(query, &pb.SearchResponse{GenerationId: 1})
			f.server.sampler.sampleQuery(&pb.SearchRequest{Org: "o", User: "u", Query: "*", Sort: &pb.Sort{Attribute: "updated"}}, &pb.SearchResponse{GenerationId: 1})
			requests, err := parseComparedQueries(f.server.sampler.sample.ListQueries(time.Now()))
			require.NoError(t, err)
			require.Len(t, requests, 1)
			require.Equal(t, query.Query, requests[0].Query)
			require.True(t, query.Sort.EqualVT(requests[0].Sort), requests[0].Sort)
			require.Equal(t, query.MinMatchingWords, requests[0].MinMatchingWords)
			require.Equal(t, query.CorrectsTypos, requests[0].CorrectsTypos)
		})
	}
}

func TestSortedListingOfConditionsIsNotSampled(t *testing.T) {
	reply := &pb.SearchResponse{Statistics: &pb.Statistics{Expansion: &pb.Expansion{AttributeNames: []string{"status"}}}}
	for text, expectedCount := range map[string]int{
		"status:open": 0, "* NOT (status:new OR status:(a b))": 0, "vpn status:open": 1, "status:open -vpn": 1, "status:open AND": 1, "error:timeout": 1,
	} {
		f := startFixture(t, &fakeNode{})
		f.server.sampler.sampleQuery(&pb.SearchRequest{Org: "o", Query: text, Sort: &pb.Sort{Attribute: "updated"}}, reply)
		require.Len(t, f.server.sampler.sample.ListQueries(time.Now()), expectedCount, text)
	}
}
