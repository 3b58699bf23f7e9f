package access

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestEveryRevocationAfterBaseRevisionIsListed(t *testing.T) {
	m, lease := &pb.ClusterMap{Configuration: &pb.Configuration{Revision: 5}}, NewLease(nil)
	for _, step := range []struct {
		tokenCount   int
		baseRevision uint64
	}{{0, 5}, {2, 5}, {maxRecentRevocationCount - 2, 5}, {1, 7}, {maxRecentRevocationCount + 1, 10}, {1, 10}} {
		previous := m.Configuration.CloneVT()
		m.Configuration.Revision++
		for range step.tokenCount {
			m.Tokens = append(m.Tokens, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: fmt.Sprint(len(m.Tokens))}, RevocationRevision: m.Configuration.Revision})
		}
		RecordRevocations(m, previous)
		recent := m.Configuration.RecentRevocations
		require.Equal(t, step.baseRevision, recent.BaseRevision)
		require.LessOrEqual(t, len(recent.Revocations), maxRecentRevocationCount)
		lease.SetRecentRevocations(recent)
		for _, record := range m.Tokens {
			require.True(t, record.RevocationRevision <= recent.BaseRevision || IsRevokedAfter(record.Claims.Id, 0, lease.GetRecentRevocations()), record)
		}
		require.False(t, IsRevokedAfter("other", 0, lease.GetRecentRevocations()))
	}
}

func TestPartitionCompletesTheCheckOfARouter(t *testing.T) {
	configuration := &pb.Configuration{RecentRevocations: &pb.RecentRevocations{
		BaseRevision: 5, Revocations: []*pb.Revocation{{TokenId: "a", Revision: 6}, {TokenId: "b", Revision: 8}},
	}}
	require.True(t, apierror.HasCode(CompleteTokenCheck(&pb.TokenCheck{TokenId: "a", Revision: 5}, configuration), apierror.Unauthenticated))
	require.True(t, apierror.HasCode(CompleteTokenCheck(&pb.TokenCheck{TokenId: "c", Revision: 4}, configuration), apierror.RegistryOutdated))
	require.NoError(t, CompleteTokenCheck(&pb.TokenCheck{TokenId: "c", Revision: 5}, configuration))
}
