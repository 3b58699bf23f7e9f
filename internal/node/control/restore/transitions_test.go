package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func newUpload(number uint64, org, after string) *pb.RestoreUploadStart {
	return &pb.RestoreUploadStart{UploadNumber: number, Upload: &pb.RestoreUpload{FormatVersion: backup.CutVersion, Org: org, After: after, Fingerprint: "f", StreamCount: 1}}
}

func newReplies(appliedLineCounts ...uint64) (replies []*pb.AdvanceRestoreResponse) {
	for _, count := range appliedLineCounts {
		replies = append(replies, &pb.AdvanceRestoreResponse{Progress: &pb.RestoreProgress{AppliedLineCount: count}})
	}
	return replies
}

// newReceivingRestore returns a restore of the cluster that receives its full backup as upload 1.
func newReceivingRestore(t *testing.T) (*pb.ClusterMap, *pb.Restore) {
	m := &pb.ClusterMap{Configuration: &pb.Configuration{}}
	require.NoError(t, addRestore(m, "r", &pb.RestoreCreation{Org: ""}, 0))
	restore := m.Configuration.Restores[0]
	require.NoError(t, startUpload(restore, newUpload(1, "", "")))
	finishPhase(m, restore, m.Configuration, newReplies(0, 0))
	require.Equal(t, phaseReceiving, restore.Phase)
	return m, restore
}

var fullCommit = &pb.RestoreCommit{UploadNumber: 1, LineCount: 10, Position: "full.c"}

func newStandby(t *testing.T) (*pb.ClusterMap, *pb.Restore) {
	m, restore := newReceivingRestore(t)
	require.NoError(t, commitUpload(restore, fullCommit, &pb.UploadProgress{LineCount: 10}, 1))
	finishPhase(m, restore, m.Configuration, newReplies(4, 6))
	require.Equal(t, phaseIdle, restore.Phase)
	return m, restore
}

func TestIncompleteUploadIsNeitherCommittedNorActivated(t *testing.T) {
	_, restore := newReceivingRestore(t)
	require.ErrorContains(t, commitUpload(restore, fullCommit, &pb.UploadProgress{LineCount: 9}, 1), "have 9 lines of upload 1, expected 10")
	require.ErrorContains(t, RequestActivation(restore), "no complete backup")
	require.ErrorContains(t, startUpload(restore, newUpload(2, "", "full.c")), "no full backup yet")
}

func TestStandbyTakesOnlyTheNextIncrementOfItsChain(t *testing.T) {
	_, restore := newStandby(t)
	before := restore.CloneVT()
	for expected, start := range map[string]*pb.RestoreUploadStart{
		"it is a full backup":            newUpload(2, "", ""),
		"missing or out of order":        newUpload(2, "", "older.c"),
		"another cluster":                newUpload(2, "", "full.other"),
		`covers organization "acme"`:     newUpload(2, "acme", "full.c"),
		"upload's number is 1, expected": newUpload(1, "", ""),
	} {
		require.ErrorContains(t, startUpload(restore, start), expected)
	}
	require.NoError(t, commitUpload(restore, fullCommit, nil, 2))
	require.True(t, before.EqualVT(restore))
	require.NoError(t, startUpload(restore, newUpload(2, "", "full.c")))
}

func TestActivationWaitsForTheCommittedIncrement(t *testing.T) {
	m, restore := newStandby(t)
	require.NoError(t, startUpload(restore, newUpload(2, "", "full.c")))
	finishPhase(m, restore, m.Configuration, newReplies(4, 6))
	require.NoError(t, commitUpload(restore, &pb.RestoreCommit{UploadNumber: 2, LineCount: 2, Position: "next.c"}, &pb.UploadProgress{LineCount: 2}, 1))
	require.ErrorContains(t, startUpload(restore, newUpload(3, "", "next.c")), "still applying")
	require.NoError(t, RequestActivation(restore))
	require.Equal(t, phaseApplying, restore.Phase)

	finishPhase(m, restore, m.Configuration, newReplies(5, 7))
	require.Equal(t, []string{"r"}, m.Configuration.EndedRestoreIds)
	require.Equal(t, phaseActivating, reportRestore(m, restore).Phase)
	m.DeliveredConfiguration = &pb.Configuration{Revision: 1}
	require.Equal(t, phaseActive, reportRestore(m, restore).Phase)

	require.NoError(t, addRestore(m, "r", &pb.RestoreCreation{Org: ""}, 0))
	require.NoError(t, RequestActivation(restore))
	require.ErrorContains(t, requestCancellation(restore), "is active")
	require.ErrorContains(t, startUpload(restore, newUpload(3, "", "next.c")), "has been activated")
	require.Empty(t, m.Configuration.Restores)
}

func TestActivationFailsIfPartitionsHaveLostLines(t *testing.T) {
	m, restore := newStandby(t)
	require.NoError(t, RequestActivation(restore))
	finishPhase(m, restore, m.Configuration, newReplies(4, 0))
	require.Contains(t, restore.Failure, "have 4 lines of the restore, expected 10")
	require.Empty(t, m.Configuration.EndedRestoreIds)
	require.NoError(t, requestCancellation(restore))
	finishPhase(m, restore, m.Configuration, newReplies(0, 0))
	require.Equal(t, phaseCanceled, restore.Phase)
}

func TestRestoreCancelsItselfIfAWritePrecedesTheClosing(t *testing.T) {
	m := &pb.ClusterMap{Configuration: &pb.Configuration{}}
	require.NoError(t, addRestore(m, "r", &pb.RestoreCreation{Org: "acme"}, 0))
	restore := m.Configuration.Restores[0]
	finishPhase(m, restore, m.Configuration, append(newReplies(0), &pb.AdvanceRestoreResponse{}))
	require.Equal(t, phaseCanceling, restore.Phase)
	require.Contains(t, restore.Failure, `organization "acme" has data`)
}

func TestRestoresAreDisjointAndBounded(t *testing.T) {
	m := &pb.ClusterMap{Configuration: &pb.Configuration{}}
	for i := range maxRunningCount {
		require.NoError(t, addRestore(m, fmt.Sprint(i), &pb.RestoreCreation{Org: fmt.Sprint("org", i)}, 0))
	}
	require.ErrorContains(t, addRestore(m, "new", &pb.RestoreCreation{Org: ""}, 0), "has not ended")
	require.ErrorContains(t, addRestore(m, "new", &pb.RestoreCreation{Org: "org3"}, 0), "has not ended")
	require.ErrorContains(t, addRestore(m, "new", &pb.RestoreCreation{Org: "other"}, 0), "the limit is")
	for i := range 2 * maxEndedCount {
		endRestore(m, m.Configuration.Restores[0], m.Configuration, phaseCanceled)
		require.Len(t, m.Configuration.EndedRestoreIds, 1+i%2)
		if i%2 == 1 {
			m.DeliveredConfiguration = m.Configuration.CloneVT()
		}
		require.NoError(t, addRestore(m, fmt.Sprint("later", i), &pb.RestoreCreation{Org: fmt.Sprint("later", i)}, 0))
	}
	require.Len(t, m.EndedRestores, maxEndedCount)
}

func TestRefusalOfAnEarlierBackupNamesTheLoadedOne(t *testing.T) {
	_, restore := newStandby(t)
	restore.Source, restore.LastBackup.Sequence = &pb.RestoreSource{Follows: true}, 3
	require.ErrorContains(t, ReplaceSource(restore, &pb.RestoreCreation{Source: &pb.RestoreSource{Sequence: 2, Activates: true}}), "name backup 3")
}
