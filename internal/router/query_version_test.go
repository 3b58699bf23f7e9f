package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/cursor"
)

func (f *fixture) finalizeUpgrade() {
	finalized := f.server.watcher.GetMap().Encoded.CloneVT()
	finalized.Version, finalized.Configuration.ClusterVersion = finalized.Version+1, 3
	require.NoError(f.t, f.server.watcher.OfferMap(finalized))
}

func TestCursorKeepsTheQueryVersionOfItsFirstPage(t *testing.T) {
	m, versions := newSearchModel(), map[uint32]bool{}
	m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
		versions[request.QueryVersion] = true
		return m.answerSearch(request)
	}
	f := startFixture(t, &m.fakeNode)
	requireVersion := func(text string, expected uint32) (nextCursor string) {
		query := splitQuery
		query.Cursor = text
		page, err := f.client.Search(t.Context(), splitOrg, query)
		require.NoError(t, err)
		m.runLocked(func() {
			require.Equal(t, map[uint32]bool{expected: true}, versions)
			clear(versions)
		})
		return page.NextCursor
	}
	earlierCursor := requireVersion("", 2)
	f.finalizeUpgrade()
	requireVersion(earlierCursor, 2)
	requireVersion(requireVersion("", 3), 3)
}

// Nodes omit the recency boost for a scope without its attribute.
func TestEverySearchOfATokenHasItsScope(t *testing.T) {
	var scopes [][]string
	node := &fakeNode{
		partitionCount: 1,
		onGetDocument: func(*pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
			return &pb.GetDocumentResponse{Document: &pb.Operation{Content: document.EncodeContent(nil, nil, nil)}}, nil
		},
		onSearch: func(request *fakeSearch) (*pb.SearchResponse, error) {
			scopes = append(scopes, request.AttributeScope)
			return &pb.SearchResponse{Range: getRangeAmong(1, 1)}, nil
		},
	}
	f := startFixture(t, node)
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, Orgs: []string{"o"}, User: "u", Attributes: []string{"status"}})
	text, err := f.server.pager.Codec.EncodeCursor("o", "q", cursor.Position{GenerationID: 1, Statistics: &pb.Statistics{Expansion: &pb.Expansion{RecencyTime: 1}}, QueryVersion: 2})
	require.NoError(t, err)
	nextPage := fmt.Sprintf(`{"query":"q","cursor":%q}`, text)
	for target, body := range map[string]string{"POST /v1/orgs/o/search": nextPage, "POST /v1/orgs/o/documents/d/similar": "{}"} {
		reply, text := f.sendRequest(target, strings.NewReader(body))
		require.Equal(t, 200, reply.StatusCode, text)
	}
	node.runLocked(func() { require.Equal(t, [][]string{{"status"}, {"status"}}, scopes) })
}

func TestCursorOfVersion1IsRefused(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	for _, queryVersion := range []uint32{0, 1} {
		text, err := f.server.pager.Codec.EncodeCursor("o", "q", cursor.Position{GenerationID: 1, Statistics: &pb.Statistics{}, QueryVersion: queryVersion})
		require.NoError(t, err)
		f.expectProblem("POST /v1/orgs/o/search", strings.NewReader(fmt.Sprintf(`{"query":"q","user":"u","cursor":%q}`, text)), 410, "before an upgrade")
	}
}
