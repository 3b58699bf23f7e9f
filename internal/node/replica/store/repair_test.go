package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func newDocumentOperation(kind pb.OperationKind, version int64) *pb.Operation {
	return &pb.Operation{Kind: kind, Org: "org", Id: "d", Version: version}
}

func TestFeedRepeatsTheAttributeUpdateThatARepairKeeps(t *testing.T) {
	s, update := openACLStore(t), newDocumentOperation(pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, 9)
	update.Content = &pb.Content{}
	written, _ := s.applyOperation(version4+1, update)
	s.applyOperation(version4+1, newDocumentOperation(pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR, 0))
	changes := s.readFeed(&pb.ReadChangesRequest{MaxBytes: 1 << 20}).Changes
	require.Len(t, changes, 2)
	require.Greater(t, changes[0].Timestamp, written.Timestamp)
	require.Equal(t, []any{update.Kind, update.Version, uint64(1)}, []any{changes[0].Operation.Kind, changes[0].Operation.Version, changes[0].Operation.Epoch})
}

func TestFeedHasTheEpochOfAnEarlierReleasesRepair(t *testing.T) {
	s := openACLStore(t)
	history := &pb.RegisterHistory{Repair: &pb.Repair{Count: 2, Intervals: []*pb.RepairInterval{{Count: 2, StuckVersion: 900}}}}
	document := Document{keyspace.GetDocumentKey("org", "d"), "org", "d", &pb.StoredDocument{
		Version: 3, ContentTimestamp: 11, ContentHistory: history, Acl: &pb.ACL{Version: 3}, AclTimestamp: 12, AclHistory: history,
	}}
	membership := Membership{"org", "g", "user:u", &pb.StoredMembership{Version: 3, Timestamp: 13, History: history}}
	batch := s.NewBatch(1)
	require.NoError(t, batch.writeRow(document.encodeKey(), document.StoredDocument, 11))
	require.NoError(t, batch.setPosition(12, document.encodeKey()))
	require.NoError(t, batch.writeRow(membership.encodeKey(), membership.StoredMembership, 13))
	require.NoError(t, batch.Commit(s.state))
	require.NoError(t, batch.Close())
	changes := s.readFeed(&pb.ReadChangesRequest{MaxBytes: 1 << 20}).Changes
	require.Len(t, changes, 3)
	for _, change := range changes {
		require.EqualValues(t, 2, change.Operation.Epoch, change)
	}
}

func TestWiderFenceCannotCoverTheStoredVersion(t *testing.T) {
	s := openACLStore(t)
	beginRepair := func(epoch uint64, minVersion int64) pb.Outcome {
		begin := newDocumentOperation(pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR, 0)
		begin.Epoch, begin.MinStuckVersion, begin.StuckVersion = epoch, minVersion, 900
		result, _ := s.applyOperation(version4+1, begin)
		return result.Outcome
	}
	s.applyOperation(version4+1, newDocumentOperation(pb.OperationKind_OPERATION_KIND_DELETE, 900))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, beginRepair(0, 900))
	s.applyOperation(version4+1, newDocumentOperation(pb.OperationKind_OPERATION_KIND_DELETE, 800))
	require.Equal(t, pb.Outcome_OUTCOME_VERSION_CONFLICT, beginRepair(1, 800))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, beginRepair(1, 801))
}

func TestNoNumberOfRepairsDropsAFence(t *testing.T) {
	const repairCount, stride = 70, 1000
	s := openACLStore(t)
	writeDelete := func(version int64) pb.Outcome {
		result, _ := s.applyOperation(version4+1, newDocumentOperation(pb.OperationKind_OPERATION_KIND_DELETE, version))
		return result.Outcome
	}
	// The gaps grow, so the first mistakes are joined.
	getMistake := func(epoch int64) int64 { return stride + epoch*epoch }
	for epoch := range int64(repairCount) {
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, writeDelete(getMistake(epoch)))
		begin := newDocumentOperation(pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR, 0)
		begin.StuckVersion, begin.Epoch = getMistake(epoch), uint64(epoch)
		s.applyOperation(version4+1, begin)
	}
	for epoch := range int64(repairCount) {
		require.Equal(t, pb.Outcome_OUTCOME_FENCED, writeDelete(getMistake(epoch)), "epoch %d", epoch)
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, writeDelete(getMistake(repairCount-1)-1))
}
