package router

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/load/admission"
)

func TestOtherAdminRequestsCannotRefuseRollback(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.server.limiters[classAdmin] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
	f.expectProblem("POST /v1/compare", strings.NewReader("?"), http.StatusTooManyRequests, "no capacity")
	// An admitted request ends at its malformed body.
	for _, target := range []string{"GET /v1/route", "POST /v1/rollback", "DELETE /v1/tokens/t"} {
		reply, text := f.sendRequest(target, strings.NewReader("?"))
		require.Equal(t, http.StatusBadRequest, reply.StatusCode, "%s: %s", target, text)
	}
}
