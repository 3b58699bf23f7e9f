package router

import (
	"cmp"
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/router/restore"
)

const defaultBackupLimit, maxBackupLimit = 100, 1000

// redactURL leaves out of the audit log what a mistaken URL may have of a secret.
func redactURL(text string) string {
	location, err := repository.ParseLocation(text)
	if err != nil {
		return "invalid"
	}
	return location.String()
}

func handleListBackups(s *server, ctx context.Context, x *exchange) (response, error) {
	before, beforeErr := x.getQueryPositiveInteger("before")
	limit, limitErr := x.getQueryPositiveInteger("limit")
	if err := cmp.Or(beforeErr, limitErr); err != nil {
		return response{}, err
	} else if getValue(limit) > maxBackupLimit {
		return response{}, newInvalidError("limit is %d, expected at most %d", *limit, maxBackupLimit)
	}
	request := &pb.ListBackupsRequest{Url: x.query.Get("url"), BeforeSequence: getValue(before), Limit: uint32(cmp.Or(getValue(limit), defaultBackupLimit))}
	page, err := callControl(ctx, s, pb.ControlClient.ListBackups, request)
	return response{body: restore.FormatBackups(page)}, err
}

func runBackupTask(ctx context.Context, s *server, request *pb.BackupTaskRequest) (response, error) {
	task, err := callControl(ctx, s, pb.ControlClient.RunBackupTask, request)
	if err != nil {
		return response{}, err
	} else if !task.IsDone {
		return response{status: http.StatusAccepted, body: restore.FormatTask(task)}, nil
	}
	return response{body: restore.FormatTask(task)}, nil
}

func handleStartBackupTask(s *server, ctx context.Context, x *exchange) (response, error) {
	var body api.BackupTaskRequest
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	request, err := restore.ParseTaskRequest(x.id, body)
	if err != nil {
		return response{}, err
	}
	if text := x.request.Header.Get(api.SequenceHeader); text != "" && body.Action == api.BackupPrune {
		sequence, err := parseSequence("the header "+api.SequenceHeader, text)
		if err != nil {
			return response{}, err
		}
		request.CommandSequence = &sequence
	}
	x.auditFields = []any{"action", body.Action, "url", redactURL(body.URL)}
	return runBackupTask(ctx, s, request)
}

func handleGetBackupTask(s *server, ctx context.Context, x *exchange) (response, error) {
	return runBackupTask(ctx, s, &pb.BackupTaskRequest{Id: x.id})
}

func changeBackupSchedules(ctx context.Context, s *server, x *exchange, schedule *pb.BackupSchedule) (response, error) {
	x.auditFields = []any{"url", redactURL(schedule.GetUrl())}
	request := &pb.ChangeBackupSchedulesRequest{Schedule: schedule}
	list, err := callConditionalCommand(ctx, s, x, pb.ControlClient.ChangeBackupSchedules, request, &request.Identity)
	return response{body: restore.FormatSchedules(list)}, err
}

func handleListBackupSchedules(s *server, ctx context.Context, x *exchange) (response, error) {
	return changeBackupSchedules(ctx, s, x, nil)
}

func handleSetBackupSchedule(s *server, ctx context.Context, x *exchange) (response, error) {
	var body api.BackupSchedule
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	schedule, err := restore.ParseSchedule(body)
	if err != nil {
		return response{}, err
	}
	return changeBackupSchedules(ctx, s, x, schedule)
}

func handleDeleteBackupSchedule(s *server, ctx context.Context, x *exchange) (response, error) {
	return changeBackupSchedules(ctx, s, x, &pb.BackupSchedule{Url: x.query.Get("url")})
}
