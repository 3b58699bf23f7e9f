package router

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRepairWithoutTextHasThePriorityOfAPermissionChange(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: refuseAllButPermissions})
	_, err := f.client.BeginRepair(t.Context(), "o", client.BeginRepairRequest{Register: client.Register{Kind: client.RegisterContent, ID: "d"}, StuckVersion: 9, MinStuckVersion: 9})
	require.NoError(t, err)
	for _, write := range []client.Operation{
		{Op: client.OpDelete, ID: "d"}, {Op: client.OpSetACL, ID: "d"}, {Op: client.OpRemoveMember, Group: "g", Principal: "user:u"}, {Op: client.OpPut, ID: "d"},
	} {
		write.Org, write.Version = "o", 1
		_, err := f.client.CompleteRepair(t.Context(), "1", write)
		require.Equal(t, write.Op == client.OpPut, err != nil, "%s: %v", write.Op, err)
	}
}

func TestOneStepRepairsAndBackupLinesNameTheirReplacements(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.expectProblem("POST /v1/orgs/o/repair", strings.NewReader(`{"stuck_version":9}`), http.StatusBadRequest, "/repairs/complete")
	var body string
	for _, field := range []string{`"position":"18f820aa1131162200000001"`, `"repair":{"count":1}`, `"acl_repair":{}`, `"past_writes":[]`, `"deleted_version":1`} {
		body += `{"op":"delete","org":"o","id":"d","version":2,` + field + "}\n"
	}
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(body+formatBulkLine("reset_content", 1)+formatBulkLine("reset_acl", 1)+formatBulkLine("reset_member", 1)))
	require.NoError(t, err)
	require.Len(t, reply.Items, 8)
	for _, item := range reply.Items {
		require.Equal(t, http.StatusBadRequest, item.Status)
		require.Contains(t, item.Detail, "genswitch restore")
	}
}

func TestInvalidRepairsAndBoundsNameTheirField(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	const begin, complete = "POST /v1/orgs/o/repairs", "POST /v1/orgs/o/repairs/complete"
	for _, row := range [][3]string{
		{begin, `{"register":"acl","id":"d","stuck_version":9}`, "if_epoch"},
		{begin, `{"register":"acl","id":"d","if_epoch":0}`, "stuck_version"},
		{begin, `{"register":"acl","id":"d","stuck_version":-1,"if_epoch":0}`, "stuck_version"},
		{begin, `{"register":"acl","id":"d","stuck_version":9,"if_epoch":0}`, "min_stuck_version is 0"},
		{begin, `{"register":"acl","id":"d","stuck_version":9,"min_stuck_version":10,"if_epoch":0}`, "min_stuck_version is 10"},
		{begin, `{"register":"text","id":"d","stuck_version":9,"if_epoch":0}`, "register"},
		{begin, `{"register":"acl","id":"d","principal":"user:u","stuck_version":9,"if_epoch":0}`, "only id"},
		{begin, `{"register":"membership","group":"g","stuck_version":9,"if_epoch":0}`, "principal"},
		{complete, `{"write":{"op":"delete","id":"d","version":1}}`, "repair_token"},
		{complete, `{"repair_token":"1"}`, "write"},
		{complete, `{"repair_token":"1","write":{"op":"delete","org":"other","id":"d","version":1}}`, "write.org"},
		{complete, `{"repair_token":"1","write":{"op":"erase_org","version":1}}`, "write.op"},
		{"GET /v1/orgs/o/register?register=content", "", "id"},
		{"DELETE /v1/orgs/o/documents/d?version=1&epoch=x", "", "epoch"},
		{"PUT /v1/orgs/o/documents/d/acl", `{"version":1,"exact_text":true}`, "awaited_version"},
		{"PUT /v1/orgs/o/documents/d", `{"version":1,"acl":{"version":1,"awaited_version":1}}`, "acl.awaited_version"},
	} {
		f.expectProblem(row[0], strings.NewReader(row[1]), http.StatusBadRequest, row[2])
	}
}

func TestRepairAcceptsHalfOfASurrogatePairOnlyInAText(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil }})
	for members, expectedStatus := range map[string]int{`"id":"d","body":"\ud83d"`: http.StatusOK, `"id":"\ud83d","body":"\ud83d"`: http.StatusBadRequest} {
		reply, text := f.sendRequest("POST /v1/orgs/o/repairs/complete", strings.NewReader(`{"write":{"op":"put","version":1,`+members+`},"repair_token":"1"}`))
		require.Equal(t, expectedStatus, reply.StatusCode, text)
	}
}
