package router

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	for _, body := range []string{put + longPut, put + strings.Repeat("1\n", streamBufferBytes), put + formatBulkLine("reset_content", 1) + deletion} {
		f.expectProblem("POST /v1/bulk", strings.NewReader(body), http.StatusTooManyRequests, "no capacity")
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
