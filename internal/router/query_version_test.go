package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestCursorKeepsTheQueryVersionOfItsFirstPage(t *testing.T) {
	m, versions := newSearchModel(), map[uint32]bool{}
	m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
		versions[request.QueryVersion] = true
		return m.answerSearch(request)
	}
	f := startFixture(t, &m.fakeNode)
	requireVersion := func(cursor string, expected uint32) (nextCursor string) {
		query := splitQuery
		query.Cursor = cursor
		page, err := f.client.Search(t.Context(), splitOrg, query)
		require.NoError(t, err)
		m.runLocked(func() {
			require.Equal(t, map[uint32]bool{expected: true}, versions)
			clear(versions)
		})
		return page.NextCursor
	}
	earlierCursor := requireVersion("", 1)
	finalized := f.server.watcher.GetMap().Encoded.CloneVT()
	finalized.Version, finalized.Configuration.ClusterVersion = 2, 2
	require.NoError(t, f.server.watcher.OfferMap(finalized))
	requireVersion(earlierCursor, 1)
	requireVersion(requireVersion("", 2), 2)
}
