package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestChainThatNamesObsoleteCutsKeepsTwoMarkers(t *testing.T) {
	keys := keyspace.FullRange.Encode()
	state := State{Partition: &pb.StoredPartition{Range: keys}}
	for id := uint64(1); id <= 10; id++ {
		for _, action := range []pb.CutAction{pb.CutAction_CUT_ACTION_MARK_FINAL, pb.CutAction_CUT_ACTION_SEAL} {
			_, refusal := state.ApplyRecord(&pb.CutRecord{Action: action, Range: keys, CutId: id, AttemptId: id, ParentCutId: id - 1, ObsoleteCutIds: []uint64{id - 2}})
			require.NoError(t, refusal)
		}
	}
	require.Len(t, state.Markers, 2)
}

func TestOnlyRestoreOfOmittedOrgLeavesHold(t *testing.T) {
	for org, expectedCount := range map[string]int{"omitted": 1, "other": 0} {
		state := State{Partition: &pb.StoredPartition{Range: keyspace.FullRange.Encode(), Restores: []*pb.RestoreProgress{{RestoreId: "r", Org: org}}}}
		_, refusal := state.ApplyRecord(&pb.CutRecord{Action: pb.CutAction_CUT_ACTION_HOLD, Range: state.Partition.Range, AttemptId: 1, OmittedOrgs: []string{"omitted"}})
		require.NoError(t, refusal)
		require.NoError(t, EnforceHolds(state.Partition, &pb.Record{Restore: &pb.RestoreRecord{RestoreId: "r"}}))
		require.Len(t, state.Partition.Holds, expectedCount)
	}
}
