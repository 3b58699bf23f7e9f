package restore

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxDurationSeconds is about 100 years, which a time.Duration holds.
const maxDurationSeconds = 100 * 365 * 24 * 3600

var actionByName = map[string]pb.BackupAction{
	api.BackupCreate: pb.BackupAction_BACKUP_ACTION_CREATE, api.BackupVerify: pb.BackupAction_BACKUP_ACTION_VERIFY,
	api.BackupPrune: pb.BackupAction_BACKUP_ACTION_PRUNE, api.BackupErase: pb.BackupAction_BACKUP_ACTION_ERASE,
}

// ParseTaskRequest validates the request that starts a backup task. The controller checks its URL.
func ParseTaskRequest(id string, body api.BackupTaskRequest) (*pb.BackupTaskRequest, error) {
	keepSeconds := *cmp.Or(body.KeepSeconds, new(int64))
	request := &pb.BackupTaskRequest{Id: id, Action: actionByName[body.Action], Url: body.URL, IsFull: body.Full, Sequence: uint64(body.Backup), KeepSeconds: uint64(keepSeconds), Org: body.Org}
	if request.Action == pb.BackupAction_BACKUP_ACTION_UNSPECIFIED {
		return nil, apierror.New(apierror.InvalidRequest, "action is %.40q, expected create, verify, prune or erase", body.Action)
	}
	for _, field := range []struct {
		name, action      string
		isSet, isRequired bool
	}{
		{"full", api.BackupCreate, body.Full, false}, {"backup", api.BackupVerify, body.Backup != 0, false},
		{"keep_seconds", api.BackupPrune, body.KeepSeconds != nil, true}, {"org", api.BackupErase, body.Org != "", true},
	} {
		if field.isSet && field.action != body.Action {
			return nil, apierror.New(apierror.InvalidRequest, "action %q has no field %s", body.Action, field.name)
		} else if !field.isSet && field.isRequired && field.action == body.Action {
			return nil, apierror.New(apierror.InvalidRequest, "action %q requires %s", body.Action, field.name)
		}
	}
	if body.Org != "" {
		return request, identifier.Validate("org", body.Org)
	}
	return request, cmp.Or(checkInteger("backup", body.Backup, 0, math.MaxInt64), checkInteger("keep_seconds", keepSeconds, 0, maxDurationSeconds))
}

// ParseSchedule validates a new schedule.
func ParseSchedule(body api.BackupSchedule) (*pb.BackupSchedule, error) {
	return &pb.BackupSchedule{Url: body.URL, IntervalSeconds: uint64(body.IntervalSeconds), KeepSeconds: uint64(body.KeepSeconds)},
		cmp.Or(checkInteger("interval_seconds", body.IntervalSeconds, 1, maxDurationSeconds), checkInteger("keep_seconds", body.KeepSeconds, 0, maxDurationSeconds))
}

// ParseSource validates the source, which may be nil, of a restore of targetOrg.
func ParseSource(targetOrg string, body *api.RestoreSource) (*pb.RestoreSource, error) {
	switch {
	case body == nil:
		return nil, nil
	case body.Org != "" && targetOrg == "":
		return nil, apierror.New(apierror.InvalidRequest, "source.org requires org, the name under which it is restored")
	case body.Follow && (body.Activate || body.Backup != 0):
		return nil, apierror.New(apierror.InvalidRequest, "source.follow excludes source.activate and source.backup")
	}
	source := &pb.RestoreSource{Url: body.URL, Org: cmp.Or(body.Org, targetOrg), Sequence: uint64(body.Backup), Follows: body.Follow, Activates: body.Activate}
	if err := checkInteger("source.backup", body.Backup, 0, math.MaxInt64); err != nil || source.Org == "" {
		return source, err
	}
	return source, identifier.Validate("source.org", source.Org)
}

func formatBackup(summary *pb.BackupSummary) *api.Backup {
	if summary == nil {
		return nil
	} else if summary.Problem != "" {
		return &api.Backup{Number: int64(summary.Sequence), Problem: summary.Problem}
	}
	return &api.Backup{
		Number: int64(summary.Sequence), FirstNumber: int64(summary.FirstSequence), Full: summary.IsFull, StartedAt: time.Unix(0, summary.StartTime).UTC(),
		LineCount: int64(summary.LineCount), ByteCount: int64(summary.ByteCount), Generation: summary.ActiveGeneration,
	}
}

// FormatBackups returns the public form of a page of backups.
func FormatBackups(page *pb.ListBackupsResponse) *api.BackupList {
	list := &api.BackupList{ClusterID: fmt.Sprintf("%016x", page.GetClusterId()), HasMore: page.GetHasMore(), PendingErasureCount: int64(page.GetPendingErasureCount())}
	for _, summary := range page.GetBackups() {
		list.Backups = append(list.Backups, *formatBackup(summary))
	}
	return list
}

// FormatTask returns the public form of a task.
func FormatTask(task *pb.BackupTask) *api.BackupTask {
	return &api.BackupTask{
		ID: task.Request.Id, Done: task.IsDone, Step: task.Step, LineCount: int64(task.LineCount), ByteCount: int64(task.ByteCount),
		Backup: formatBackup(task.Backup), BackupCount: int64(task.BackupCount), Problems: task.Problems, FailureCode: task.FailureCode, Failure: task.Failure,
	}
}

// FormatSchedules returns the public form of a list of schedules.
func FormatSchedules(statuses *pb.BackupScheduleList) *api.BackupScheduleList {
	list := &api.BackupScheduleList{}
	for _, status := range statuses.GetSchedules() {
		schedule := api.BackupSchedule{URL: status.Schedule.Url, IntervalSeconds: int64(status.Schedule.IntervalSeconds), KeepSeconds: int64(status.Schedule.KeepSeconds)}
		list.Schedules = append(list.Schedules, api.BackupScheduleStatus{BackupSchedule: schedule, LastBackup: formatBackup(status.LastBackup), Failure: status.Failure})
	}
	return list
}
