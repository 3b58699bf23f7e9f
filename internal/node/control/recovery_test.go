package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/control/restore"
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

func TestOnlyANewRecoveryReleasesARepeatedActivation(t *testing.T) {
	m, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
	require.NoError(t, err)
	require.NoError(t, applyRecovery(m, &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
	m.Configuration.Restores = []*pb.Restore{{Id: "adopted", Org: "a", BackupCount: 1}, {Id: "standby", Org: "b", BackupCount: 1, UploadNumber: 1}}
	require.NoError(t, applyRecovery(m, &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
	require.Len(t, m.Configuration.Restores, 2)
	require.NoError(t, applyRecovery(m, &pb.RemoveNodesRequest{RecoveryNumber: 2e12}))
	require.Len(t, m.Configuration.Restores, 1)
	require.Equal(t, "adopted", m.EndedRestores[0].Id)
	require.Empty(t, m.Configuration.EndedRestoreIds)
}

func TestRestoreOfARecreatedPartitionCannotBeActivated(t *testing.T) {
	for _, isRecreated := range []bool{false, true} {
		m, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
		require.NoError(t, err)
		m.Configuration.Restores = []*pb.Restore{{Id: "standby", BackupCount: 1, UploadNumber: 1}}
		groups := []*pb.RecoveredGroup{{Id: m.Partitions[0].Id, NodeIds: []uint64{1}, NeedsNewId: isRecreated}}
		require.NoError(t, applyRecovery(m, &pb.RemoveNodesRequest{RecoveryNumber: 1e12, Groups: groups}))
		require.Equal(t, isRecreated, restore.RequestActivation(m.Configuration.Restores[0]) != nil)
	}
}
