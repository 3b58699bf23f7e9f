package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
)

// A router returns with a map from before a restore of all disks.
func TestLostMapUndoesNoLaterRevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		record, err := f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "leaked"}})
		require.NoError(t, err)
		lost := f.log.state.getMap().CloneVT()
		lost.Version += 100
		lost.Configuration.Revision += 100
		_, err = f.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: record.Claims.Id})
		require.NoError(t, err)

		require.NoError(t, f.config.Watcher.OfferMap(lost))
		time.Sleep(time.Second)
		require.Len(t, f.getConfiguration(1).GetRecentRevocations().GetRevocations(), 1)

		recovered, err := f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{NewestMap: lost, RecoveryNumber: 1e12})
		require.NoError(t, err)
		require.True(t, access.IsRevoked(record.Claims, recovered))
	})
}
