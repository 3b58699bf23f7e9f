package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRecoveredPartitionRefusesEarlierUnconditionalEnd(t *testing.T) {
	request := &pb.AppendRequest{Configuration: &pb.Configuration{RecoveryNumber: 1, EndedRestoreIds: []string{"first"}}}
	require.NoError(t, checkAppendAfterRecovery(request, 1))
	require.ErrorContains(t, checkAppendAfterRecovery(request, 2), "precedes recovery 2")
	request.Configuration.RestoreEnds = []*pb.RestoreEnd{{RestoreId: "first"}}
	require.NoError(t, checkAppendAfterRecovery(request, 2))
}

func TestRecoveredPartitionRefusesRestoreOfEarlierRecovery(t *testing.T) {
	request := &pb.AppendRequest{Configuration: &pb.Configuration{RecoveryNumber: 1, Restores: []*pb.Restore{{BackupCount: 1}}}}
	require.NoError(t, checkAppendAfterRecovery(request, 1))
	require.ErrorContains(t, checkAppendAfterRecovery(request, 2), "precedes recovery 2")
	request.Configuration.Restores[0] = &pb.Restore{Phase: pb.RestorePhase_RESTORE_PHASE_CANCELING}
	require.ErrorContains(t, checkAppendAfterRecovery(request, 2), "precedes recovery 2")
	request.Configuration.Restores[0].UploadNumber = 1
	require.NoError(t, checkAppendAfterRecovery(request, 2))
}

func TestRecoveredPartitionServesOnlyWithItsRecoverysConfiguration(t *testing.T) {
	current := &state{configuration: &pb.Configuration{RecoveryNumber: 1}}
	require.NoError(t, checkRecoveryConfiguration(current, 1))
	require.ErrorContains(t, checkRecoveryConfiguration(current, 2), "recovery 2")
	require.NoError(t, checkRecoveryConfiguration(nil, 0))
	require.ErrorContains(t, checkRecoveryConfiguration(nil, 1), "recovery 1", "the survivor has not applied its first record")
}
