package transfer

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const maxRestorePollInterval = 250 * time.Millisecond

// FindRestore returns the latest restore of org, or of the cluster if org is empty. It may have ended.
func FindRestore(ctx context.Context, apiClient *client.Client, org string) (*client.Restore, error) {
	var restores []client.Restore
	err := retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		restores, err = apiClient.ListRestores(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, restore := range slices.Backward(restores) {
		if restore.Org == org {
			return &restore, nil
		}
	}
	return nil, &client.Error{Status: http.StatusNotFound, Code: client.CodeNotFound, Detail: "there is no restore of " + backup.DescribeScope(org) + ": see `genswitch restore status`"}
}

// ActivateRestore returns once every partition serves the restore's last complete backup.
func ActivateRestore(ctx context.Context, apiClient *client.Client, id string) (*client.Restore, error) {
	return changeRestoreTo(ctx, apiClient, api.RestoreActive, func(ctx context.Context) (*client.Restore, error) { return apiClient.ActivateRestore(ctx, id) })
}

// ActivateRestoreWithDataLoss is ActivateRestore through Client.ActivateRestoreWithDataLoss.
func ActivateRestoreWithDataLoss(ctx context.Context, apiClient *client.Client, id string) (*client.Restore, error) {
	return changeRestoreTo(ctx, apiClient, api.RestoreActive, func(ctx context.Context) (*client.Restore, error) {
		return apiClient.ActivateRestoreWithDataLoss(ctx, id)
	})
}

// CancelRestore returns once the target is empty and open.
func CancelRestore(ctx context.Context, apiClient *client.Client, id string) (*client.Restore, error) {
	return changeRestoreTo(ctx, apiClient, api.RestoreCanceled, func(ctx context.Context) (*client.Restore, error) { return apiClient.CancelRestore(ctx, id) })
}

// CancelRestoreWithDataLoss is CancelRestore through Client.CancelRestoreWithDataLoss.
func CancelRestoreWithDataLoss(ctx context.Context, apiClient *client.Client, id string) (*client.Restore, error) {
	return changeRestoreTo(ctx, apiClient, api.RestoreCanceled, func(ctx context.Context) (*client.Restore, error) {
		return apiClient.CancelRestoreWithDataLoss(ctx, id)
	})
}

// changeRestoreTo is changeRestore for a change that must lead to expectedState.
func changeRestoreTo(ctx context.Context, apiClient *client.Client, expectedState string, change func(context.Context) (*client.Restore, error)) (*client.Restore, error) {
	restore, err := changeRestore(ctx, apiClient, change)
	if err == nil && (restore.State != expectedState || restore.Failure != "" && !restore.HasEnded()) {
		err = newRestoreConflict("restore %q is in the state %s: %s", restore.ID, restore.State, cmp.Or(restore.Failure, "another request has changed it"))
	}
	return restore, err
}

// changeRestore sends change, and waits until the restore is not busy. Unlike Client.WaitForRestore, it outlasts a restart of the cluster.
func changeRestore(ctx context.Context, apiClient *client.Client, change func(context.Context) (*client.Restore, error)) (*client.Restore, error) {
	return watchRestore(ctx, apiClient, func(*client.Restore) {}, change)
}

// watchRestore is changeRestore that passes each busy state to onProgress.
func watchRestore(ctx context.Context, apiClient *client.Client, onProgress func(*client.Restore), change func(context.Context) (*client.Restore, error)) (restore *client.Restore, err error) {
	for interval := 2 * time.Millisecond; err == nil; interval = min(2*interval, maxRestorePollInterval) {
		err = retryTransientErrors(ctx, func(ctx context.Context) error {
			latest, err := change(ctx)
			if latest != nil && restore != nil {
				latest.Warning = restore.Warning
			}
			restore = cmp.Or(latest, restore)
			return err
		})
		if err != nil || !restore.IsBusy() {
			break
		}
		onProgress(restore)
		change = func(ctx context.Context) (*client.Restore, error) { return apiClient.GetRestore(ctx, restore.ID) }
		err = ctxtime.Sleep(ctx, interval)
	}
	return restore, err
}
