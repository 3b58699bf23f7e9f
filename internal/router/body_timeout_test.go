package router

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestBodyTimeoutIsRetryable(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	request := httptest.NewRequest(http.MethodPost, "/v1/bulk", iotest.ErrReader(os.ErrDeadlineExceeded))
	request.Header.Set("Authorization", "Bearer "+f.token)
	response := httptest.NewRecorder()
	f.server.ServeHTTP(response, request)
	require.Equal(t, http.StatusTooManyRequests, response.Code)
}
