package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/router/cursor"
)

func (f *fixture) finalizeUpgrade() {
	finalized := f.server.watcher.GetMap().Encoded.CloneVT()
	finalized.Version, finalized.Configuration.ClusterVersion = finalized.Version+1, 2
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
	earlierCursor := requireVersion("", 1)
	f.finalizeUpgrade()
	requireVersion(earlierCursor, 1)
	requireVersion(requireVersion("", 2), 2)
}

func TestRefusedSearchIsRepeatedAtVersion2UnlessItHasACursor(t *testing.T) {
	var f *fixture
	m := newSearchModel()
	m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
		if request.QueryVersion < 2 {
			f.finalizeUpgrade()
			return nil, apierror.New(apierror.UpgradeBlocked, "version 1 is refused")
		}
		return m.answerSearch(request)
	}
	started := startFixture(t, &m.fakeNode)
	m.runLocked(func() { f = started })
	query := splitQuery
	page, err := f.client.Search(t.Context(), splitOrg, query)
	require.NoError(t, err)
	query.Cursor = page.NextCursor
	require.NotEmpty(t, query.Cursor)
	_, err = f.client.Search(t.Context(), splitOrg, query)
	require.NoError(t, err, "the cursor must have version 2")

	text, err := f.server.pager.Codec.EncodeCursor(splitOrg, "q", cursor.Position{GenerationID: 1, Statistics: &pb.Statistics{}})
	require.NoError(t, err)
	f.expectProblem("POST /v1/orgs/"+splitOrg+"/search", strings.NewReader(fmt.Sprintf(`{"query":"q","user":"u","cursor":%q}`, text)), 503, "version 1 is refused")
}

// Nodes omit the recency boost for a scope without its attribute, from version 2 on.
func TestEverySearchOfATokenHasItsScopeAndVersion2(t *testing.T) {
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
	text, err := f.server.pager.Codec.EncodeCursor("o", "q", cursor.Position{GenerationID: 1, Statistics: &pb.Statistics{Expansion: &pb.Expansion{RecencyTime: 1}}})
	require.NoError(t, err)
	nextPage := fmt.Sprintf(`{"query":"q","cursor":%q}`, text)
	for target, body := range map[string]string{"POST /v1/orgs/o/search": nextPage, "POST /v1/orgs/o/documents/d/similar": "{}"} {
		reply, text := f.sendRequest(target, strings.NewReader(body))
		require.Equal(t, 200, reply.StatusCode, text)
	}
	node.runLocked(func() { require.Equal(t, [][]string{{"status"}, {"status"}}, scopes) })
	f.finalizeUpgrade()
	f.expectProblem("POST /v1/orgs/o/search", strings.NewReader(nextPage), 410, "before an upgrade")

	for name, expectedStatus := range map[string]int{"status": 200, "updated": 410} {
		next := f.server.watcher.GetMap().Encoded.CloneVT()
		next.Version++
		scheme := fmt.Appendf(nil, `%s,"overrides":[{"orgs":["o"],"scorer":{"type":"bm25","recency":{"attribute":%q}}}]}`,
			strings.TrimSuffix(analysis.InitialSchemeJSON, "}"), name)
		next.Configuration.Generations = []*pb.Generation{{Id: 1, Name: "g1", Scheme: scheme}}
		require.NoError(t, f.server.watcher.OfferMap(next))
		reply, text := f.sendRequest("POST /v1/orgs/o/search", strings.NewReader(nextPage))
		require.Equal(t, expectedStatus, reply.StatusCode, "recency of %s: %s", name, text)
	}
}
