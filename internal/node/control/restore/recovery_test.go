package restore

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

func TestScopeThatARecoveryLeavesClosedGetsARestore(t *testing.T) {
	m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "canceled", Phase: phaseCanceled}, {Id: "active", Phase: phaseActive}}}
	// Each has two closed partitions.
	for _, id := range []string{"canceled", "canceled", "active", "active", "lost", "lost"} {
		adoptClosedScope(m, &pb.RestoreProgress{RestoreId: id, Org: id}, nil, nil)
	}
	require.Len(t, m.Configuration.Restores, 3)
	canceled, active, lost := m.Configuration.Restores[0], m.Configuration.Restores[1], m.Configuration.Restores[2]
	require.Equal(t, []pb.RestorePhase{phaseCanceling, phaseIdle, phaseIdle}, []pb.RestorePhase{canceled.Phase, active.Phase, lost.Phase})
	require.ErrorContains(t, RequestActivation(lost), "no complete backup")
	require.ErrorContains(t, startUpload(lost, newUpload(1, "", "")), "restore cancel")

	// One partition of the scope was open all along.
	require.NoError(t, RequestActivation(active))
	finishPhase(m, active, m.Configuration, append(newReplies(0), &pb.AdvanceRestoreResponse{}))
	require.Equal(t, phaseActive, active.Phase)
}

func TestPartOfABackupCannotBeActivatedAfterARecovery(t *testing.T) {
	for _, isStaging := range []bool{false, true} {
		m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "active", Phase: phaseActive}}}
		orphans := []*pb.RestoreProgress{{RestoreId: "active"}, {RestoreId: "active", Streams: []*pb.RestoreStream{{}}, IsStaging: isStaging}}
		adoptClosedScope(m, orphans[0], orphans, nil)
		adopted := m.Configuration.Restores[0]
		require.ErrorContains(t, startUpload(adopted, newUpload(1, "", "")), "restore cancel")
		require.Equal(t, isStaging, RequestActivation(adopted) == nil)
		require.Equal(t, isStaging, requestActivationWithDataLoss(adopted) == nil)
	}
}

func TestEndOfARestoreNamesOnlyAWorkRevisionThatPartitionsRecord(t *testing.T) {
	for _, clusterVersion := range []version.Version{1, version.Min} {
		m, restore := newReceivingRestore(t)
		m.Configuration.ClusterVersion, m.Configuration.Revision = uint32(clusterVersion), 7
		require.NoError(t, commitUpload(restore, fullCommit, &pb.UploadProgress{LineCount: 10}, 1))
		require.NoError(t, requestCancellation(restore))
		finishPhase(m, restore, m.Configuration, newReplies(0))
		require.True(t, restore.KeepsStagedErasures)
		require.Len(t, m.Configuration.RestoreEnds, int(clusterVersion-1))
	}
}

func TestEndOfARestoreRepeatsTheAdoptionAfterARecovery(t *testing.T) {
	m, restore := newReceivingRestore(t)
	m.Configuration.RecoveryNumber, m.FinishedRecoveryNumber = 2, 2
	require.False(t, needsAdoption(m, 0))
	endRestore(m, restore, m.Configuration, phaseCanceled)
	require.True(t, needsAdoption(m, 0))
	require.False(t, needsAdoption(m, restore.EndRevision))
	m.Configuration.RecoveryNumber++
	require.False(t, needsAdoption(m, 0))
}

func TestCancellationKeepsTheMembershipsOfOpenDocuments(t *testing.T) {
	homeKey := keyspace.GetHomeKey("acme")
	home := &pb.InspectRestoreResponse{Range: keyspace.Range{Last: homeKey}.Encode(), Progress: &pb.RestoreProgress{}}
	documents := &pb.InspectRestoreResponse{Range: keyspace.Range{First: homeKey.GetNext(), Last: keyspace.FullRange.Last}.Encode(), HasRegisters: true}
	checkReplies := func() error {
		return checkMembershipsOutliveDocuments("first", []*pb.InspectRestoreResponse{home, documents})
	}
	documents.ErasedOrgs = []string{"other"}
	require.ErrorContains(t, checkReplies(), "denials would not hold")
	documents.ErasedOrgs = []string{"acme"}
	require.NoError(t, checkReplies())
	// Only the documents are closed.
	home.Progress, home.HasRegisters, documents.Progress, documents.HasRegisters, documents.ErasedOrgs = nil, true, home.Progress, false, nil
	require.NoError(t, checkReplies())
}

