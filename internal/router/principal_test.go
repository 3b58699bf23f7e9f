package router

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestPermissionMistakesReachNoNode(t *testing.T) {
	f := startAccessFixture(t)
	const put, acl = "PUT /v1/orgs/o/documents/d", "PUT /v1/orgs/o/documents/d/acl"
	for _, test := range []struct{ target, body, detailPart string }{
		{"PUT /v1/orgs/o/groups/group:fin/members/user:bob?version=1", ``, `such as "fin"`},
		{"PUT /v1/orgs/o/groups/group:fin/members/user:bob?version=1&verbatim=true", ``, "unknown query parameter"},
		{"DELETE /v1/orgs/o/groups/group:fin/members/user:bob?version=1", ``, "verbatim=true"},
		{"DELETE /v1/orgs/o/groups/user:bob/members/group:fin?version=1", ``, "group is"},
		{"DELETE /v1/orgs/o/groups/fin/members/user:user:bob?version=1", ``, "two prefixes"},
		{"GET /v1/orgs/o/documents/d?user=user:bob", ``, `such as "bob"`},
		{"POST /v1/orgs/o/search", `{"query":"q","user":"user:bob"}`, `such as "bob"`},
		{"POST /v1/orgs/o/documents/d/explain", `{"query":"q","user":"user:bob"}`, `such as "bob"`},
		{"POST /v1/compare", `{"baseline":"a","candidate":"b","queries":[{"org":"o","query":"q","user":"group:fin"}]}`, "queries[0]: user"},
		{"POST /v1/tokens", `{"role":"search","orgs":["o"],"user":"user:bob"}`, `such as "bob"`},
		{"POST /v1/orgs/o/repairs/complete", `{"repair_token":"1","write":{"op":"set_acl","id":"d","deny":["user:user:bob"],"version":1}}`, "two prefixes"},
		{acl, `{"version":1,"allow":["everyone"],"deny":["group:group:fin"]}`, "two prefixes"},
		{put, `{"version":1,"acl":{"version":1,"allow":["everyone"],"deny":["user:user:bob"]}}`, "two prefixes"},
		{put, `{"version":1,"acl":null}`, "acl is null"},
	} {
		f.expectProblem(test.target, strings.NewReader(test.body), 400, test.detailPart)
	}
	for fields, detailPart := range map[string]string{
		`"op":"remove_member","group":"group:fin","principal":"user:bob"`: "group is",
		`"op":"add_member","group":"group:fin","principal":"user:bob"`:    "group is",
		`"op":"set_acl","id":"d","deny":["user:user:bob"]`:                "two prefixes",
		`"op":"put","id":"d","acl":null`:                                  "acl is null",
		`"op":"put","id":"d","allow":null`:                                `unknown field "allow"`,
	} {
		reply, err := f.client.WriteBulkLines(t.Context(), []byte(`{"org":"o","version":1,`+fields+`}`))
		if err != nil || reply.Items[0].Status != 400 || !strings.Contains(reply.Items[0].Detail, detailPart) {
			t.Errorf("%s: %+v, %v, expected 400 about %q", fields, reply, err, detailPart)
		}
	}
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH})
	f.expectProblem("POST /v1/orgs/o/user-tokens", strings.NewReader(`{"user":"user:bob"}`), 400, `such as "bob"`)
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, Orgs: []string{"o"}, User: "user:bob"})
	f.expectProblem("POST /v1/orgs/o/search", strings.NewReader(`{"query":"q"}`), 400, "the token's user")
	f.expectProblem("GET /v1/orgs/o/documents/d", nil, 400, "the token's user")
}

func TestStoredPrefixedIDsCanBeRemoved(t *testing.T) {
	var written []string
	node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		for _, operation := range request.Operations {
			written = append(written, fmt.Sprint(operationNames[operation.Kind], " ", operation.Id, " ", operation.Acl.GetAllow()))
		}
		return acknowledgeWrite(request), nil
	}}
	f := startFixture(t, node)
	f.sendRequest("POST /v1/bulk", strings.NewReader(`
		{"op":"set_acl","org":"o","id":"d","allow":null,"deny":null,"version":2}`))
	f.sendRequest("DELETE /v1/orgs/o/groups/group:fin/members/user:bob?version=2&verbatim=true", nil)
	node.runLocked(func() {
		expected := []string{"set_acl d []", "remove_member group:fin []"}
		if !slices.Equal(written, expected) {
			t.Errorf("written = %q, expected %q", written, expected)
		}
	})
}

func TestBulkCountsSupersededAndFailedPermissions(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		reply := acknowledgeWrite(request)
		for i, operation := range request.Operations {
			switch operation.Id {
			case "old":
				reply.Results[i].Outcome = pb.Outcome_OUTCOME_SUPERSEDED
			case "old acl":
				reply.Results[i].AclOutcome = pb.Outcome_OUTCOME_SUPERSEDED
			case "lost":
				return &pb.WriteResponse{}, nil
			}
		}
		return reply, nil
	}})
	var lines []byte
	operations := []api.Operation{
		{Op: api.OpPut, ID: "old"}, {Op: api.OpPut, ID: "old acl", ACL: &api.ACL{Version: 1}}, {Op: api.OpSetACL, ID: "old"},
		{Op: api.OpSetACL, ID: "new"}, {Op: api.OpRemoveMember, Group: "old", Principal: "user:bob"},
	}
	for i := range operations {
		operations[i].Org, operations[i].Version = "o", 1
		line, err := json.Marshal(operations[i])
		require.NoError(t, err)
		lines = fmt.Appendf(lines, "%s\n", line)
	}
	fromRouter, routerErr := f.client.WriteBulkLines(t.Context(), lines)
	fromClient, clientErr := f.client.WriteBulk(t.Context(), operations)
	require.NoError(t, errors.Join(routerErr, clientErr))
	for _, reply := range []*api.BulkResponse{fromRouter, fromClient} {
		if reply.Errors || reply.SupersededACLCount != 2 || reply.SupersededMembershipCount != 1 {
			t.Errorf("reply = %+v, expected 2 superseded ACLs and 1 superseded membership", reply)
		}
	}

	f.sendRequest("POST /v1/bulk", strings.NewReader(`{"op":"set_acl","org":"o","id":"lost","version":1}`))
	var metric dto.Metric
	require.NoError(t, f.server.metrics.failedLines.WithLabelValues(api.OpSetACL, "503").Write(&metric))
	if count := metric.GetCounter().GetValue(); count != 1 {
		t.Errorf("the metric counts %v failed set_acl lines, expected 1", count)
	}
}
