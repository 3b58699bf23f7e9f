package router

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOnlyATokenWithoutAUserGetsTheServerTiming(t *testing.T) {
	model := newSearchModel()
	model.onGetRevision = func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) { return &pb.GetRevisionResponse{}, nil }
	f := startFixture(t, &model.fakeNode)
	for user, isExpected := range map[string]bool{"": true, "u1": false} {
		f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, User: user})
		reply, text := f.sendRequest("POST /v1/orgs/split/search", strings.NewReader(`{"query":"q","user":"u1"}`))
		require.Equal(t, http.StatusOK, reply.StatusCode, text)
		_, isValid := api.ParseServerTiming(reply.Header.Get(api.ServerTimingHeader))
		require.Equal(t, isExpected, isValid)
	}
}
