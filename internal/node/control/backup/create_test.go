package backup

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/cut"
)

func (f *fixture) writeCheckpoint(checkpoint *pb.BackupManifest) {
	checkpoint.HistoryId, checkpoint.DraftCursors = f.Restores.Watcher.GetMap().FormatHistoryID(), []*pb.CutCursor{{CutId: 9}}
	require.NoError(f.t, f.newJob().repository.WriteCheckpoint(f.t.Context(), checkpoint))
}

// isResumed reports whether j continues the checkpoint of kind.
func isResumed(t *testing.T, j *job, kind pb.ManifestKind, sequence uint64, parent *pb.BackupManifest) (hasCursors bool) {
	_, err := j.fillManifest(t.Context(), kind, 1, sequence, parent, true, func(_ *cutCopy, resumed cut.Section) error {
		hasCursors = resumed != nil
		return nil
	})
	require.NoError(t, err)
	return hasCursors
}

func TestCheckpointNeedsItsParent(t *testing.T) {
	f := newFixture(t)
	f.writeCheckpoint(&pb.BackupManifest{Kind: repository.KindBackup, Sequence: 2, ParentCutId: 1})
	for parent, expected := range map[*pb.BackupManifest]bool{nil: false, {CutId: 7}: false, {CutId: 1}: true} {
		require.Equal(t, expected, isResumed(t, f.newJob(), repository.KindBackup, 2, parent), "parent: %v", parent)
	}
}

func TestFullBackupResumesNoBaseThatNeedsADamagedIncrement(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "shop")
	f.writeCheckpoint(&pb.BackupManifest{Kind: repository.KindBase, Sequence: 2})
	f.addBackup(2, 1, 0, "shop")
	j := f.newJob()
	j.isFull = true
	require.True(t, isResumed(t, j, repository.KindBase, 3, nil))
	f.damageObject("chunks/backups/*2/*")
	require.False(t, isResumed(t, j, repository.KindBase, 3, nil))
}

func TestRestartedBackupDelaysNewRestores(t *testing.T) {
	f := newFixture(t)
	var attemptCount int
	_, err := f.newJob().fillManifest(t.Context(), repository.KindBackup, 1, 1, nil, false, func(*cutCopy, cut.Section) error {
		if attemptCount++; attemptCount == 1 {
			return apierror.NewRestoring("first")
		}
		ctx, cancel := context.WithTimeout(t.Context(), retryDelay)
		defer cancel()
		f.waitForRestartedBackups(ctx)
		require.Error(t, ctx.Err(), "the restore has not waited")
		return nil
	})
	require.NoError(t, err)
	require.Zero(t, f.restartedBackupCount.Load())
}

func TestBackupFromBeforeARestorePostponesNone(t *testing.T) {
	now := time.Unix(10_000, 0)
	restored := &pb.Restore{Phase: pb.RestorePhase_RESTORE_PHASE_ACTIVE, CommitTime: 9_900}
	require.Negative(t, computeScheduleDelay(now, time.Unix(9_900, 0), time.Hour, restored))
	require.Equal(t, 59*time.Minute, computeScheduleDelay(now, now.Add(-time.Minute), time.Hour, restored))
}

func TestRestoreWarnsOfALostOverride(t *testing.T) {
	newConfiguration := func(orgs string) *pb.Configuration {
		scheme := `{"analyzer": {"tokenizer": "simple"}, "overrides": [{"orgs": [` + orgs + `], "analyzer": {"tokenizer": "unicode"}}]}`
		return &pb.Configuration{Route: &pb.Route{ActiveGenerationId: 1}, Generations: []*pb.Generation{{Id: 1, Scheme: []byte(scheme)}}}
	}
	creation, source := &pb.RestoreCreation{Org: "copy", Source: &pb.RestoreSource{Org: "shop"}}, newConfiguration(`"shop"`)
	require.Contains(t, describeLostOverride(source, source, creation), `rebuild with "copy"`)
	require.Empty(t, describeLostOverride(source, newConfiguration(`"shop", "copy"`), creation))
	require.Empty(t, describeLostOverride(newConfiguration(`"other"`), source, creation))
}

func TestLossOfTheLatestManifestIsDamage(t *testing.T) {
	f := newFixture(t)
	for sequence := range uint64(2) {
		require.NoError(t, f.newJob().commitBackup(t.Context(), &pb.BackupManifest{Kind: repository.KindBackup, Sequence: sequence + 1}, chainEnd{}))
	}
	require.Len(t, f.findObjects("backups/*-latest"), 1)
	require.NoError(t, os.Remove(f.findObjects("backups/*-2")[0]))
	_, err := f.newJob().readBackup(t.Context(), 0)
	require.ErrorContains(t, err, "-2 is missing")
	end, err := f.newJob().readChainEnd(t.Context())
	require.NoError(t, err)
	require.Equal(t, chainEnd{sequence: 2}, end, "the next backup is full, and has a new number")
}

func TestBackupStartsFromNoBaseThatARecoveryHasOvertaken(t *testing.T) {
	for recoveryNumber, expectedFirstSequence := range []uint64{2, 1} {
		f := newFixture(t)
		f.addBackup(1, 1, 0)
		f.addManifest(&pb.BackupManifest{Kind: repository.KindBase, Sequence: 2, HistoryId: f.Restores.Watcher.GetMap().FormatHistoryID()})
		j := f.newJob()
		end, err := j.readChainEnd(t.Context())
		require.NoError(t, err)
		f.updateMap(func(next *pb.ClusterMap) { next.Configuration.RecoveryNumber = uint64(recoveryNumber) })
		manifest := &pb.BackupManifest{Kind: repository.KindBackup, Sequence: 2, ParentCutId: 1}
		require.NoError(t, j.commitBackup(t.Context(), manifest, end))
		require.Equal(t, expectedFirstSequence, manifest.FirstSequence)
	}
}

func TestLastBackupOfADeletedRepositoryIsForgotten(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.newJob().commitBackup(t.Context(), &pb.BackupManifest{Kind: repository.KindBackup, Sequence: 1}, chainEnd{}))
	require.NotNil(t, f.getWriterState(f.newJob().repository.URL).lastBackup.Load())
	<-f.getWriterState(f.url).replaced
	require.NoError(t, os.RemoveAll(f.directory))
	require.Nil(t, f.getWriterState(f.newJob().repository.URL).lastBackup.Load())
	require.Len(t, f.getWriterState(f.url).replaced, 1)
}

func TestScheduleCreatesNoRepository(t *testing.T) {
	f := newFixture(t)
	require.ErrorContains(t, f.maintainRepository(t.Context(), &pb.BackupSchedule{Url: f.url}), "mount it")
	f.takeDueBackup(t.Context(), f.url, time.Hour)
	require.Contains(t, f.getWriterState(f.url).getFailures()[stepBackup], "mount it")
	require.Empty(t, f.findObjects("*"))
}
