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
func (f *fixture) captureAuditLog() func() string { return captureLog(f.t, &f.server.auditLogger) }

func captureLog(t testing.TB, logger **slog.Logger) func() string {
	file, err := os.Create(filepath.Join(t.TempDir(), "audit.log"))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, file.Close()) })
	*logger = slog.New(slog.NewTextHandler(file, nil))
	return func() string {
		content, err := os.ReadFile(file.Name())
		assert.NoError(t, err)
		return string(content)
	}
}

func TestInvalidErasureLineIsLogged(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	readLog := f.captureAuditLog()
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_WRITE})
	f.sendRequest("POST /v1/bulk", strings.NewReader(`{"op":"erase_org","org":"acme"}`+"\n"+`{"op":"erase_org","version":1}`+"\n"+`{"op":"delete","org":"acme"}`))
	assert.Regexp(t, `"admin line" token_id=t1 op=erase_org org=acme .* status=400\n.*op=erase_org org="" .* status=400\n$`, readLog())
}

func TestRequestForProfileIsLogged(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	readLog := f.captureAuditLog()
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, User: "ann"})
	f.expectProblem("POST /v1/orgs/acme/search", strings.NewReader(`{"query":"a","user":"bo"}`), 403, "user")
	require.Empty(t, readLog())
	for _, user := range []string{"ann", "bo"} {
		f.expectProblem("POST /v1/orgs/acme/search", strings.NewReader(`{"query":"a","profile":true,"user":"`+user+`"}`), 403, "token")
	}
	require.Equal(t, 2, strings.Count(readLog(), `"admin action" token_id=t1 method=POST path=/v1/orgs/acme/search status=403`))
}

func TestAuditLogOmitsMisplacedSecrets(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	readLog := f.captureAuditLog()
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH})
	for target, expected := range map[string]string{
		"/v1/tokens/0123456789abcdef?descendants=true":   "/v1/tokens/0123456789abcdef?descendants=true",
		"/v1/tokens/gs1_secret":                          "/v1/tokens/invalid ",
		"/v1/tokens/0123456789abcdef?descendants=secret": "?descendants=invalid",
		"/v1/generations/g2?if_id=gs1_secret":            "?if_id=invalid",
		"/v1/generations/g2?token=secret":                "/v1/generations/g2 ",
		"/v1/backup-schedules?url=s3://key:secret@a/b":   "?url=invalid",
		"/v1/backup-schedules?url=s3://key:1/secret@a":   "?url=invalid",
		"/v1/backup-schedules?url=s3://backups/a":        "?url=s3%3A%2F%2Fbackups%2Fa",
	} {
		offset := len(readLog())
		f.sendRequest("DELETE "+target, nil)
		assert.Contains(t, readLog()[offset:], expected)
	}
	assert.NotContains(t, readLog(), "secret")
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

func TestAuditLogOmitsTokenInPlaceOfName(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	readLog, rootToken := f.captureAuditLog(), f.token
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH})
	for name, expected := range map[string]string{rootToken: "invalid", f.token: "invalid", "gs1_name": "gs1_name"} {
		offset := len(readLog())
		f.sendRequest("POST /v1/generations/"+name+"/pause", nil)
		assert.Contains(t, readLog()[offset:], "path=/v1/generations/"+expected+"/pause ")
	}
}
