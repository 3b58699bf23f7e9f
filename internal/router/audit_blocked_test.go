package router

import (
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestAdminActionIsRefusedWhileAuditLogIsBlocked(t *testing.T) {
	f := startFixture(t, &fakeNode{
		onCutover: func(*pb.CutoverRequest) (*pb.CutoverResponse, error) {
			return nil, apierror.New(apierror.NotFound, "no generation is named g2")
		},
		onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil },
	})
	setLogError := func(err error) {
		reader, output := io.Pipe()
		require.NoError(t, reader.CloseWithError(err))
		f.server.auditLogger = slog.New(slog.NewTextHandler(output, nil))
	}
	setLogError(os.ErrDeadlineExceeded)
	f.expectProblem("POST /v1/generations/g2/cutover", strings.NewReader(`{"if_epoch":1}`), 503, "audit log")
	f.expectProblem("POST /v1/bulk", strings.NewReader(`{"op":"erase_org","org":"acme","version":1}`), 503, "audit log")
	f.expectProblem("GET /v1/queries/recent", nil, 503, "audit log")
	reply, text := f.sendRequest("POST /v1/bulk", strings.NewReader(`{"op":"delete","org":"acme","id":"a","version":1}`))
	require.Equal(t, 200, reply.StatusCode, text)

	setLogError(syscall.ENOSPC)
	readUrgentLog := captureLog(t, &f.server.urgentAuditLogger)
	f.expectProblem("POST /v1/generations/g2/cutover", strings.NewReader(`{"if_epoch":1}`), 503, "audit log is full")
	f.expectProblem("POST /v1/tokens", strings.NewReader(`{"role":"admin"}`), 503, "audit log is full")
	f.expectProblem("GET /v1/orgs/acme/register?register=content&id=a", nil, 503, "audit log is full")
	f.expectProblem("GET /v1/changes?limit=x", nil, 400, "limit")
	require.Empty(t, readUrgentLog())
	f.expectProblem("DELETE /v1/tokens/root", nil, 400, "root")
	require.Equal(t, 2, strings.Count(readUrgentLog(), "path=/v1/tokens/root"))
	f.server.urgentAuditLogger = nil
	f.expectProblem("DELETE /v1/tokens/root", nil, 400, "root")
	_, text = f.sendRequest("POST /v1/bulk", strings.NewReader(`{"op":"erase_org","org":"acme","version":1}`))
	require.Contains(t, text, `"status":200`)

	setLogError(syscall.EPIPE)
	f.expectProblem("POST /v1/generations/g2/cutover", strings.NewReader(`{"if_epoch":1}`), 404, "g2")
}
