package dispatch

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestWriteIsForwardedIfOnlyItsConnectionFails(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var directConnections []grpc.ClientConnInterface
		for _, node := range f.getMap().Nodes {
			connection, err := f.pool.DialMultiplexed(node.GetTarget(), transport.BulkTraffic)
			require.NoError(t, err)
			directConnections = append(directConnections, connection)
		}
		isForwarded, err := runLeaderCall(t.Context(), f.Dispatcher, 1, transport.BulkTraffic,
			func(ctx context.Context, connection grpc.ClientConnInterface) (bool, error) {
				switch slices.Index(directConnections, connection) {
				case -1:
					return true, nil
				case 0:
					return false, apierror.New(apierror.Unavailable, "the connection to the leader ended")
				}
				_, err := pb.NewDataClient(connection).Append(ctx, &pb.AppendRequest{})
				return false, err
			})
		require.NoError(t, err)
		require.True(t, isForwarded)
	})
}
