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

// All backups of one organization are one chain. Cut 1 is a nightly full backup, and 3 a nightly increment of 2, at which the frequent ones start too.
func TestFrequentIncrementsDisplaceNoOtherBranch(t *testing.T) {
	keys := keyspace.GetOrgRange("acme").Encode()
	state := State{Partition: &pb.StoredPartition{Range: keyspace.FullRange.Encode()}, RecordsParents: true}
	addCut := func(id, parentID uint64) {
		for _, record := range []*pb.CutRecord{
			{Action: pb.CutAction_CUT_ACTION_MARK_DRAFT, AttemptId: 2 * id, ParentCutId: parentID},
			{Action: pb.CutAction_CUT_ACTION_MARK_FINAL, AttemptId: 2*id + 1, PreviousAttemptId: 2 * id},
			{Action: pb.CutAction_CUT_ACTION_SEAL, AttemptId: 2*id + 1},
		} {
			record.Range, record.CutId = keys, id
			_, refusal := state.ApplyRecord(record)
			require.NoError(t, refusal, "cut %d", id)
		}
	}
	for index, parentID := range []uint64{0, 0, 2, 2} {
		addCut(uint64(index+1), parentID)
	}
	const lastID = 2 * maxMarkerCount
	for id := uint64(5); id <= lastID; id++ {
		addCut(id, id-1)
	}
	for index, parentID := range []uint64{1, 2, 3, lastID - 1} {
		addCut(uint64(lastID+1+index), parentID)
	}
}
