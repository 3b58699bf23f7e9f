package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/cut"
)

// addStandby adds a standby that has loaded backup 1.
func (f *fixture) addStandby() *pb.Restore {
	standby := &pb.Restore{
		Id: "standby", Phase: pb.RestorePhase_RESTORE_PHASE_IDLE, BackupCount: 1, LastBackup: &pb.RestoreUpload{Sequence: 1}, Source: &pb.RestoreSource{Url: f.url, Follows: true},
	}
	f.updateMap(func(next *pb.ClusterMap) { next.Configuration.Restores = []*pb.Restore{standby} })
	return standby
}

func (f *fixture) getStandby() *pb.Restore {
	return findRestore(f.Restores.Watcher.GetMap().Encoded, "standby")
}

func (f *fixture) requestActivation() (*pb.Restore, error) {
	return f.ChangeRestore(f.t.Context(), &pb.ChangeRestoreRequest{Id: "standby", Change: &pb.ChangeRestoreRequest_Activation{Activation: true}})
}

func (f *fixture) activateStandby() error {
	_, err := f.requestActivation()
	return err
}

func (f *fixture) activateNamedBackup(sequence uint64) (*pb.Restore, error) {
	f.CommitCommand = func(ctx context.Context, _ *pb.CommandIdentity, apply func(*pb.ClusterMap, *pb.CommandRecord) error) (*pb.ClusterMap, *pb.CommandRecord, error) {
		updated, err := f.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) error { return apply(next, &pb.CommandRecord{}) })
		return updated, nil, err
	}
	creation := &pb.RestoreCreation{Source: &pb.RestoreSource{Url: f.url, Sequence: sequence, Activates: true}}
	return f.ChangeRestore(f.t.Context(), &pb.ChangeRestoreRequest{Id: "standby", Identity: &pb.CommandIdentity{}, Change: &pb.ChangeRestoreRequest_Creation{Creation: creation}})
}

func TestLineIndexesDoNotDependOnErasedLines(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "erased", "shop")
	target := f.addBackup(2, 1, 0, "shop")
	l, current := &loader{job: f.newJob()}, &pb.Restore{Source: &pb.RestoreSource{}}
	plan, err := l.planUpload(t.Context(), current, target)
	require.NoError(t, err)
	for _, remainingCount := range []uint64{2, 1} {
		requests := make(chan *pb.LoadChunkRequest, 2)
		for _, node := range f.nodes {
			node.loadChunk = func(request *pb.LoadChunkRequest) *pb.LoadChunkResponse {
				requests <- request
				return &pb.LoadChunkResponse{LineCount: remainingCount}
			}
		}
		_, err := l.loadStream(t.Context(), current, plan, 0, 0)
		require.NoError(t, err)
		<-requests
		second := <-requests
		require.EqualValues(t, 1<<lineCountBits, second.GetFirstLineIndex())
		require.Equal(t, 1<<lineCountBits|remainingCount, second.Record.CompleteIndex)
	}
}

func TestCallAvoidsNodesWithoutTheRepository(t *testing.T) {
	f := newFixture(t)
	manifest := f.addBackup(1, 1, 0, "shop")
	for index, node := range f.nodes {
		node.Opener = repository.NewOpener(nil)
		_, err := f.newJob().scanChunk(t.Context(), &pb.ScanChunkRequest{Location: f.newJob().repository.LocateChunk(manifest, manifest.Chunks[0])})
		require.Equal(t, index < len(f.nodes)-1, err == nil, "error: %v", err)
	}
}

func TestLaterJobsAvoidANodeWhoseStorageHasStalled(t *testing.T) {
	f := newFixture(t)
	nodes, failure := f.Restores.Watcher.GetMap().Nodes, apierror.New(apierror.StorageFailed, "timeout")
	f.newNodeCaller().recordStall(nodes[0].ID, time.Minute, failure)
	f.newNodeCaller().recordStall(nodes[1].ID, time.Millisecond, failure)
	later := f.newNodeCaller()
	chosen, load := later.chooseNode(nodes[:2])
	require.Equal(t, nodes[1].ID, chosen.ID)
	load.failureTime = time.Now()
	chosen, _ = later.chooseNode(nodes[:2])
	require.Equal(t, nodes[0].ID, chosen.ID, "it is still tried once the others have failed")
}

func TestPromotionIsRefusedWhileAnyNodeReadsTheRepository(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	standby := f.addStandby()
	f.Opener = repository.NewOpener(nil)
	f.nodes[0].Opener, f.nodes[1].Opener = f.Opener, f.Opener
	require.ErrorContains(t, f.activateStandby(), "the promotion is refused")
	require.True(t, standby.EqualVT(f.getStandby()))
}

