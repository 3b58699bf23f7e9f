package router

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// newOverloadedNode has documents whose ACL has version 5 and allows two users.
func newOverloadedNode() *fakeNode {
	return &fakeNode{onWrite: refuseAllButPermissions, onFindRevokingPuts: func(request *pb.FindRevokingPutsRequest) (*pb.FindRevokingPutsResponse, error) {
		reply := &pb.FindRevokingPutsResponse{}
		for index, put := range request.Puts {
			if put.Acl.Version > 5 && (len(put.Acl.Allow) < 2 || len(put.Acl.Deny) > 0) {
				reply.Indexes = append(reply.Indexes, uint32(index))
			}
		}
		return reply, nil
	}}
}

func formatACLPutLine(aclVersion, textBytes int) string {
	return fmt.Sprintf(`{"op":"put","org":"o","id":"d","version":1,"body":%q,"acl":{"version":%d,"allow":null}}`+"\n", strings.Repeat("x", textBytes), aclVersion)
}

func TestRevokingPutsOfABulkRequestPassAnOverload(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newOverloadedNode())
	ordinary, revoking := formatACLPutLine(5, 1), formatACLPutLine(6, 1)
	requireStatuses := func(body, expected string) {
		t.Helper()
		reply, err := f.client.WriteBulkLines(t.Context(), []byte(body))
		require.NoError(t, err)
		require.Equal(t, expected, summarizeItems(reply.Items))
	}
	requireStatuses(ordinary+revoking+formatACLPutLine(6, maxRevokingBytes)+revoking, "1:429 2:200 3:200 4:429")

	// Now the router itself refuses them.
	f.server.limiters[classBulk] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
	requireStatuses("\uFEFF"+revoking, "1:200")
	requireStatuses(formatBulkLine("delete", 1)+ordinary+revoking, "1:200 2:429 3:200")
	requireStatuses(formatACLPutLine(5, streamBufferBytes)+"\r\n"+formatACLPutLine(6, streamBufferBytes)+formatBulkLine("delete", 1)+ordinary+strings.TrimSpace(revoking),
		"1:429 3:200 4:200 5:429 6:200")
	f.expectProblem("POST /v1/bulk", strings.NewReader(ordinary+ordinary), http.StatusTooManyRequests, "no capacity")

	f.server.limiters[classRevokingBulk] = f.server.limiters[classBulk]
	requireStatuses(revoking+formatBulkLine("delete", 1), "1:429 2:200")
}

func TestLargeRevokingPutPassesAnOverload(t *testing.T) {
	f := startFixture(t, newOverloadedNode())
	f.server.limiters[classEdit] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
	reply, text := f.sendRequest("PUT /v1/orgs/o/documents/d", strings.NewReader(`{"version":1,"acl":{"version":6},"body":"`+strings.Repeat("x", 1<<20)+`"}`))
	require.Equal(t, http.StatusOK, reply.StatusCode, text)
}

func TestRefusedRevokingPutFailsNoLineWithoutText(t *testing.T) {
	t.Parallel()
	node := newOverloadedNode()
	node.onWrite = func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if slices.ContainsFunc(request.Operations, func(operation *pb.Operation) bool { return operation.Kind == kindPut }) {
			return nil, errNodeOverloaded
		}
		return acknowledgeWrite(request), nil
	}
	f := startFixture(t, node)
	f.server.limiters[classBulk] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(formatACLPutLine(6, 1)+formatBulkLine("delete", 1)))
	require.NoError(t, err)
	require.Equal(t, "1:429 2:200", summarizeItems(reply.Items))
}

func TestRevokingPutsHoldNoCapacityOfPermissionBatches(t *testing.T) {
	f := startFixture(t, newOverloadedNode())
	full, limiters := admission.NewLimiter(admission.Config{Refusal: "no capacity"}), f.server.limiters
	batches := limiters[classPermissionBulk]
	limiters[classBulk], limiters[classPermissionBulk] = full, full
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(formatACLPutLine(6, 1)))
	require.NoError(t, err)
	require.Equal(t, "1:200", summarizeItems(reply.Items))

	limiters[classRevokingText], limiters[classPermissionBulk] = full, batches
	reply, err = f.client.WriteBulkLines(t.Context(), []byte(formatACLPutLine(6, 1)+formatBulkLine("delete", 1)))
	require.NoError(t, err)
	require.Equal(t, "1:429 2:200", summarizeItems(reply.Items))
	f.expectProblem("POST /v1/bulk", strings.NewReader(formatACLPutLine(6, 1)), http.StatusTooManyRequests, "no capacity")
}
