package control

import (
	"testing"
	"time"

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

func TestRecoveriesFromSameMapUseDifferentPartitionIDs(t *testing.T) {
	const splitCount = 1000
	restored, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
	require.NoError(t, err)
	var lastIDs []int64
	for _, delay := range []time.Duration{0, 2 * time.Second, time.Minute, time.Hour, 24 * time.Hour} {
		recovered := restored.CloneVT()
		require.NoError(t, applyRecovery(recovered, &pb.RemoveNodesRequest{RecoveryNumber: 1e12 + uint64(delay.Milliseconds())}))
		lastID := int64(recovered.LastPartitionId)
		for _, earlierID := range lastIDs {
			require.Greater(t, max(lastID-earlierID, earlierID-lastID), int64(splitCount))
		}
		lastIDs = append(lastIDs, lastID)
	}
}

func TestRecoveryOmitsUnconditionalEndsOfRestores(t *testing.T) {
	m, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
	require.NoError(t, err)
	m.Configuration.EndedRestoreIds, m.Configuration.RestoreEnds = []string{"version1", "version2"}, []*pb.RestoreEnd{{RestoreId: "version2"}}
	require.NoError(t, applyRecovery(m, &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
	require.Equal(t, []string{"version2"}, m.Configuration.EndedRestoreIds)
}
