package router

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestUserTokenCannotSelectGeneration(t *testing.T) {
	f := startAccessFixture(t)
	f.useClaims(claimsByCaller["user"])
	f.expectProblem("POST /v1/orgs/org/search", strings.NewReader(`{"query":"q","generation":"g1"}`), 403, "generation is set")
}

func TestBoundTokenFollowsNoCursorOfANamedGeneration(t *testing.T) {
	f := startFixture(t, &newSearchModel().fakeNode)
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, Orgs: []string{splitOrg}, User: "u"})
	for generation, expectedStatus := range map[string]int{"": 200, "g2": 403} {
		query := client.SearchRequest{Query: "q", User: "u", Limit: 1, Generation: generation}
		for range 2 {
			page, err := f.client.Search(t.Context(), splitOrg, query)
			require.NoError(t, err)
			query.Generation, query.Cursor = "", page.NextCursor
			reply, text := f.sendRequest("POST /v1/orgs/split/search", strings.NewReader(`{"query":"q","cursor":"`+query.Cursor+`"}`))
			require.Equal(t, expectedStatus, reply.StatusCode, text)
		}
	}
}
