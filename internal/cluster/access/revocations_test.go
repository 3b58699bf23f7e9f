package access

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
			require.True(t, record.RevocationRevision <= recent.BaseRevision || lease.IsRecentlyRevoked(record.Claims), record)
		}
		require.False(t, lease.IsRecentlyRevoked(&pb.TokenClaims{Id: "other"}))
	}
}
