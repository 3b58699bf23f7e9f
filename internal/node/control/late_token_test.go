package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
)

func TestLateCreationDoesNotRevivePrunedToken(t *testing.T) {
	m := &pb.ClusterMap{Version: 2, Configuration: &pb.Configuration{Revision: 1}}
	attempt := &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "token"}}
	created, err := registerToken(m, attempt.CloneVT(), time.Now())
	require.NoError(t, err)
	require.False(t, access.IsRevoked(created.Claims, m))
	_, _, err = markRevoked(m, &pb.RevokeTokenRequest{Id: "token"})
	require.NoError(t, err)
	m.Version, m.DeliveredConfiguration = 5, m.Configuration
	require.Zero(t, deleteInvalidTokens(m, time.Now()))
	_, err = registerToken(m, attempt, time.Now())
	require.NoError(t, err)
	require.True(t, access.IsRevoked(created.Claims, m))
}
