package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

// checkLaterErasures reports whether the repository has recorded erasures for loaded since its last complete backup. It warns of those that it cannot read.
func (c *Coordinator) checkLaterErasures(ctx context.Context, loaded *pb.Restore) (hasErasures bool, warning string) {
	if isRenamed(loaded) {
		return false, ""
	}
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	var orgs []string
	j, err := c.openJob(ctx, loaded.Source.Url, false)
	if err == nil {
		orgs, err = j.readErasuresInScope(ctx, loaded, loaded.LastBackup.Sequence+1)
	}
	if err != nil {
		warning = describeUnknownErasures(loaded, describeFailure(err))
	}
	return len(orgs) > 0, warning
}

// isRenamed reports whether loaded is a copy under another name, to which an erasure after its last backup does not apply.
func isRenamed(loaded *pb.Restore) bool { return loaded.Org != loaded.Source.Org }

// readLoadedManifest returns the manifest of the last complete backup of loaded.
// It fails with isReplaced if the number of that backup now stands for another.
func (c *Coordinator) readLoadedManifest(ctx context.Context, loaded *pb.Restore) (manifest *pb.BackupManifest, isReplaced bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	j, err := c.openJob(ctx, loaded.Source.Url, false)
	if err == nil {
		manifest, err = j.repository.ReadManifest(ctx, repository.KindBackup, loaded.LastBackup.Sequence)
	}
	if err != nil {
		return nil, false, err
	}
	err = j.checkLastBackup(loaded, manifest)
	return manifest, err != nil, err
}

// checkLoadedBackup fails if the repository shows that the number of the last complete backup of loaded now stands for another.
func (c *Coordinator) checkLoadedBackup(ctx context.Context, loaded *pb.Restore) error {
	if _, isReplaced, err := c.readLoadedManifest(ctx, loaded); isReplaced {
		return err
	}
	return nil
}

// checkLatestSequence fails if the repository can be read, and its latest backup is earlier than the last complete backup of loaded.
func (c *Coordinator) checkLatestSequence(ctx context.Context, loaded *pb.Restore) error {
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	var latest uint64
	j, err := c.openJob(ctx, loaded.Source.Url, false)
	if err == nil {
		latest, err = j.repository.FindLatestSequence(ctx, repository.KindBackup)
	}
	if err == nil && latest < loaded.LastBackup.Sequence {
		return fmt.Errorf("backup %d has been replaced or deleted since it was loaded, and the repository's latest is %d", loaded.LastBackup.Sequence, latest)
	}
	return nil
}

func joinWarnings(first, second string) string { return strings.Trim(first+"; "+second, "; ") }

func describeUnknownErasures(loaded *pb.Restore, cause string) string {
	return fmt.Sprintf("erasures after backup %d may be missing, so repeat them here: %s", loaded.LastBackup.Sequence, cause)
}

func describeEarlierRoute(loaded *pb.Restore, cause string) string {
	return fmt.Sprintf("the route may be older than that of backup %d, so check the active generation: %s", loaded.LastBackup.Sequence, cause)
}

type loadedBackupKey struct {
	restoreID string
	sequence  uint64
}

func getLoadedBackupKey(running *pb.Restore) loadedBackupKey {
	return loadedBackupKey{running.Id, running.LastBackup.GetSequence()}
}

// hasFailedActivation reports whether running was to open with a later backup than its last complete one, and could not load that.
func hasFailedActivation(running *pb.Restore) bool {
	source := running.Source
	return source.GetActivates() && source.Failure != "" && running.LastBackup != nil && source.Sequence > running.LastBackup.Sequence
}

// activateLoadedBackup opens a restore that does not follow. The loader first installs later erasures, unless it has just failed at that,
// and waits until the generations of the backup's route have been built.
func (c *Coordinator) activateLoadedBackup(ctx context.Context, loaded *pb.Restore) (*pb.Restore, error) {
	if hasFailedActivation(loaded) {
		return nil, apierror.New(apierror.RestoreConflict, "restore %q has backup %d, and has failed to load backup %d: repeat `genswitch restore %s` with --follow, "+
			"or with --activate and the --backup to open", loaded.Id, loaded.LastBackup.Sequence, loaded.Source.Sequence, loaded.Source.Url)
	}
	goal := &pb.RestoreSource{Url: loaded.Source.Url, Org: loaded.Source.Org, Sequence: loaded.LastBackup.Sequence, Activates: true}
	hasErasures, warning := c.checkLaterErasures(ctx, loaded)
	isRepositoryReadable, hasLoaderFailed := warning == "", hasSameGoal(loaded.Source, goal) && loaded.Source.Failure != ""
	if hasErasures && hasLoaderFailed {
		hasErasures, warning = false, describeUnknownErasures(loaded, loaded.Source.Failure)
	} else if loaded.Source.Sequence > goal.Sequence {
		warning = joinWarnings(fmt.Sprintf("the target opens with backup %d, before it has loaded backup %d", goal.Sequence, loaded.Source.Sequence), warning)
	}
	needsBuild, err := c.mirrorLoadedBackup(ctx, loaded)
	switch {
	case err != nil && isRepositoryReadable && !hasLoaderFailed && !repository.IsDamaged(err) && !apierror.HasCode(err, apierror.RestoreConflict):
		// The loader reads the manifest again.
		needsBuild = true
	case err != nil:
		warning = joinWarnings(warning, describeEarlierRoute(loaded, describeFailure(err)))
	}
	updated, err := c.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		running := findRestore(next, loaded.Id)
		if running == nil || !hasSameGoal(running.Source, loaded.Source) || running.LastBackup.GetSequence() != goal.Sequence || restore.CheckTakesUploads(running) != nil {
			return errSourceReplaced
		} else if running.Source = goal; hasErasures || needsBuild {
			return nil
		}
		return restore.RequestActivation(running)
	})
	if err != nil {
		return nil, err
	}
	described, err := restore.DescribeRestore(updated, loaded.Id)
	return addWarning(described, warning), err
}