func TestSecondRecoveryInspectsAnUndecidedScopeAgain(t *testing.T) {
	for name, added := range map[string]*pb.RestoreProgress{
		"complete": {RestoreId: "active"}, "partial": {RestoreId: "active", Streams: []*pb.RestoreStream{{}}}, "canceled": {RestoreId: "canceled"},
	} {
		m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "canceled", Phase: phaseCanceled}, {Id: "active", Phase: phaseActive}}}
		adoptClosedScope(m, &pb.RestoreProgress{RestoreId: "active"}, nil, nil)
		orphans := []*pb.RestoreProgress{{RestoreId: m.Configuration.Restores[0].Id}, added}
		ReleaseClosedScopes(m)
		m.Version++
		adoptClosedScope(m, orphans[0], orphans, nil)
		require.Equal(t, name == "complete", RequestActivation(m.Configuration.Restores[0]) == nil, name)
	}
}

func TestSecondRecoveryRepeatsACancellationOnlyForItsOwnPartitions(t *testing.T) {
	for _, addsPartition := range []bool{false, true} {
		m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "active", Phase: phaseActive}}}
		adoptClosedScope(m, &pb.RestoreProgress{RestoreId: "active"}, nil, nil)
		require.NoError(t, requestCancellation(m.Configuration.Restores[0]))
		orphans := []*pb.RestoreProgress{{RestoreId: m.Configuration.Restores[0].Id}}
		if addsPartition {
			orphans = append(orphans, &pb.RestoreProgress{RestoreId: "active"})
		}
		ReleaseClosedScopes(m)
		m.Version++
		adoptClosedScope(m, orphans[0], orphans, nil)
		require.Equal(t, !addsPartition, isCanceled(m.Configuration.Restores[0]))
		require.Error(t, RequestActivation(m.Configuration.Restores[0]))
	}
}

func TestRepeatedCancellationKeepsTheMembershipsOfOpenDocuments(t *testing.T) {
	for _, hasDocuments := range []bool{false, true} {
		m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "canceled", Phase: phaseCanceled}}}
		homeKey, orphan := keyspace.GetHomeKey("acme"), &pb.RestoreProgress{RestoreId: "canceled"}
		adoptClosedScope(m, orphan, nil, []*pb.InspectRestoreResponse{
			{Range: keyspace.Range{Last: homeKey}.Encode(), Progress: orphan},
			{Range: keyspace.Range{First: homeKey.GetNext(), Last: keyspace.FullRange.Last}.Encode(), HasRegisters: hasDocuments},
		})
		require.Equal(t, !hasDocuments, isCanceled(m.Configuration.Restores[0]))
		require.Error(t, RequestActivation(m.Configuration.Restores[0]))
	}
}

func TestOutdatedMembershipsCannotBeActivatedAfterARecovery(t *testing.T) {
	buildProgress := func(uploadNumber uint64, streams ...*pb.RestoreStream) *pb.RestoreProgress {
		return &pb.RestoreProgress{RestoreId: "active", UploadNumber: uploadNumber, Streams: streams, IsStaging: len(streams) > 0}
	}
	for name, test := range map[string]struct {
		// A partition without progress is open.
		home, documents *pb.RestoreProgress
		isRefused       bool
	}{
		"no backup":               {buildProgress(0), nil, true},
		"earlier backup":          {buildProgress(1), nil, true},
		"unapplied increment":     {buildProgress(2, &pb.RestoreStream{}), nil, true},
		"later closed documents":  {buildProgress(1), buildProgress(2), true},
		"last backup":             {buildProgress(2), nil, false},
		"same earlier backup":     {buildProgress(1), buildProgress(2, &pb.RestoreStream{}), false},
		"only documents outdated": {nil, buildProgress(1), false},
		"unapplied empty backup":  {buildProgress(3, &pb.RestoreStream{}), nil, false},
	} {
		for _, org := range []string{"", "acme"} {
			homeKey := keyspace.GetHomeKey("acme")
			replies := []*pb.InspectRestoreResponse{
				{Range: keyspace.Range{Last: homeKey}.Encode()}, {Range: keyspace.Range{First: homeKey.GetNext(), Last: keyspace.FullRange.Last}.Encode()},
			}
			var orphans []*pb.RestoreProgress
			for i, progress := range []*pb.RestoreProgress{test.home.CloneVT(), test.documents.CloneVT()} {
				if replies[i].HasRegisters, replies[i].Progress = progress == nil, progress; progress != nil {
					progress.Org, replies[i].Orphans, orphans = org, []*pb.RestoreProgress{progress}, append(orphans, progress)
				}
			}
			m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "active", Org: org, Phase: phaseActive, UploadNumber: 4, LastNonemptyUploadNumber: 2}}}
			adoptClosedScope(m, orphans[0], orphans, replies)
			require.Equal(t, test.isRefused, RequestActivation(m.Configuration.Restores[0]) != nil, "%s in scope %q", name, org)
			require.NoError(t, requestActivationWithDataLoss(m.Configuration.Restores[0]))
		}
	}
}

