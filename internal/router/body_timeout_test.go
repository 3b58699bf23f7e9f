package router

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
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

// stalledReader times out once. Like a connection with a new deadline, it could then be read again.
type stalledReader struct{ hasTimedOut bool }

func (r *stalledReader) Read([]byte) (int, error) {
	if r.hasTimedOut {
		return 0, io.EOF
	}
	r.hasTimedOut = true
	return 0, os.ErrDeadlineExceeded
}

func TestBulkBodyGetsNoSecondTimeout(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	for _, prefix := range []string{`{"version": 1`, `{"op":"delete","org":"acme","id":"t1","version":1}` + strings.Repeat(" ", peekBytes)} {
		request := httptest.NewRequest(http.MethodPost, "/v1/bulk", io.MultiReader(strings.NewReader(prefix), &stalledReader{}))
		request.Header.Set("Authorization", "Bearer "+f.token)
		response := httptest.NewRecorder()
		f.server.ServeHTTP(response, request)
		require.Equal(t, http.StatusTooManyRequests, response.Code)
	}
}
