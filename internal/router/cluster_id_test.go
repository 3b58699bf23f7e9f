package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestTokenOfAnotherClusterIsRefused(t *testing.T) {
	f := startAccessFixture(t)
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_ADMIN, ClusterId: 9})
	f.expectProblem("GET /v1/openapi.json", nil, 401, "another cluster")
}

func TestCursorOfAnotherClusterIsGone(t *testing.T) {
	f, query := startFixture(t, &newSearchModel().fakeNode), splitQuery
	page, err := f.client.Search(t.Context(), splitOrg, query)
	require.NoError(t, err)
	position, err := f.server.pager.Codec.DecodeCursor(splitOrg, query.Query, page.NextCursor)
	require.NoError(t, err)
	position.ClusterID++
	query.Cursor, err = f.server.pager.Codec.EncodeCursor(splitOrg, query.Query, position)
	require.NoError(t, err)
	_, err = f.client.Search(t.Context(), splitOrg, query)
	require.True(t, client.HasCode(err, client.CodeGenerationGone), err)
}
