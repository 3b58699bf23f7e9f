package dispatch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestProbesOfASilentNodeBackOffAndOpenNoConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodeID, err := f.callRead()
		require.NoError(t, err)
		node, dialCount := f.nodes[nodeID], f.dialCount.Load()
		node.silent.Store(true)
		f.suspectNode(f.getMap().Nodes[nodeID-1])
		time.Sleep(time.Minute)
		require.InDelta(t, int64(time.Minute/(maxProbeInterval+probeTimeout)), node.describeCount.Load(), 2)
		require.Equal(t, dialCount, f.dialCount.Load())
	})
}

func TestFirstReplicaIsLeftOnlyAfterAFailedProbe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		callFirst := func() (uint64, error) {
			response, err := CallFirstReplica(t.Context(), f.Dispatcher, 1, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.GetRevisionResponse, error) {
				return pb.NewDataClient(connection).GetRevision(ctx, &pb.GetRevisionRequest{})
			})
			return response.GetConfigurationRevision(), err
		}
		f.suspectNode(f.getMap().Nodes[0])
		f.expectReply(callFirst, 1)
		time.Sleep(2 * probeInterval)
		f.nodes[1].silent.Store(true)
		f.expectCode(callFirst, apierror.Unavailable)
		time.Sleep(2 * probeTimeout)
		f.expectReply(callFirst, 2)
	})
}