func TestRepeatedPromotionWaitsForTheLatestBackup(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	f.addStandby()
	for sequence := uint64(2); sequence <= 3; sequence++ {
		f.addBackup(sequence, 1, 0)
		require.NoError(t, f.activateStandby())
		require.Equal(t, sequence, f.getStandby().Source.Sequence)
	}
}

// The loader has found backup 1 current just before a request replaced its source.
func TestLoaderOfAReplacedSourceChangesNothing(t *testing.T) {
	f := newFixture(t)
	l := &loader{job: f.newJob(), restoreID: f.addStandby().Id, source: &pb.RestoreSource{Sequence: 1, Follows: true, Activates: true}}
	f.updateMap(func(next *pb.ClusterMap) {
		next.Configuration.Restores[0].Source = &pb.RestoreSource{Sequence: 2, Follows: true, Activates: true}
	})
	for _, request := range []*pb.ChangeRestoreRequest{
		{Change: &pb.ChangeRestoreRequest_Activation{Activation: true}},
		{Change: &pb.ChangeRestoreRequest_UploadStart{UploadStart: &pb.RestoreUploadStart{UploadNumber: 1, Upload: &pb.RestoreUpload{Sequence: 3}}}},
	} {
		require.ErrorIs(t, l.changeRestore(t.Context(), request), errSourceReplaced)
	}
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_IDLE, f.getStandby().Phase)
}

func TestNamedBackupMustBeTheLoadedOne(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	standby := f.addStandby()
	standby.Position = cut.FormatPosition(1, f.Pool.GetClusterID())
	l := &loader{job: f.newJob()}
	require.NoError(t, errors.Join(l.readTarget(t.Context(), standby.Source), f.checkLoadedBackup(t.Context(), standby)))

	require.NoError(t, os.RemoveAll(f.directory))
	f.addManifest(&pb.BackupManifest{Kind: repository.KindBackup, Sequence: 1, FirstSequence: 1, CutId: 2})
	_, err := f.activateNamedBackup(1)
	require.ErrorContains(t, err, "has been replaced")
	_, err = l.loadNextBackups(t.Context(), standby)
	require.ErrorContains(t, err, "has been replaced")
}

func TestRefusalAdvisesNoBackupOfADeletedRepository(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	f.addStandby()
	f.updateMap(func(next *pb.ClusterMap) { next.Configuration.Restores[0].LastBackup.Sequence = 3 })
	_, err := f.activateNamedBackup(1)
	require.ErrorContains(t, err, "has been replaced")
	activated, err := f.activateNamedBackup(3)
	require.NoError(t, err)
	require.Contains(t, activated.Warning, "has been replaced")
}

func TestRenamedCopyTakesNoErasure(t *testing.T) {
	l := &loader{job: newFixture(t).newJob()}
	_, err := l.sendErasures(t.Context(), &pb.Restore{Org: "store", Source: &pb.RestoreSource{Org: "shop"}}, &uploadPlan{erasedOrgs: []string{"shop"}}, 0)
	require.ErrorContains(t, err, "takes no further backup")
}

// addLoadedRestore adds a restore with source that has loaded backup 1, and returns the sequences of the manifests that are mirrored from now on.
func (f *fixture) addLoadedRestore(source *pb.RestoreSource, isBuilt bool) (mirroredSequences *[]uint64) {
	f.addBackup(1, 1, 0)
	f.addStandby()
	f.updateMap(func(next *pb.ClusterMap) {
		loaded := next.Configuration.Restores[0]
		loaded.UploadNumber, loaded.Position, loaded.Source = 1, cut.FormatPosition(1, f.Pool.GetClusterID()), source
	})
	mirroredSequences = new([]uint64)
	f.MirrorGenerations = func(_ *pb.ClusterMap, manifest *pb.BackupManifest) (bool, error) {
		*mirroredSequences = append(*mirroredSequences, manifest.Sequence)
		return isBuilt, nil
	}
	return mirroredSequences
}

func TestFailedActivationOpensOnlyANamedBackup(t *testing.T) {
	for _, test := range []struct{ isBuilt, hasRepository bool }{{true, true}, {false, true}, {false, false}} {
		f := newFixture(t)
		f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 2, Activates: true, Failure: "a chunk is missing"}, test.isBuilt)
		require.ErrorContains(t, f.activateStandby(), "has failed to load backup 2")
		if !test.hasRepository {
			require.NoError(t, os.RemoveAll(f.directory))
		}
		activated, err := f.activateNamedBackup(1)
		require.NoError(t, err)
		require.Equal(t, test.isBuilt || !test.hasRepository, activated.Phase == pb.RestorePhase_RESTORE_PHASE_ACTIVATING, "%+v", test)
		require.Equal(t, !test.hasRepository, strings.Contains(activated.Warning, "the route may be older"), "%+v", test)
	}
}

