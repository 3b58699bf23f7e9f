package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/genswitch/genswitch/api"
)

// The types of backups to a repository. Package api has the values of BackupTaskRequest.Action.
type (
	Backup             = api.Backup
	BackupList         = api.BackupList
	BackupTask         = api.BackupTask
	BackupTaskRequest  = api.BackupTaskRequest
	BackupSchedule     = api.BackupSchedule
	BackupScheduleList = api.BackupScheduleList
)

const backupSchedulesPath = "/v1/backup-schedules"

// ListBackups returns up to limit backups of a repository, newest first. If before is not 0, they have lower numbers.
func (c *Client) ListBackups(ctx context.Context, repositoryURL string, before int64, limit int) (*BackupList, error) {
	path := fmt.Sprintf("/v1/backups?url=%s&limit=%d", url.QueryEscape(repositoryURL), limit)
	if before != 0 {
		path += fmt.Sprint("&before=", before)
	}
	return callJSON[BackupList](ctx, c, http.MethodGet, path, nil)
}

// StartBackupTask starts a task under an id that the caller chooses, unless that task exists. Poll GetBackupTask until it is done.
func (c *Client) StartBackupTask(ctx context.Context, id string, task BackupTaskRequest) (*BackupTask, error) {
	outgoing := request{method: http.MethodPut, path: "/v1/backup-tasks/" + escapeSegment(id)}
	if task.Action == api.BackupPrune {
		return sendCommand[BackupTask](ctx, c, outgoing, task, nil)
	}
	return sendJSON[BackupTask](ctx, c, outgoing, task)
}

// GetBackupTask waits up to half a second for the end of a task. After CodeNotFound, the controller has changed: start the task again, which resumes it.
func (c *Client) GetBackupTask(ctx context.Context, id string) (*BackupTask, error) {
	return callJSON[BackupTask](ctx, c, http.MethodGet, "/v1/backup-tasks/"+escapeSegment(id), nil)
}

// ListBackupSchedules returns each schedule with its latest outcome.
func (c *Client) ListBackupSchedules(ctx context.Context) (*BackupScheduleList, error) {
	return callJSON[BackupScheduleList](ctx, c, http.MethodGet, backupSchedulesPath, nil)
}

// SetBackupSchedule adds a schedule, or replaces the one with its URL.
func (c *Client) SetBackupSchedule(ctx context.Context, schedule BackupSchedule) (*BackupScheduleList, error) {
	return sendCommand[BackupScheduleList](ctx, c, request{method: http.MethodPut, path: backupSchedulesPath}, schedule, nil)
}

// DeleteBackupSchedule keeps the backups. It succeeds if the repository has no schedule.
func (c *Client) DeleteBackupSchedule(ctx context.Context, repositoryURL string) (*BackupScheduleList, error) {
	return sendCommand[BackupScheduleList](ctx, c, request{method: http.MethodDelete, path: backupSchedulesPath + "?url=" + url.QueryEscape(repositoryURL)}, nil, nil)
}
