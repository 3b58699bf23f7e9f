package router

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

func startFixtureWithoutClass(t *testing.T, class requestClass) *fixture {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil }})
	f.server.limiters[class] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
	return f
}

func TestPermissionChangesPassTheRefusedPutsOfTheirRequest(t *testing.T) {
	f := startFixtureWithoutClass(t, classBulk)
	put, deletion := formatBulkLine("put", 1), formatBulkLine("delete", 2)
	longPut := `{"attributes":{"op":"delete"},"op":"put","org":"o","id":"d","version":1,"body":"` + strings.Repeat("x", 2*streamBufferBytes) + "\"}\n"
	wideACL := `{"deny":[` + strings.Repeat(`"user:u",`, 9000) + `"everyone"],"op":"set_acl","org":"o","id":"d","version":1}`
	for body, expected := range map[string]string{
		put + deletion: "1:429 2:200",
		"\uFEFF" + longPut + "\r\n" + deletion + longPut + " ": "1:429 3:200 4:429",
		put + wideACL + "\n" + strings.TrimSpace(put):          "1:429 2:200 3:429",
	} {
		reply, err := f.client.WriteBulkLines(t.Context(), []byte(body))
		require.NoError(t, err)
		require.Equal(t, expected, summarizeItems(reply.Items))
	}
	for _, body := range []string{put + longPut, put + strings.Repeat("1\n", streamBufferBytes)} {
		f.expectProblem("POST /v1/bulk", strings.NewReader(body), http.StatusTooManyRequests, "no capacity")
	}
}

// startRecordingFixture has a node that refuses edits, and omits the optional ACLs of version 1.
// takeOperations returns what it has applied since the last call.
func startRecordingFixture(t *testing.T) (f *fixture, takeOperations func() []string) {
	var applied []string
	node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		reply, err := refuseAllButPermissions(request)
		for i, result := range reply.GetResults() {
			if o := request.Operations[i]; slices.Contains(request.OptionalIndexes, uint32(i)) && o.Acl.Version == 1 {
				result.Outcome = pb.Outcome_OUTCOME_OMITTED
			} else {
				awaited := map[bool]int64{}
				for _, edit := range o.RefusedEdits {
					awaited[edit.IsAttributeUpdate] = edit.Version
				}
				applied = append(applied, fmt.Sprintf("%s %s %d, awaiting %d and %d", operationNames[o.Kind], o.Id, result.Version, awaited[false], awaited[true]))
			}
		}
		return reply, err
	}}
	return startFixture(t, node), func() (operations []string) {
		node.runLocked(func() { operations, applied = applied, nil })
		return operations
	}
}

func formatACLPutLine(id string, aclVersion, textBytes int) string {
	return fmt.Sprintf(`{"body":%q,"op":"put","org":"o","id":%q,"version":7,"acl":{"version":%d,"allow":null}}`+"\n", strings.Repeat("x", textBytes), id, aclVersion)
}

func TestACLOfARefusedPutIsWrittenWhateverPrecedesIt(t *testing.T) {
	t.Parallel()
	f, takeOperations := startRecordingFixture(t)
	// The body is twice as large as the memory of its class.
	f.server.limiters[classRefusedEdit] = admission.NewLimiter(admission.Config{Capacity: admission.Usage{RequestCount: 8, ByteCount: 1 << 20}})
	_, err := f.server.limiters[classRefusedEdit].Acquire(t.Context(), "o", 1)
	require.NoError(t, err)
	for _, refuser := range []string{"node", "router"} {
		reply, err := f.client.WriteBulkLines(t.Context(), []byte("\uFEFF"+formatACLPutLine("large", 2, 2<<20)+formatACLPutLine("unchanged", 1, 9)+formatACLPutLine("small", 2, 9)))
		require.NoError(t, err, refuser)
		require.Equal(t, "1:429 2:429 3:429", summarizeItems(reply.Items))
		require.Equal(t, []string{"applied", "", "applied"}, []string{reply.Items[0].ACLResult, reply.Items[1].ACLResult, reply.Items[2].ACLResult})
		require.Equal(t, []string{"set_acl large 2, awaiting 7 and 0", "set_acl small 2, awaiting 7 and 0"}, slices.Sorted(slices.Values(takeOperations())))

		for aclVersion, expected := range map[int64]string{1: "", 2: "applied"} {
			_, err = f.client.PutDocument(t.Context(), "o", "d", client.Document{Version: 7, Body: strings.Repeat("x", 2<<20), ACL: &client.ACL{Version: aclVersion}})
			var refusal *client.Error
			require.ErrorAs(t, err, &refusal)
			require.Equal(t, []any{http.StatusTooManyRequests, expected, true}, []any{refusal.Status, refusal.ACLResult, refusal.RetryAfter > 0}, refuser)
		}
		require.Equal(t, []string{"set_acl d 2, awaiting 7 and 0"}, takeOperations())
		full := admission.NewLimiter(admission.Config{Refusal: "no capacity"})
		f.server.limiters[classBulk], f.server.limiters[classEdit] = full, full
	}
	f.expectProblem("POST /v1/bulk", strings.NewReader(formatACLPutLine("unchanged", 1, 9)), http.StatusTooManyRequests, "no capacity")
	f.expectProblem("POST /v1/bulk", io.MultiReader(strings.NewReader(formatACLPutLine("d", 2, maxBulkBodyBytes))), http.StatusRequestEntityTooLarge, "limit")
}

