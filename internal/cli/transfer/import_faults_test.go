package transfer

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const appliedItem = `{"status":200,"result":"applied"}`

// bulkTransport answers in memory. It returns the item for every line of body, and the duration of the request.
type bulkTransport func(body []byte) (item string, duration time.Duration)

func (handle bulkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if request.Method == http.MethodGet {
		_, _ = response.WriteString(`{"cluster_id":"1"}`)
		return response.Result(), nil
	}
	body, _ := io.ReadAll(request.Body)
	item, duration := handle(body)
	if !ctxtime.TrySleep(request.Context(), duration) {
		return nil, request.Context().Err()
	}
	_, _ = response.WriteString(`{"items":[` + item + strings.Repeat(","+item, bytes.Count(body, []byte("\n"))-1) + "]}")
	return response.Result(), nil
}

func (handle bulkTransport) newClient() *client.Client {
	return client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: handle}))
}

func TestImportEndsAMinuteAfterTheRoutersStopResponding(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		api, startTime := bulkTransport(func([]byte) (string, time.Duration) { return appliedItem, time.Hour }).newClient(), time.Now()
		summary, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 1)), newImportOptions(t, FormatNDJSON))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, retryTimeout, time.Since(startTime))
		require.True(t, summary.MayHaveWritten)
	})
}

func TestImportCompletesOverASlowLink(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		api := bulkTransport(func(body []byte) (string, time.Duration) {
			if len(body) > maxBatchBytes {
				t.Errorf("a request has %d bytes", len(body))
			}
			return appliedItem, time.Duration(len(body)) * time.Second / (8 << 10)
		}).newClient()
		options := newImportOptions(t, FormatNDJSON)
		options.Allow = slices.Repeat([]string{"user:" + strings.Repeat("a", 200)}, 100)
		summary, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 200)), options)
		require.NoError(t, err)
		require.EqualValues(t, 200, summary.AppliedCount)
	})
}

func TestSupersededContentIsCountedAlthoughItsACLApplies(t *testing.T) {
	api := bulkTransport(func([]byte) (string, time.Duration) {
		return `{"status":200,"result":"superseded","acl_result":"applied"}`, 0
	}).newClient()
	summary, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 1)), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.SupersededCount)
}

func TestImportFromAnOpenPipe(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var requestCount atomic.Int64
		api := bulkTransport(func([]byte) (string, time.Duration) {
			requestCount.Add(1)
			return appliedItem, 0
		}).newClient()
		reader, writer := io.Pipe()
		defer func() { _ = writer.Close() }()
		options, result := newImportOptions(t, FormatNDJSON), make(chan error, 1)
		go func() {
			_, err := importReader(t.Context(), api, reader, options)
			result <- err
		}()
		_, _ = io.WriteString(writer, formatDocuments(0, 1))
		time.Sleep(2 * maxBatchDelay)
		require.EqualValues(t, 1, requestCount.Load())

		overlapping := newImportOptions(t, FormatNDJSON)
		overlapping.RefusedPath = options.RefusedPath
		_, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 1)), overlapping)
		require.ErrorIs(t, err, ErrStateInUse)

		require.NoError(t, writer.Close())
		require.NoError(t, <-result)
		lockPaths, err := filepath.Glob(filepath.Join(filepath.Dir(options.RefusedPath), "*.lock"))
		require.NoError(t, err)
		require.Empty(t, lockPaths)
	})
}
