package router

import (
	"context"
	"net/http"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/router/restore"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// uploadLinesTimeout is below the 60 s for which the Go client waits.
const uploadLinesTimeout = 45 * time.Second

func handleListRestores(s *server, ctx context.Context, _ *exchange) (response, error) {
	reply, err := callControl(ctx, s, pb.ControlClient.ListRestores, &pb.ListRestoresRequest{})
	list := &api.RestoreList{}
	for _, listed := range reply.GetRestores() {
		list.Restores = append(list.Restores, restore.FormatRestore(listed, nil))
	}
	return response{body: list}, err
}

func handleGetRestore(s *server, ctx context.Context, x *exchange) (response, error) {
	reply, err := callControl(ctx, s, pb.ControlClient.ListRestores, &pb.ListRestoresRequest{Id: x.id})
	if err != nil {
		return response{}, err
	}
	return response{body: new(restore.FormatRestore(reply.Restores[0], reply.UploadProgress))}, nil
}

// changeRestore answers 202 while the cluster works on the change.
func changeRestore(ctx context.Context, s *server, x *exchange, request *pb.ChangeRestoreRequest) (response, error) {
	reply, err := callConditionalCommand(ctx, s, x, pb.ControlClient.ChangeRestore, request, &request.Identity)
	if err != nil {
		return response{}, err
	}
	body := restore.FormatRestore(reply, nil)
	if body.IsBusy() {
		return response{status: http.StatusAccepted, body: &body}, nil
	}
	return response{body: &body}, nil
}

func handleCreateRestore(s *server, ctx context.Context, x *exchange) (response, error) {
	// An empty name must not select the whole cluster.
	var body struct {
		Org    *string            `json:"org"`
		Source *api.RestoreSource `json:"source"`
	}
	err := decodeOptionalJSON(x.body, &body)
	if err == nil && body.Org != nil {
		err = identifier.Validate("org", *body.Org)
	}
	if err != nil {
		return response{}, err
	}
	creation := &pb.RestoreCreation{Org: getValue(body.Org)}
	if creation.Source, err = restore.ParseSource(creation.Org, body.Source); err != nil {
		return response{}, err
	} else if source := creation.Source; source != nil {
		x.auditFields = []any{"url", redactURL(source.Url), "source_org", source.Org, "target_org", creation.Org}
	}
	return changeRestore(ctx, s, x, &pb.ChangeRestoreRequest{Id: x.id, Change: &pb.ChangeRestoreRequest_Creation{Creation: creation}})
}

func handleStartUpload(s *server, ctx context.Context, x *exchange) (response, error) {
	var body api.RestoreUpload
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	start, err := restore.ParseUploadStart(body)
	if err != nil {
		return response{}, err
	}
	return changeRestore(ctx, s, x, &pb.ChangeRestoreRequest{Id: x.id, Change: &pb.ChangeRestoreRequest_UploadStart{UploadStart: start}})
}

func handleCommitUpload(s *server, ctx context.Context, x *exchange) (response, error) {
	var body api.CommitUploadRequest
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	commit, err := restore.ParseCommit(body)
	if err != nil {
		return response{}, err
	}
	return changeRestore(ctx, s, x, &pb.ChangeRestoreRequest{Id: x.id, Change: &pb.ChangeRestoreRequest_Commit{Commit: commit}})
}

func handleActivateRestore(s *server, ctx context.Context, x *exchange) (response, error) {
	return endRestore(ctx, s, x, &pb.ChangeRestoreRequest{Id: x.id, Change: &pb.ChangeRestoreRequest_Activation{Activation: true}})
}

func handleCancelRestore(s *server, ctx context.Context, x *exchange) (response, error) {
	return endRestore(ctx, s, x, &pb.ChangeRestoreRequest{Id: x.id, Change: &pb.ChangeRestoreRequest_Cancellation{Cancellation: true}})
}

func endRestore(ctx context.Context, s *server, x *exchange, request *pb.ChangeRestoreRequest) (_ response, err error) {
	if request.AcceptsDataLoss, err = x.getQueryBoolean("accept_data_loss"); err != nil {
		return response{}, err
	}
	return changeRestore(ctx, s, x, request)
}

func handleUploadLines(s *server, ctx context.Context, x *exchange) (response, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadLinesTimeout)
	defer cancel()
	release, err := s.acquireParser(ctx, x, len(x.body))
	if err != nil {
		return response{}, err
	}
	batch, err := restore.ParseBatch(x.id, x.query, x.body)
	if release(); err != nil {
		return response{}, err
	}
	return routing.FollowSplits(ctx, s.routing, keyspace.FullRange, func(current *clustermap.Map) (response, error) {
		return response{status: http.StatusNoContent}, batch.Install(ctx, s.dispatcher, current)
	})
}
