package router

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func (*fakeNode) GetRoute(context.Context, *pb.GetRouteRequest) (*pb.RouteInfo, error) {
	return &pb.RouteInfo{Epoch: 4, Sequence: 7, CanceledGenerations: []string{"canceled"}}, nil
}

func TestControlChangesRequireAPrecondition(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	for target, body := range map[string]string{
		"POST /v1/generations":                  `{"name": "g2", "scheme": ` + analysis.BenchmarkSchemeJSON + `}`,
		"POST /v1/generations/g2/pause?if_id=2": "",
		"POST /v1/generations/g2/resume":        "",
		"POST /v1/generations/g2/cutover":       `{"if_id": 2, "if_epoch": null}`,
		"POST /v1/generations/canceled/cutover": `{"if_epoch": 4}`,
		"DELETE /v1/generations/g2?if_id=2":     "",
		"DELETE /v1/generations/g2?if_epoch=4":  "",
		"POST /v1/rollback":                     `{"from": "g2"}`,
		"POST /v1/nodes/a/drain":                "",
		"DELETE /v1/nodes/a/drain":              "",
	} {
		reply, text := f.sendRequest(target, strings.NewReader(body))
		require.Equal(t, http.StatusPreconditionRequired, reply.StatusCode, "%s: %s", target, text)
		require.Equal(t, "7", reply.Header.Get(api.SequenceHeader))
		require.Contains(t, text, `curl -H 'Genswitch-Sequence: 7'","sequence":7,"epoch":4`)
	}
	f.expectProblem("DELETE /v1/generations/g2?if_epoch=", nil, http.StatusBadRequest, "if_epoch")
}

// sequenceClient answers a rollback with its attempt_sequence.
type sequenceClient struct {
	pb.ControlClient
	sequence uint64
}

func (c sequenceClient) GetSequence(context.Context, *pb.GetSequenceRequest, ...grpc.CallOption) (*pb.GetSequenceResponse, error) {
	return &pb.GetSequenceResponse{Sequence: c.sequence}, nil
}

func (sequenceClient) Rollback(_ context.Context, request *pb.RollbackRequest, _ ...grpc.CallOption) (*pb.RouteInfo, error) {
	return &pb.RouteInfo{Sequence: request.GetAttemptSequence()}, nil
}

func TestEachRollbackAttemptHasTheCurrentSequence(t *testing.T) {
	request := &pb.RollbackRequest{From: "g2"}
	for _, expected := range []uint64{3, 4} {
		reply, err := sendRollbackAttempt(sequenceClient{sequence: expected}, t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, reply.Sequence)
	}
}
