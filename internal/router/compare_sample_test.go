package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/compare"
)

func TestComparisonSkipsQueryWhosePageIsTooLarge(t *testing.T) {
	f := startFixture(t, &fakeNode{onSearch: func(*fakeSearch) (*pb.SearchResponse, error) {
		return nil, apierror.New(apierror.TooLarge, "the page exceeds its limit")
	}})
	isCompared, err := f.server.collectAnswer(t.Context(), &pb.SearchRequest{Org: "o", Query: "q", Limit: 10}, "g2", &compare.Answer{})
	require.NoError(t, err)
	require.False(t, isCompared)
}

func TestQueryWithDefaultMinMatchingWordsIsSampled(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.server.sampler.sampleQuery(&pb.SearchRequest{Org: "o", Query: "printer", MinMatchingWords: 1}, 1)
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
			f.server.sampler.sampleQuery(query, 1)
			f.server.sampler.sampleQuery(&pb.SearchRequest{Org: "o", User: "u", Query: "*", Sort: &pb.Sort{Attribute: "updated"}}, 1)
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
