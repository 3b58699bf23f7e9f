package backup

import (
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/cut"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

// pollInterval is how often an idle standby looks for the next backup.
const pollInterval = 250 * time.Millisecond

var errRestoreEnded = errors.New("the restore has ended")

// loader is the client of one restore with a source: it starts, fills and commits the uploads.
type loader struct {
	*job
	restoreID string
	// latest is the last manifest that readTarget has read.
	latest *pb.BackupManifest
}

// runLoader keeps no state that a successor needs: the restore has the last complete backup, and the partitions the progress of the next.
func (c *Coordinator) runLoader(ctx context.Context, restoreID string) {
	l := &loader{job: &job{Coordinator: c}, restoreID: restoreID}
	for ctx.Err() == nil {
		var isCurrent bool
		current, err := l.waitForRestore(ctx)
		if err == nil {
			isCurrent, err = l.loadNextBackups(ctx, current)
		}
		if current == nil || isClusterTransient(err) {
			ctxtime.TrySleep(ctx, pollInterval)
			continue
		}
		if failure := describeFailure(err); ctx.Err() == nil && failure != current.Source.Failure {
			l.setFailure(ctx, current.Source, failure)
		}
		if source := current.Source; ctx.Err() == nil && source.Activates && (isCurrent || err != nil && source.Follows) {
			_, err = c.Restores.ChangeRestore(ctx, &pb.ChangeRestoreRequest{Id: restoreID, Change: &pb.ChangeRestoreRequest_Activation{Activation: true}})
		}
		if err != nil {
			ctxtime.TrySleep(ctx, scheduleRetryDelay)
		} else if isCurrent {
			ctxtime.TrySleep(ctx, pollInterval)
		}
	}
}

// waitForRestore returns the restore once it is idle or receiving.
func (l *loader) waitForRestore(ctx context.Context) (*pb.Restore, error) {
	for current, err := l.Restores.ReadMap(ctx); err == nil; {
		running := findRestore(current, l.restoreID)
		if running == nil {
			return nil, errRestoreEnded
		} else if !restore.HasWork(running) {
			return running, nil
		}
		next, err := l.Restores.Watcher.WaitForMap(ctx, current.Version)
		if err != nil {
			return nil, err
		}
		current = next.Encoded
	}
	return nil, apierror.New(apierror.Unavailable, "the control group has no majority")
}

// setFailure changes nothing if a request has replaced source.
func (l *loader) setFailure(ctx context.Context, source *pb.RestoreSource, failure string) {
	_, err := l.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		if latest := findRestore(next, l.restoreID).GetSource(); latest.EqualVT(source) {
			latest.Failure = failure
		}
		return nil
	})
	if failure != "" && source.Failure == "" || err != nil {
		l.Restores.Logger.Error("a restore cannot load its next backup", "restore", l.restoreID, "failure", failure, "error", err)
	}
}

// loadNextBackups commits one upload, unless the restore has the backup that its source asks for.
func (l *loader) loadNextBackups(ctx context.Context, current *pb.Restore) (isCurrent bool, err error) {
	if current.Failure != "" {
		return false, newAbandonedError(current)
	}
	if err := l.readTarget(ctx, current.Source); err != nil {
		return false, err
	}
	if err := l.checkLastBackup(current); err != nil {
		return false, err
	}
	isMirrored, err := l.mirrorGenerations(ctx, current)
	switch isLoaded := current.LastBackup.GetSequence() >= l.latest.Sequence; {
	case err != nil:
		return false, err
	case !isMirrored && (current.UploadNumber == 0 || isLoaded && !current.Source.Follows):
		// An empty cluster builds the generations at once, and then indexes each document only once. A promotion waits for no build.
		return false, ctxtime.Sleep(ctx, retryDelay)
	case isLoaded:
		return true, nil
	}
	plan, err := l.planUpload(ctx, current, l.latest)
	if err != nil {
		return false, err
	}
	return false, l.runUpload(ctx, current, plan)
}

// readTarget sets latest to the last backup to load.
func (l *loader) readTarget(ctx context.Context, source *pb.RestoreSource) (err error) {
	sequence := source.Sequence
	if sequence != 0 && sequence == l.latest.GetSequence() && l.repository != nil {
		return nil
	}
	if l.job, err = l.openJob(ctx, source.Url, false); err == nil && sequence == 0 {
		sequence, err = l.findLatestBackup(ctx)
	}
	if err == nil && sequence != l.latest.GetSequence() {
		l.latest, err = l.repository.ReadManifest(ctx, repository.KindBackup, sequence)
	}
	return err
}

// checkLastBackup fails if latest shows that the repository no longer has the last backup of current. readChain covers a later one.
func (l *loader) checkLastBackup(current *pb.Restore) error {
	loaded, position := current.LastBackup.GetSequence(), cut.FormatPosition(l.latest.CutId, l.repository.Descriptor.ClusterId)
	if loaded == l.latest.Sequence && current.Position != position || loaded > l.latest.Sequence && current.Source.Sequence == 0 {
		return newBrokenChainError("backup %d has been replaced or deleted since it was loaded", loaded)
	}
	return nil
}

func (l *loader) mirrorGenerations(ctx context.Context, current *pb.Restore) (isComplete bool, err error) {
	if err := l.checkVersion(l.latest); err != nil || current.Org != "" {
		return true, err
	}
	_, err = l.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) (err error) {
		// Without the restore, the cluster serves, and only a gate may change its route.
		if findRestore(next, l.restoreID) == nil {
			return errRestoreEnded
		}
		isComplete, err = l.MirrorGenerations(next, l.latest)
		return err
	})
	return isComplete, err
}
