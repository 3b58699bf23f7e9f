package replica

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/cut"
)

func (n splitNode) applyCutAction(r *replica, action pb.CutAction, parentCutID, cutID, attemptID uint64) *applyResult {
	return n.applyRecord(r, &pb.Record{Cut: &pb.CutRecord{Action: action, ParentCutId: parentCutID, CutId: cutID, AttemptId: attemptID, Range: keyspace.GetOrgRange(splitOrg).Encode()}})
}

const markFinal, releaseHold, sealCut = pb.CutAction_CUT_ACTION_MARK_FINAL, pb.CutAction_CUT_ACTION_RELEASE, pb.CutAction_CUT_ACTION_SEAL

func TestSplitsAndSnapshotsInheritOnlyTheCutsBeforeThem(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(10)
	require.NoError(t, n.applyCutAction(parent, markFinal, 0, 1, 1).refusal)
	unsealed := n.encodeSnapshot(parent)
	require.Len(t, parent.feedSnapshots.kept, 1)
	require.NoError(t, n.applyCutAction(parent, sealCut, 0, 1, 1).refusal)
	require.Empty(t, parent.feedSnapshots.kept)
	sealed := n.encodeSnapshot(parent)
	n.splitParent(parent)
	require.NoError(t, n.applyCutAction(n.openReplica(splitChildID), markFinal, 1, 2, 2).refusal)

	other := openSplitNode(t, t.TempDir())
	restored := other.openReplica(splitParentID)
	require.NoError(t, restored.Restore(10, bytes.NewReader(sealed)))
	require.NoError(t, other.applyCutAction(restored, markFinal, 1, 2, 2).refusal)
	require.NoError(t, restored.Restore(20, bytes.NewReader(unsealed)))
	require.ErrorContains(t, other.applyCutAction(restored, markFinal, 1, 2, 2).refusal, "take a full backup")
}

func TestHoldSurvivesRestartAndIsNotRenewedByRepeatedMark(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(10)
	n.splitParent(r)
	require.NoError(t, cmp.Or(n.applyCutAction(r, markFinal, 0, 1, 1).refusal, n.store.Sync(), n.Close()))
	n = openSplitNode(t, directory)
	r = n.openReplica(splitParentID)
	write := &pb.Record{Operations: []*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: splitOrg, Id: "agents", Principal: "user:ann", Version: 1}}}
	require.ErrorIs(t, n.applyRecord(r, write).refusal, cut.ErrHeld)
	for range 2 {
		require.True(t, n.applyCutAction(r, releaseHold, 0, 1, 1).cut.Marker.IsConfirmed)
		require.NoError(t, n.applyRecord(r, write).refusal)
	}

	write.EndsHolds = true
	require.NoError(t, cmp.Or(n.applyCutAction(r, markFinal, 0, 1, 2).refusal, n.applyRecord(r, write).refusal, n.applyCutAction(r, markFinal, 0, 1, 2).refusal))
	require.False(t, n.applyCutAction(r, releaseHold, 0, 1, 2).cut.Marker.IsConfirmed)
	require.Error(t, n.applyCutAction(r, sealCut, 0, 1, 2).refusal)
}
