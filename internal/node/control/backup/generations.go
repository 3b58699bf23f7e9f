package backup

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

// mirrorGenerations takes the cluster a step toward the generations and the route of manifest, which must be that of the last complete backup of current.
// Only a restore without such a backup, which cannot be activated, may mirror the one that it is about to load.
func (c *Coordinator) mirrorGenerations(ctx context.Context, current *pb.Restore, manifest *pb.BackupManifest) (isComplete bool, err error) {
	if current.Org != "" {
		return true, nil
	}
	_, err = c.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) (err error) {
		// Without the restore, the cluster serves, and only a gate may change its route.
		if running := findRestore(next, current.Id); running == nil || !hasSameGoal(running.Source, current.Source) || running.Position != current.Position {
			return errSourceReplaced
		}
		isComplete, err = c.applyManifestRoute(next, manifest, current.Position)
		return err
	})
	return isComplete, err
}

// applyManifestRoute is MirrorGenerations for the backup with position, and keeps in next what a repetition needs.
func (c *Coordinator) applyManifestRoute(next *pb.ClusterMap, manifest *pb.BackupManifest, position string) (isComplete bool, err error) {
	isComplete, err = c.MirrorGenerations(next, manifest)
	if next.PendingRoute = nil; !isComplete {
		route := &pb.BackupManifest{Configuration: manifest.Configuration.CloneVT(), IsRolledBack: manifest.IsRolledBack, KeepsRejectedTarget: manifest.KeepsRejectedTarget}
		next.PendingRoute = &pb.PendingRoute{Position: position, Manifest: route}
	}
	return isComplete, err
}

// findPendingManifest returns the generations and the route of the last complete backup of loaded if they wait for a build, and otherwise nil.
func findPendingManifest(current *pb.ClusterMap, loaded *pb.Restore) *pb.BackupManifest {
	if pending := current.GetPendingRoute(); loaded.Org == "" && pending.GetPosition() == loaded.Position {
		return pending.GetManifest()
	}
	return nil
}

// mirrorLoadedBackup reports whether the route of the last complete backup of loaded waits for a build. After an error, that is unknown and needsBuild is false.
func (c *Coordinator) mirrorLoadedBackup(ctx context.Context, loaded *pb.Restore) (needsBuild bool, _ error) {
	if loaded.Org != "" || loaded.LastBackup == nil {
		return false, nil
	}
	manifest, _, err := c.readLoadedManifest(ctx, loaded)
	if pending := findPendingManifest(c.Restores.Watcher.GetMap().Encoded, loaded); repository.IsDamaged(err) && pending != nil {
		manifest, err = pending, nil
	}
	if err != nil {
		return false, err
	}
	isComplete, err := c.mirrorGenerations(ctx, loaded, manifest)
	return err == nil && !isComplete, err
}
