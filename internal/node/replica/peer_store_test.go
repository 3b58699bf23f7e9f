package replica

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSilentPeerDelaysNoOther(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		config := Config{NodeID: 1, DialNode: func(changelog.NodeID, transport.Traffic) (grpc.ClientConnInterface, error) {
			return new(grpc.ClientConn), nil
		}}
		var callCount atomic.Int32
		var silentErr error
		err := config.callPeers(t.Context(), &clustermap.Partition{Replicas: []clustermap.Node{{ID: 1}, {ID: 2}, {ID: 3}}}, func(ctx context.Context, _ pb.PeerStoreClient) error {
			if callCount.Add(1) > 1 {
				return nil
			}
			<-ctx.Done()
			silentErr = ctx.Err()
			return silentErr
		})
		require.NoError(t, err)
		require.ErrorIs(t, silentErr, context.Canceled)
	})
}
