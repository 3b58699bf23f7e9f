package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRecoverySkipsCountersOfEarlierRecoveryFromSameMap(t *testing.T) {
	restored, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
	require.NoError(t, err)
	first, second := restored.CloneVT(), restored.CloneVT()
	require.NoError(t, applyRecovery(first, &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
	require.NoError(t, applyRecovery(second, &pb.RemoveNodesRequest{RecoveryNumber: 1e12 + 1}))
	require.Greater(t, second.Version, first.Version)
	require.Greater(t, second.Configuration.Revision, first.Configuration.Revision)
	require.Greater(t, second.Configuration.LastGenerationId, first.Configuration.LastGenerationId)
	require.Greater(t, second.Configuration.Route.Epoch, first.Configuration.Route.Epoch)
}
