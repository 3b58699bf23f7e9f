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
	f.server.sampleQuery(&pb.SearchRequest{Org: "o", Query: "printer", MinMatchingWords: 1}, 1)
	require.Len(t, f.server.sample.ListQueries(time.Now()), 1)
}
