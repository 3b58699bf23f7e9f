package router

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestInvalidRequestsReachNoNode(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	const put, acl, search = "PUT /v1/orgs/o/documents/d", "PUT /v1/orgs/o/documents/d/acl", "POST /v1/orgs/o/search"
	longID := strings.Repeat("x", identifier.MaxBytes+1)
	halfACL := `[` + strings.Repeat(`"everyone",`, identifier.MaxACLPrincipals/2) + `"everyone"]`
	for _, test := range []struct {
		target, body string
		status       int
		detailPart   string
	}{
		{"GET /v1/unknown", ``, 404, "/v1/unknown"},
		{"GET /v1/route/", ``, 404, "/v1/route/"},
		{"POST /v1/route", ``, 405, "GET"},
		{put, ``, 400, "invalid JSON"},
		{put, `[]`, 400, "object"},
		{put, `null`, 400, "version"},
		{put, `{"version":0}`, 400, "version must be an integer from 1"},
		{put, `{"version":-1}`, 400, "version"},
		{put, `{"version":1.5}`, 400, "version"},
		{put, `{"version":"+1"}`, 400, "version"},
		{put, `{"version":{}}`, 400, "version"},
		{put, `{"version":9223372036854775808}`, 400, "version"},
		{put, `{"version":1,"Title":"t"}`, 400, `unknown field "Title"`},
		{put, `{"version":1,"title":"t","title":"u"}`, 400, "title"},
		{put, `{"version":1,"title":5}`, 400, "title must be a string"},
		{put, "{\"version\":1,\"body\":\"\xff\"}", 400, "body"},
		{put, `{"version":1,"acl":{"version":1,"deny":["user:\ud800"]}}`, 400, "deny"},
		{put, `{"version":1} x`, 400, "invalid JSON"},
		{put, `{"version":1,"attributes":{"a":{}}}`, 400, "attributes.a"},
		{put, `{"version":1,"acl":{"allow":[]}}`, 400, "acl.version"},
		{put, `{"version":1,"acl":{"version":1,"denied":[]}}`, 400, "acl.denied"},
		{put, `{"version":1,"acl":{"version":1,"deny":["u1"]}}`, 400, "acl.deny"},
		{put, `{"version":1,"title":"t","body":"` + strings.Repeat("b", document.MaxTextBytes) + `"}`, 413, "8388608"},
		{put + "?version=1", `{"version":1}`, 400, "query parameter"},
		{put + longID, `{"version":1}`, 413, "id"},
		{put + "%FF", `{"version":1}`, 400, "UTF-8"},
		{"PUT /v1/orgs//documents/d", `{"version":1}`, 400, "org"},
		{acl, `{"version":1,"allow":"everyone"}`, 400, "allow must be an array"},
		{acl, `{"version":1,"allow":[null]}`, 400, "allow.0"},
		{acl, `{"version":1,"allow":["user:"]}`, 400, "allow"},
		{acl, `{"version":1,"allow":["user:` + longID + `"]}`, 413, "allow"},
		{acl, `{"version":1,"allow":` + halfACL + `,"deny":` + halfACL + `}`, 400, "10000"},
		{"DELETE /v1/orgs/o/documents/d", ``, 400, "version"},
		{"DELETE /v1/orgs/o/documents/d?version=1&version=2", ``, 400, "repeated"},
		{"DELETE /v1/orgs/o/documents/d?version=1", `{"force":true}`, 400, "force"},
		{"PUT /v1/orgs/o/groups/g/members/u1?version=1", ``, 400, "principal"},
		{"GET /v1/orgs/o/documents/d?user=", ``, 400, "user"},
		{"GET /v1/orgs/o/documents/d?usr=u", ``, 400, "usr"},
		{"GET /v1/orgs/o/documents/d?user=a;b", ``, 400, "query string"},
		{search, `{"user":"u"}`, 400, "query"},
		{search, `{"query":"q"}`, 400, "user"},
		{search, `{"query":"q","user":"u","limit":0}`, 400, "limit"},
		{search, `{"query":"q","user":"u","limit":1001}`, 400, "1000"},
		{search, `{"query":"q","user":"u","limit":"5"}`, 400, "limit must be an integer"},
		{search, `{"query":"q","user":"u","operator":"xor"}`, 400, "operator"},
		{search, `{"query":"q","user":"u","filter":{"a":{"ne":1}}}`, 400, "filter.a"},
		{search, `{"query":"q","user":"u","cursor":"AAAA"}`, 400, "cursor"},
		{search, `{"query":"` + strings.Repeat("q", maxQueryBytes+1) + `","user":"u"}`, 413, "query"},
		{"GET /v1/changes?after=x", ``, 400, "after"},
		{"GET /v1/changes?limit=x", ``, 400, "limit"},
		{"POST /v1/generations", `{"name":"g2"}`, 400, "scheme"},
		{"POST /v1/generations", `{"name":"g2","scheme":{"analyzer":{"tokenizer":"none"}}}`, 400, "tokenizer"},
		{"POST /v1/generations/g2/cutover", `{"force":true}`, 400, "force"},
		{"POST /v1/generations/g2/cutover", `{"percent":0}`, 400, "percent is 0"},
		{"POST /v1/generations/g2/cutover", `{"percent":101}`, 400, "percent is 101"},
		{"POST /v1/generations/g2/cutover", `{"percent":null}`, 400, "percent is null"},
		{"POST /v1/generations/g2/cutover", `{"percent":"10"}`, 400, "expected a number"},
		{"POST /v1/generations/g2/cutover", `{"orgs":[]}`, 400, "orgs must be"},
		{"POST /v1/generations/g2/cutover", `{"orgs":null}`, 400, "orgs must be"},
		{"POST /v1/generations/g2/cutover", `{"orgs":["a",""]}`, 400, "orgs[1]"},
		{"DELETE /v1/generations/g2?force=yes", ``, 400, "force"},
		{"POST /v1/rollback", ``, 400, "from"},
		{"POST /v1/analyze", `{"scheme":` + analysis.InitialSchemeJSON + `}`, 400, "text"},
	} {
		f.expectProblem(test.target, strings.NewReader(test.body), test.status, test.detailPart)
	}
}

