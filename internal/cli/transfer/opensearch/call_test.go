package opensearch

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// mockTransport returns the status and the body of a response. It needs no socket, so that the tests' clock can be simulated.
type mockTransport func(*http.Request) (int, io.Reader)

func (m mockTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := m(request)
	return &http.Response{StatusCode: status, Body: io.NopCloser(body)}, nil
}

func newMockIndex(t *testing.T, transport mockTransport) *Index {
	http.DefaultClient.Transport = transport
	t.Cleanup(func() { http.DefaultClient.Transport = nil })
	return &Index{URL: &url.URL{Scheme: "http", Host: "opensearch.invalid"}, Name: "tickets"}
}

// slowReader returns one byte of text after each delay.
type slowReader struct {
	ctx   context.Context
	text  *strings.Reader
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	case <-time.After(r.delay):
		return r.text.Read(buffer[:1])
	}
}

func TestStalledResponseIsRepeatedAndSlowOneCompletes(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		delays := []time.Duration{time.Hour, 30 * time.Second}
		index := newMockIndex(t, func(request *http.Request) (int, io.Reader) {
			defer func() { delays = delays[1:] }()
			return http.StatusOK, slowReader{request.Context(), strings.NewReader(`"complete"`), delays[0]}
		})
		var output string
		require.NoError(t, index.callWithRetries(t.Context(), http.MethodGet, "_search", nil, nil, &output))
		require.Equal(t, "complete", output)
		require.Empty(t, delays)
	})
}
