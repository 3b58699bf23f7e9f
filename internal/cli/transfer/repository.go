package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
)

func newRequestID() string { return strings.ToLower(rand.Text()) }

// RunBackupTask returns a task that is done, and that may have failed. It outlasts a change of the controller and a restart of the cluster.
func RunBackupTask(ctx context.Context, apiClient *client.Client, request client.BackupTaskRequest, onProgress func(*client.BackupTask)) (task *client.BackupTask, _ error) {
	for id := newRequestID(); ; onProgress(task) {
		err := retryTransientErrors(ctx, func(ctx context.Context) (err error) {
			if task, err = apiClient.GetBackupTask(ctx, id); client.HasCode(err, client.CodeNotFound) {
				task, err = apiClient.StartBackupTask(ctx, id, request)
			}
			return err
		})
		if err != nil || task.Done {
			return task, err
		}
	}
}

// findEqualLoadedBackup returns the last complete backup of the restore with id if that is later than the one with number,
// and is known to have the same data and active generation. Otherwise it returns 0.
func findEqualLoadedBackup(ctx context.Context, apiClient *client.Client, id string, number int64) int64 {
	standby, err := apiClient.GetRestore(ctx, id)
	if err != nil || number == 0 || standby.Backup <= number || standby.HasEnded() {
		return 0
	}
	list, err := apiClient.ListBackups(ctx, standby.Source.URL, standby.Backup+1, int(standby.Backup-number+1))
	if err != nil || !hasOnlyEmptyIncrements(list.Backups, number, standby.BackupStartedAt) {
		return 0
	}
	return standby.Backup
}

// hasOnlyEmptyIncrements reports whether backups, newest first, lead from the one with number to one that started at lastStartTime without a change.
func hasOnlyEmptyIncrements(backups []client.Backup, number int64, lastStartTime time.Time) bool {
	for index := 0; index < len(backups)-1; index++ {
		later, earlier := backups[index], backups[index+1]
		if later.Number != earlier.Number+1 || later.Full || later.LineCount > 0 || later.Generation != earlier.Generation || later.Problem+earlier.Problem != "" {
			return false
		}
	}
	return len(backups) > 0 && backups[len(backups)-1].Number == number && backups[0].StartedAt.Equal(lastStartTime)
}

// RestoreRepository makes the cluster load the backups of source into org, or into all of it if org is empty, and waits for that.
// It continues the target's restore if one is running. The result is nil only if no restore has started.
func RestoreRepository(ctx context.Context, apiClient *client.Client, org string, source client.RestoreSource, onProgress func(*client.Restore)) (*client.Restore, error) {
	id, wasFollowing := newRequestID(), false
	if existing, err := FindRestore(ctx, apiClient, org); err == nil && !existing.HasEnded() {
		id, wasFollowing = existing.ID, existing.Backup > 0 && existing.Source.Follow
	} else if err != nil && !client.HasCode(err, client.CodeNotFound) {
		return nil, err
	}
	restore, err := watchRestore(ctx, apiClient, onProgress, func(ctx context.Context) (*client.Restore, error) {
		for {
			restore, err := apiClient.CreateRestoreFromSource(ctx, id, org, source)
			if !client.HasCode(err, client.CodeRestoreConflict) || !wasFollowing || !source.Activate {
				return restore, err
			}
			// The primary's schedule can have taken the standby past the backup of a planned move.
			loadedNumber := findEqualLoadedBackup(ctx, apiClient, id, source.Backup)
			if loadedNumber == 0 {
				return restore, err
			}
			source.Backup = loadedNumber
		}
	})
	switch {
	case err != nil:
	case source.Activate && restore.Source.Follow && !restore.HasEnded():
		err = newRestoreConflict("restore %q is not active, and keeps following: %s", restore.ID, cmp.Or(restore.Failure, "its promotion has failed"))
	case restore.Failure != "" || restore.State == api.RestoreCanceled:
		err = errors.New(cmp.Or(restore.Failure, "another request has canceled the restore"))
	case restore.HasEnded() != source.Activate || !source.Activate && restore.Source.Follow != source.Follow || source.Backup != 0 && restore.Backup != source.Backup:
		err = newRestoreConflict("restore %q is in the state %s with backup %d: another request has changed it", restore.ID, restore.State, restore.Backup)
	}
	return restore, err
}