func TestOnlyProbesNeedNoToken(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.token += "x"
	for _, e := range endpoints {
		target := e.method + " " + strings.NewReplacer("{", "", "}", "").Replace(e.pattern)
		if e.pattern != "/healthz" && e.pattern != "/readyz" {
			f.expectProblem(target, nil, 401, "Authorization")
		} else if reply, text := f.sendRequest(target, nil); reply.StatusCode != 200 {
			t.Errorf("%s: %d %s", target, reply.StatusCode, text)
		}
	}
}

func TestOversizedBodyIsRefused(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	// A reader of unknown length makes the request chunked.
	f.expectProblem("POST /v1/orgs/o/search", io.MultiReader(strings.NewReader(strings.Repeat(" ", 2*maxSearchBodyBytes))), 413, "1048576")

	// This client sends its whole body before it reads.
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = fmt.Fprintf(connection, "POST /v1/bulk HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", f.token, maxBulkBodyBytes+1)
	require.NoError(t, err)
	_, err = connection.Write(make([]byte, maxBulkBodyBytes+1))
	require.NoError(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	if reply.StatusCode != 413 {
		t.Errorf("status = %d, expected 413", reply.StatusCode)
	}
}

func TestDocumentsRoundTrip(t *testing.T) {
	stored := map[[2]string]*pb.Operation{}
	f := startFixture(t, &fakeNode{
		onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
			stored[[2]string{request.Operations[0].Org, request.Operations[0].Id}] = request.Operations[0]
			return acknowledgeWrite(request), nil
		},
		onGetDocument: func(request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
			return &pb.GetDocumentResponse{Document: stored[[2]string{request.Org, request.Id}]}, nil
		},
	})
	identifiers := []string{"a/b", "a%2Fb", "/", "//", "..", ".", "../x", "%", "a b+c", "?#", "acl", "é/\x00\n", strings.Repeat("é", 128)}
	for _, id := range identifiers {
		_, err := f.client.PutDocument(t.Context(), id, id, client.Document{Version: 1, Title: id})
		require.NoError(t, err)
	}
	for _, id := range identifiers {
		if found, err := f.client.GetDocument(t.Context(), id, id); err != nil || found.Title != id || found.ACL != nil {
			t.Errorf("document %q = %+v, %v", id, found, err)
		}
	}
	body := `{"version":"9223372036854775807","body":"` + strings.Repeat("b", 3*initialBodyBytes) + `","attributes":{"n":9007199254740993},` +
		`"acl":{"version":2,"allow":["user:b","user:a","user:b"]}}`
	f.sendRequest("PUT /v1/orgs/o/documents/d", io.MultiReader(strings.NewReader(body)))
	expected := `{"id":"d","version":9223372036854775807,"title":"","body":"` + strings.Repeat("b", 3*initialBodyBytes) +
		`","attributes":{"n":9007199254740993},"acl":{"version":2,"allow":["user:a","user:b"],"deny":[]}}`
	if _, actual := f.sendRequest("GET /v1/orgs/o/documents/d", nil); actual != expected {
		t.Errorf("document = %s, expected %s", actual, expected)
	}
	f.expectProblem("GET /v1/orgs/o/documents/absent", nil, 404, "absent")
}

func TestCutoverStatus(t *testing.T) {
	replies := map[string]*pb.CutoverResponse{
		"done":    {Route: &pb.RouteInfo{Active: "done", Previous: "g1", Epoch: 2}},
		"pending": {Route: &pb.RouteInfo{Active: "pending", Epoch: 2, PendingPartitions: []uint32{3}}},
		"behind": {FailedGate: &pb.GateResult{Checks: []*pb.GateCheck{
			{Name: "built", Passed: true, Measured: new(0.0), Unit: "failures"}, {Name: "lag", Detail: "9 s", Measured: new(9.0), Threshold: 5, Unit: "seconds"},
		}}},
	}
	f := startFixture(t, &fakeNode{onCutover: func(request *pb.CutoverRequest) (*pb.CutoverResponse, error) { return replies[request.Name], nil }})
	f.offerRouteEpoch(2)
	for name, expected := range map[string]string{
		"done":    `200 {"active":"done","epoch":2,"pending_partitions":[],"previous":"g1"}`,
		"pending": `202 {"active":"pending","epoch":2,"pending_partitions":[3],"previous":null}`,
		"behind": `409 {"type":"about:blank","title":"Conflict","status":409,"code":"gate_failed","detail":"generation \"behind\" failed these checks: lag",` +
			`"checks":[{"name":"built","passed":true,"detail":"","measured":0,"threshold":0,"unit":"failures"},{"name":"lag","passed":false,"detail":"9 s","measured":9,"threshold":5,"unit":"seconds"}]}`,
	} {
		reply, text := f.sendRequest("POST /v1/generations/"+name+"/cutover", strings.NewReader(`{"if_epoch":1}`))
		if actual := fmt.Sprint(reply.StatusCode, " ", text); actual != expected {
			t.Errorf("cutover = %s, expected %s", actual, expected)
		}
	}
}
