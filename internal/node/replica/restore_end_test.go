package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/replica/restore"
)

// After a recovery, a partition gets the end of a restore whose last phase it has missed, or has only begun.
func TestScopeOpensOnlyAfterTheLastWorkOfItsRestore(t *testing.T) {
	for _, progress := range []string{"missed", "begun", "finished"} {
		d := newRestoreDriver(t, 1, 0)
		d.configuration.ClusterVersion = uint32(version.Min)
		d.createRestore("first", "org0")
		d.uploadLines(restoredState{}, 5)
		d.commitUpload(5)
		switch progress {
		case "missed":
			d.configuration.Revision++
		case "begun":
			d.setPhase(pb.RestorePhase_RESTORE_PHASE_CANCELING)
		default:
			d.runPhase(pb.RestorePhase_RESTORE_PHASE_CANCELING)
		}
		d.configuration.RestoreEnds = []*pb.RestoreEnd{{RestoreId: "first", WorkRevision: d.configuration.Revision}}
		d.endRestore()
		reply, err := restore.InspectScope(d.store.Reader, d.partitions[0].id, "")
		require.NoError(t, err)
		isClosed := progress != "finished"
		require.Equal(t, isClosed, d.partitions[0].state.Load().closedScopes.Contains("org0"), progress)
		require.Equal(t, isClosed, len(reply.Orphans) == 1, progress)
	}
}

func TestCancellationKeepsTheErasuresOfACommittedUpload(t *testing.T) {
	for isCommitted, expected := range map[bool]restoredState{true: {{"erased"}: 0}, false: {}} {
		d := newRestoreDriver(t, 1, 0)
		d.createRestore("first", "")
		d.uploadLines(restoredState{}, 0)
		d.sendLines(0, []*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "erased"}})
		d.restore.Upload, d.restore.KeepsStagedErasures = nil, isCommitted
		d.runPhase(pb.RestorePhase_RESTORE_PHASE_CANCELING)
		d.requireState(expected)
	}
}

func TestOnlyAnUnappliedIncrementCountsAsStaging(t *testing.T) {
	for _, clusterVersion := range []version.Version{1, version.Min} {
		d := newRestoreDriver(t, 1, 0)
		isStaging := func() bool { return d.partitions[0].stored.Restores[0].IsStaging }
		d.configuration.ClusterVersion = uint32(clusterVersion)
		d.createRestore("first", "org0")
		d.uploadLines(restoredState{}, 5)
		require.False(t, isStaging())
		d.commitUpload(5)
		d.uploadLines(restoredState{}, 300)
		require.Equal(t, clusterVersion > 1, isStaging())
		d.setPhase(pb.RestorePhase_RESTORE_PHASE_APPLYING)
		require.True(t, d.appendRecord(d.partitions[0], &pb.Record{Restore: &pb.RestoreRecord{RestoreId: "first"}}).restoreStep.HasMoreWork)
		require.False(t, isStaging())
	}
}

func TestPartitionClosesTheScopeOfAnActivatedRestoreThatItHasMissed(t *testing.T) {
	for scenario, isClosed := range map[string]bool{"missed": true, "canceled": false, "seen": false} {
		d := newRestoreDriver(t, 1, 0)
		end := &pb.RestoreEnd{RestoreId: "first", Org: "org0", WorkRevision: d.configuration.Revision + 1, IsActivated: scenario != "canceled"}
		if scenario == "seen" {
			end.WorkRevision--
		}
		d.configuration.RestoreEnds, d.configuration.EndedRestoreIds = []*pb.RestoreEnd{end}, []string{"first"}
		for range 2 {
			d.configuration.Revision += 2
			d.appendRecord(d.partitions[0], &pb.Record{Configuration: d.configuration.CloneVT()})
			require.Equal(t, isClosed, d.partitions[0].state.Load().closedScopes.Contains("org0"), scenario)
		}
	}
}
