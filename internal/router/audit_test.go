package router

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// captureAuditLog returns a function that reads the entries so far.
func (f *fixture) captureAuditLog() func() string {
	file, err := os.Create(filepath.Join(f.t.TempDir(), "audit.log"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, file.Close()) })
	f.server.auditLogger = slog.New(slog.NewTextHandler(file, nil))
	return func() string {
		content, err := os.ReadFile(file.Name())
		assert.NoError(f.t, err)
		return string(content)
	}
}

func TestAdminActionIsLoggedBeforeItRuns(t *testing.T) {
	node := &fakeNode{}
	f := startFixture(t, node)
	readLog := f.captureAuditLog()
	node.runLocked(func() {
		node.onCutover = func(*pb.CutoverRequest) (*pb.CutoverResponse, error) {
			assert.Contains(t, readLog(), `"admin action started" token_id=root method=POST path=/v1/generations/g2/cutover`)
			return nil, apierror.New(apierror.NotFound, "no generation is named g2")
		}
	})
	f.expectProblem("POST /v1/generations/g2/cutover", strings.NewReader(`{"if_epoch":1}`), 404, "g2")
	assert.Contains(t, readLog(), `"admin action" token_id=root method=POST path=/v1/generations/g2/cutover status=404`)
}

func TestAdminLinesAreLoggedWithTheirStatus(t *testing.T) {
	node := &fakeNode{}
	f := startFixture(t, node)
	readLog := f.captureAuditLog()
	node.runLocked(func() {
		node.onWrite = func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
			assert.Contains(t, readLog(), `"admin line started" token_id=t1 op=erase_org org=acme`)
			return acknowledgeWrite(request), nil
		}
	})
	for _, c := range []struct {
		claims   *pb.TokenClaims
		expected string
	}{
		{&pb.TokenClaims{Role: pb.Role_ROLE_WRITE}, `"admin line" token_id=t1 op=erase_org org=acme .* status=403`},
		{&pb.TokenClaims{Role: pb.Role_ROLE_ADMIN, Orgs: []string{"other"}}, `"admin line" token_id=t1 op=erase_org org=acme .* status=403`},
		{&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH}, `"admin action" token_id=t1 method=POST path=/v1/bulk status=403`},
		{&pb.TokenClaims{Role: pb.Role_ROLE_ADMIN, ExpiryTime: 1}, `"admin action" token_id=t1 method=POST path=/v1/bulk status=401`},
		{&pb.TokenClaims{Role: pb.Role_ROLE_ADMIN}, `"admin line" token_id=t1 op=erase_org org=acme .* status=200`},
	} {
		offset := len(readLog())
		f.useClaims(c.claims)
		f.sendRequest("POST /v1/bulk", strings.NewReader(`{"op":"erase_org","org":"acme","version":1}`))
		assert.Regexp(t, c.expected, readLog()[offset:])
	}
}
