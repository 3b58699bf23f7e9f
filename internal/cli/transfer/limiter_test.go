package transfer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// slowLinkTransport answers in memory. A page or a bulk request takes 10 s times the number of those in flight.
type slowLinkTransport struct{ transferCount atomic.Int64 }

func (s *slowLinkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if request.URL.Path != "/v1/bulk" && request.URL.Path != "/v1/cuts/lines" {
		_, _ = response.WriteString(`{"cluster_id":"1","cursors":["3"],"sections":[` + strings.Repeat(`,{"cursors":["0"]}`, 8)[1:] + `]}`)
		return response.Result(), nil
	}
	s.transferCount.Add(1)
	defer s.transferCount.Add(-1)
	for range 100 {
		if !ctxtime.TrySleep(request.Context(), time.Duration(s.transferCount.Load())*100*time.Millisecond) {
			return nil, request.Context().Err()
		}
	}
	after, _ := strconv.Atoi(request.URL.Query().Get("cursor"))
	changes := "{}"
	if after >= 3 {
		changes = ""
	}
	_, _ = fmt.Fprintf(response, `{"items":[%s],"lines":[%s],"next":"%d","done":%t}`, appliedItem, changes, after+1, after >= 2)
	return response.Result(), nil
}

func newSlowLinkClient() *client.Client {
	return client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: new(slowLinkTransport)}))
}

func TestExportCompletesIfConcurrentPagesTimeOut(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		summary, err := Export(t.Context(), newSlowLinkClient(), io.Discard, ExportOptions{Concurrency: 8})
		require.NoError(t, err)
		require.EqualValues(t, 8*3, summary.ChangeCount)
	})
}

func TestImportCompletesIfConcurrentLargeDocumentsTimeOut(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var input strings.Builder
		for id := range 10 {
			_, _ = fmt.Fprintf(&input, `{"id":%d,"body":"%s"}`+"\n", id, strings.Repeat("a", maxBatchBytes/2))
		}
		options := newImportOptions(t, FormatNDJSON)
		options.Concurrency = 8
		summary, err := importReader(t.Context(), newSlowLinkClient(), strings.NewReader(input.String()), options)
		require.NoError(t, err)
		require.EqualValues(t, 10, summary.AppliedCount)
	})
}

// slowBodyReader yields 25 KB a second until ctx ends.
type slowBodyReader struct {
	ctx    context.Context
	source io.Reader
}

func (r slowBodyReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), 25_000)])
	if !ctxtime.TrySleep(r.ctx, time.Duration(count)*time.Second/25_000) {
		return 0, r.ctx.Err()
	}
	return count, err
}

// slowBodyTransport reads each request with slowBodyReader, and so returns a page of 8 MiB.
type slowBodyTransport struct{}

func (slowBodyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		if _, err := io.Copy(io.Discard, slowBodyReader{request.Context(), request.Body}); err != nil {
			return nil, err
		}
	}
	body := `{"cluster_id":"1","cursors":["0"],"sections":[{"cursors":["0"]}]}`
	switch request.URL.Path {
	case "/v1/bulk":
		body = `{"items":[` + appliedItem + `]}`
	case "/v1/cuts/lines":
		body = `{"lines":[{"body":"` + strings.Repeat("a", 8<<20) + `"}],"next":"1","done":true}`
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(slowBodyReader{request.Context(), strings.NewReader(body)})}, nil
}

func TestDocumentMayTakeMinutesToTransfer(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		api := client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: slowBodyTransport{}}))
		imported, err := importReader(t.Context(), api, strings.NewReader(`{"id":1,"body":"`+strings.Repeat("a", 7<<20)+`"}`), newImportOptions(t, FormatNDJSON))
		require.NoError(t, err)
		require.EqualValues(t, 1, imported.AppliedCount)
		exported, err := Export(t.Context(), api, io.Discard, ExportOptions{Concurrency: 1})
		require.NoError(t, err)
		require.Positive(t, exported.ChangeCount)
	})
}

func TestLoweredConcurrencyRecoversOrFailsOnce(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		limiter := newConcurrencyLimiter(newSlowLinkClient(), 8)
		// Each request takes a second, but does not end during the outage.
		measureRequests := func(outageDuration time.Duration) (time.Duration, error) {
			var requests errgroup.Group
			startTime := time.Now()
			for range 8 {
				requests.Go(func() error {
					return limiter.retryRequest(t.Context(), func(ctx context.Context) (bool, error) {
						ctxtime.TrySleep(ctx, max(outageDuration-time.Since(startTime), time.Second))
						return true, ctx.Err()
					})
				})
			}
			err := requests.Wait()
			return time.Since(startTime), err
		}
		duration, err := measureRequests(retryTimeout * 3 / 2)
		require.NoError(t, err)
		for range 4 {
			duration, err = measureRequests(0)
			require.NoError(t, err)
		}
		require.Equal(t, time.Second, duration)

		duration, err = measureRequests(time.Hour)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 2*retryTimeout, duration)
	})
}