func TestConfigurationKeepsTheEndsOfListedActivations(t *testing.T) {
	m := &pb.ClusterMap{Configuration: &pb.Configuration{ClusterVersion: uint32(version.Min)}}
	for index := range 2 * maxEndedCount {
		endRestore(m, &pb.Restore{Id: strconv.Itoa(index)}, m.Configuration, []pb.RestorePhase{phaseCanceled, phaseActive}[index%2])
		m.DeliveredConfiguration = m.Configuration.CloneVT()
	}
	require.Len(t, m.Configuration.RestoreEnds, maxEndedCount/2)
	require.True(t, m.Configuration.RestoreEnds[0].IsActivated)
}

func TestOpenPartitionShowsAnActivationThatTheMapHasLost(t *testing.T) {
	homeKey := keyspace.GetHomeKey("acme")
	for name, test := range map[string]struct {
		phase                           pb.RestorePhase
		isHomeOpen, hasOpenDocuments    bool
		isEnded, isAdopted, canActivate bool
	}{
		"standby":          {phase: phaseIdle},
		"all open":         {phase: phaseIdle, isHomeOpen: true, hasOpenDocuments: true, isEnded: true},
		"lost end":         {phase: phaseActivating, hasOpenDocuments: true, isEnded: true, isAdopted: true, canActivate: true},
		"lost request":     {phase: phaseIdle, hasOpenDocuments: true, isEnded: true, isAdopted: true},
		"documents closed": {phase: phaseIdle, isHomeOpen: true, isEnded: true, isAdopted: true, canActivate: true},
	} {
		running := &pb.Restore{Id: "first", Phase: test.phase, UploadNumber: 1, BackupCount: 1}
		m := &pb.ClusterMap{Configuration: &pb.Configuration{Restores: []*pb.Restore{running}}}
		replies := []*pb.InspectRestoreResponse{
			{Range: keyspace.Range{Last: homeKey}.Encode(), HasRegisters: test.isHomeOpen},
			{Range: keyspace.Range{First: homeKey.GetNext(), Last: keyspace.FullRange.Last}.Encode(), HasRegisters: test.hasOpenDocuments},
		}
		for _, reply := range replies {
			if !reply.HasRegisters {
				reply.Progress = &pb.RestoreProgress{RestoreId: "first", UploadNumber: 1}
			}
		}
		recordLostActivation(m, running.CloneVT(), replies)
		require.Equal(t, test.isEnded, running.Phase == phaseActive, name)
		require.Equal(t, test.isAdopted, slices.ContainsFunc(m.Configuration.Restores, isAdopted), name)
		if test.isAdopted {
			require.Equal(t, test.canActivate, RequestActivation(m.Configuration.Restores[0]) == nil, name)
		}
	}
}

func TestSecondRecoveryInspectsAScopeWithOutdatedMembershipsAgain(t *testing.T) {
	for _, streams := range [][]*pb.RestoreStream{nil, {{}}} {
		m := &pb.ClusterMap{
			Configuration: &pb.Configuration{Restores: []*pb.Restore{{Id: "adopted", Phase: phaseIdle, CommitTime: 1, Failure: "outdated memberships"}}},
			EndedRestores: []*pb.Restore{{Id: "active", Phase: phaseActive, UploadNumber: 1}},
		}
		orphans := []*pb.RestoreProgress{{RestoreId: "active", UploadNumber: 1, Streams: streams}, {RestoreId: "adopted"}}
		ReleaseClosedScopes(m)
		adoptClosedScope(m, orphans[0], orphans, nil)
		require.Error(t, RequestActivation(m.Configuration.Restores[0]))
		require.Equal(t, streams == nil, requestActivationWithDataLoss(m.Configuration.Restores[0]) == nil)
	}
}