func TestGrantAwaitsTheRefusedEditBeforeIt(t *testing.T) {
	t.Parallel()
	f, takeOperations := startRecordingFixture(t)
	f.server.limiters[classBulk] = admission.NewLimiter(admission.Config{})
	const membership = `{"op":"add\u005fmember","org":"o","group":"g","principal":"user:u","version":1}` + "\n"
	put, update, acl, window := formatBulkLine("put", 7), formatBulkLine("set_attributes", 8), formatBulkLine("set_acl", 3), strings.Repeat(unrelatedInvalidLine, maxWindowLines)
	update = strings.Replace(update, "}", `,"attributes":{"a":1}}`, 1)
	awaitingACL, hiddenText := []string{"set_acl d 3, awaiting 7 and 0"}, []string{"await_text d 0, awaiting 7 and 0", "add_member g 1, awaiting 0 and 0"}
	for body, expected := range map[string][]string{
		put + acl:                                awaitingACL,
		put + window + acl:                       awaitingACL,
		put + update + acl:                       {"set_acl d 3, awaiting 7 and 8"},
		put + membership:                         hiddenText,
		put + window + membership:                hiddenText,
		acl + membership + put:                   {"set_acl d 3, awaiting 0 and 0", hiddenText[1]},
		formatACLPutLine("d", 1, 9) + membership: append([]string{"set_acl d 1, awaiting 7 and 0"}, hiddenText...),
	} {
		_, err := f.client.WriteBulkLines(t.Context(), []byte(body))
		require.NoError(t, err)
		require.Equal(t, expected, takeOperations(), "%.300s", body)
	}
}

func TestRevocationsBehindARefusedPutLeaveTheClassOfRefusedImports(t *testing.T) {
	f := startFixtureWithoutClass(t, classBulk)
	// Refused imports leave 1 MiB, which is less than the lines below need.
	f.server.limiters[classRefusedEdit] = admission.NewLimiter(admission.Config{Refusal: "no capacity", Capacity: admission.Usage{RequestCount: 8, ByteCount: 16 << 20}})
	_, err := f.server.limiters[classRefusedEdit].Acquire(t.Context(), "o", 11<<20)
	require.NoError(t, err)
	for _, body := range []string{
		formatBulkLine("put", 1) + strings.Repeat(formatBulkLine("delete", 2), 30_000),
		strings.Repeat(formatBulkLine("put", 1), 4000) + strings.TrimSpace(formatBulkLine("delete", 2)),
	} {
		reply, err := f.client.WriteBulkLines(t.Context(), []byte(body))
		require.NoError(t, err)
		require.Equal(t, []int{http.StatusTooManyRequests, http.StatusOK}, []int{reply.Items[0].Status, reply.Items[len(reply.Items)-1].Status})
	}
}

func TestSmallChunkedRevocationNeedsNoBulkCapacity(t *testing.T) {
	f := startFixtureWithoutClass(t, classPermissionBulk)
	reply, text := f.sendRequest("POST /v1/bulk", io.MultiReader(strings.NewReader(formatBulkLine("delete", 1))))
	require.Equal(t, http.StatusOK, reply.StatusCode, text)
	f.expectProblem("POST /v1/bulk", io.MultiReader(strings.NewReader(strings.Repeat(formatBulkLine("delete", 1), 2000))), http.StatusTooManyRequests, "no capacity")
}

func TestRefusedBatchOfPermissionChangesLowersNoLimit(t *testing.T) {
	limiter := admission.NewLimiter(admission.Config{Capacity: admission.Usage{RequestCount: 32}})
	for i := range 10 {
		ticket, err := limiter.Acquire(t.Context(), "o", 0)
		if require.NoError(t, err); i%2 == 1 {
			x := &exchange{ticket: ticket, class: classPermissionBulk}
			x.reportRefusal()
			x.releaseTicket()
		}
	}
}