func TestBackupThatFailsToLoadIsNotMirrored(t *testing.T) {
	f := newFixture(t)
	mirroredSequences := f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 3}, true)
	f.addBackup(3, 1, 0)
	l := &loader{job: f.newJob(), restoreID: "standby", source: f.getStandby().Source}
	_, err := l.loadNextBackups(t.Context(), f.getStandby())
	require.True(t, repository.IsDamaged(err), "backup 2 is missing, but the error is %v", err)
	require.NoError(t, f.activateStandby())
	require.Equal(t, []uint64{1}, *mirroredSequences)
}

func TestActivationWaitsForTheBuildOfItsBackup(t *testing.T) {
	f := newFixture(t)
	f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 1}, false)
	for range 2 {
		require.NoError(t, f.activateStandby())
		require.True(t, f.getStandby().Source.Activates)
		require.Equal(t, pb.RestorePhase_RESTORE_PHASE_IDLE, f.getStandby().Phase)
	}
}

func TestLaterErasuresAddNoWaitForABuild(t *testing.T) {
	for _, follows := range []bool{true, false} {
		f := newFixture(t)
		f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Follows: follows}, false)
		isReady := func() bool {
			l := &loader{job: f.newJob(), restoreID: "standby", source: f.getStandby().Source, installedErasures: []string{"shop"}}
			isCurrent, err := l.loadNextBackups(t.Context(), f.getStandby())
			require.NoError(t, err)
			return isCurrent
		}
		require.NoError(t, f.newJob().repository.RecordErasures(t.Context(), 2, []string{"shop"}))
		_, err := f.activateNamedBackup(1)
		require.NoError(t, err)
		require.Equal(t, follows, isReady(), "only a standby opens without the backup's generations")
		f.MirrorGenerations = func(*pb.ClusterMap, *pb.BackupManifest) (bool, error) { return true, nil }
		require.True(t, isReady())
	}
}

func TestActivationWarnsOfAPrunedManifest(t *testing.T) {
	f := newFixture(t)
	f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 1}, false)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "backups")))
	activated, err := f.requestActivation()
	require.NoError(t, err)
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_ACTIVATING, activated.Phase)
	require.Contains(t, activated.Warning, "the route may be older")
}

func TestActivationWaitsForThePendingRouteOfAPrunedManifest(t *testing.T) {
	f := newFixture(t)
	f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 1}, false)
	isBuilt := false
	f.MirrorGenerations = func(*pb.ClusterMap, *pb.BackupManifest) (bool, error) { return isBuilt, nil }
	_, err := f.mirrorLoadedBackup(t.Context(), f.getStandby())
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "backups")))
	waiting, err := f.requestActivation()
	require.NoError(t, err)
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_IDLE, waiting.Phase)
	require.Empty(t, waiting.Warning)
	for _, isBuilt = range []bool{false, true} {
		l := &loader{job: &job{Coordinator: f.Coordinator}, restoreID: "standby", source: f.getStandby().Source}
		isCurrent, err := l.loadNextBackups(t.Context(), f.getStandby())
		require.NoError(t, err)
		require.Equal(t, isBuilt, isCurrent)
	}
	require.Nil(t, f.Restores.Watcher.GetMap().Encoded.PendingRoute)
}

func TestActivationLeavesATransientErrorToTheLoader(t *testing.T) {
	f := newFixture(t)
	f.addLoadedRestore(&pb.RestoreSource{Url: f.url, Sequence: 1}, false)
	f.MirrorGenerations = func(*pb.ClusterMap, *pb.BackupManifest) (bool, error) { return false, context.DeadlineExceeded }
	require.NoError(t, f.activateStandby())
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_IDLE, f.getStandby().Phase)

	f.updateMap(func(next *pb.ClusterMap) { next.Configuration.Restores[0].Source.Failure = "timeout" })
	activated, err := f.requestActivation()
	require.NoError(t, err)
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_ACTIVATING, activated.Phase)
	require.Contains(t, activated.Warning, "the route may be older")
}

func TestPlanReplacesUnfinishedUploadOfErasures(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "shop")
	target, standby := f.addBackup(2, 1, 0, "shop"), f.addStandby().CloneVT()
	standby.Upload = &pb.RestoreUpload{Sequence: standby.LastBackup.Sequence}
	plan, err := f.newJob().planUpload(t.Context(), standby, target)
	require.NoError(t, err)
	require.Equal(t, target.Sequence, plan.upload.Sequence)
}
