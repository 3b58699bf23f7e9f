package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/genswitch/genswitch/api"
)

// The types of restores. Package api has the values of Restore.State.
type (
	Restore             = api.Restore
	RestoreSource       = api.RestoreSource
	RestoreUpload       = api.RestoreUpload
	CommitUploadRequest = api.CommitUploadRequest
)

const (
	minRestorePollInterval = 5 * time.Millisecond
	maxRestorePollInterval = 250 * time.Millisecond
)

func formatRestorePath(id string) string { return "/v1/restores/" + escapeSegment(id) }

// CreateRestore closes org, or the cluster if org is empty, for a restore whose new id the caller chooses.
// A target that has data is CodeRestoreConflict. Follow this and every other change with WaitForRestore.
func (c *Client) CreateRestore(ctx context.Context, id, org string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodPut, formatRestorePath(id), api.CreateRestoreRequest{Org: org})
}

// CreateRestoreFromSource is CreateRestore for backups that the nodes read from a repository. Called again with the same id, it resumes
// after a failure, or selects another backup.
func (c *Client) CreateRestoreFromSource(ctx context.Context, id, org string, source RestoreSource) (*Restore, error) {
	return sendCommand[Restore](ctx, c, request{method: http.MethodPut, path: formatRestorePath(id)}, api.CreateRestoreRequest{Org: org, Source: &source}, nil)
}

// ListRestores returns the latest restores that have ended, and then the others.
func (c *Client) ListRestores(ctx context.Context) ([]Restore, error) {
	list, err := callJSON[api.RestoreList](ctx, c, http.MethodGet, "/v1/restores", nil)
	if err != nil {
		return nil, err
	}
	return list.Restores, nil
}

// GetRestore returns a restore with the progress of its upload.
func (c *Client) GetRestore(ctx context.Context, id string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodGet, formatRestorePath(id), nil)
}

// WaitForRestore returns the restore once it is not busy. The cluster continues its work if ctx ends first.
func (c *Client) WaitForRestore(ctx context.Context, id string) (*Restore, error) {
	for interval := minRestorePollInterval; ; interval = min(2*interval, maxRestorePollInterval) {
		restore, err := c.GetRestore(ctx, id)
		if err != nil || !restore.IsBusy() {
			return restore, err
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("restore %q is still %s: %w", id, restore.State, ctx.Err())
		case <-time.After(interval):
		}
	}
}

// StartUpload starts the transfer of the restore's next backup, and discards an unfinished one.
func (c *Client) StartUpload(ctx context.Context, id string, upload RestoreUpload) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodPost, formatRestorePath(id)+"/upload", upload)
}

// UploadLines sends lines of a backup, each followed by a newline. They belong to stream, in which offset lines precede them.
// Those must have been acknowledged. All lines of one document or membership must be in one stream, in the backup's order.
func (c *Client) UploadLines(ctx context.Context, id string, upload RestoreUpload, stream int, offset int64, lines []byte) error {
	path := fmt.Sprintf("%s/lines?upload=%d&format=%d&stream=%d&offset=%d", formatRestorePath(id), upload.Number, upload.Format, stream, offset)
	return c.sendWithRetries(ctx, request{method: http.MethodPost, path: path, contentType: "application/x-ndjson", body: lines}, nil)
}

// CommitUpload makes an upload the restore's last complete backup, if the partitions have all its lines.
func (c *Client) CommitUpload(ctx context.Context, id string, commit CommitUploadRequest) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodPost, formatRestorePath(id)+"/commit", commit)
}

// ActivateRestore opens the target with the last complete backup, and discards an unfinished upload. A standby that follows a repository first loads
// the latest backup. If it cannot, the result is CodeRestoreConflict, or WaitForRestore returns a restore that has not ended.
func (c *Client) ActivateRestore(ctx context.Context, id string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodPost, formatRestorePath(id)+"/activate", nil)
}

// CancelRestore deletes what a restore that is not active has installed, and opens the empty target.
func (c *Client) CancelRestore(ctx context.Context, id string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodDelete, formatRestorePath(id), nil)
}

// ActivateRestoreWithDataLoss is ActivateRestore, also if a recovery has lost memberships of a split organization. Its denials do not hold until they are sent again.
func (c *Client) ActivateRestoreWithDataLoss(ctx context.Context, id string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodPost, formatRestorePath(id)+"/activate?accept_data_loss=true", nil)
}

// CancelRestoreWithDataLoss is CancelRestore, also if it deletes the memberships of a split organization whose documents a recovery has left open.
func (c *Client) CancelRestoreWithDataLoss(ctx context.Context, id string) (*Restore, error) {
	return callJSON[Restore](ctx, c, http.MethodDelete, formatRestorePath(id)+"?accept_data_loss=true", nil)
}
