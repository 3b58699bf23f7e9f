package transfer

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// serveCut serves one section, whose cursor lists the calls that have led to it.
func serveCut(writer http.ResponseWriter, request *http.Request) {
	var body client.AdvanceCutRequest
	switch _ = json.NewDecoder(request.Body).Decode(&body); request.URL.Path {
	case "/v1/cuts":
		_, _ = fmt.Fprint(writer, `{"cluster_id":"c","cut_id":"1","sections":[{"cursors":["begin"]}]}`)
	case "/v1/cuts/lines":
		_, _ = fmt.Fprintf(writer, `{"lines":[{"cursor":%q}],"next":"%[1]s read","done":true}`, request.URL.Query().Get("cursor"))
	case "/v1/cuts/advance":
		_, _ = fmt.Fprintf(writer, `{"cursors":["%s advance"]}`, body.Cursors[0])
	}
}

func TestExportContinuesAfterExpiredCursor(t *testing.T) {
	var output strings.Builder
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if cursor := request.URL.Query().Get("cursor"); cursor == "begin read advance" {
			_, _ = fmt.Fprintf(writer, `{"next":%q,"expired":true}`, cursor)
		} else {
			serveCut(writer, request)
		}
	})
	summary, err := Export(t.Context(), api, &output, ExportOptions{})
	require.NoError(t, err)
	require.Equal(t, "1.c", summary.Position)
	require.Equal(t, []string{`{"cursor":"begin"}`, `{"cursor":"begin read advance advance"}`}, strings.Split(output.String(), "\n")[1:3])
}

func TestExportFailsInsteadOfLooping(t *testing.T) {
	for page, expected := range map[string]string{
		`{"next":"begin","expired":true}`:                      "did not catch up",
		`{"next":"begin"}`:                                     "does not advance",
		`{"status":503,"code":"restoring","detail":"of acme"}`: "of acme",
	} {
		api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			if !request.URL.Query().Has("cursor") {
				serveCut(writer, request)
				return
			}
			if strings.Contains(page, "503") {
				writer.Header().Set("Content-Type", "application/problem+json")
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = fmt.Fprint(writer, page)
		})
		_, err := Export(t.Context(), api, io.Discard, ExportOptions{CatchUpTimeout: time.Millisecond})
		require.ErrorContains(t, err, expected)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	}
}

// slowPageTransport is serveCut in memory, with a duration for each of the first pages.
type slowPageTransport struct {
	pageDurations []time.Duration
	advanceCount  int
}

func (s *slowPageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/cuts/advance" {
		s.advanceCount++
	} else if request.URL.Path == "/v1/cuts/lines" && len(s.pageDurations) > 0 {
		time.Sleep(s.pageDurations[0])
		s.pageDurations = s.pageDurations[1:]
	}
	response := httptest.NewRecorder()
	serveCut(response, request)
	return response.Result(), nil
}

func TestDraftIsRepeatedOnlyWhileItHalvesTheRemainder(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		transport := &slowPageTransport{pageDurations: []time.Duration{50 * time.Second, 20 * time.Second, 15 * time.Second, 15 * time.Second}}
		api := client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: transport}))
		_, err := Export(t.Context(), api, io.Discard, ExportOptions{})
		require.NoError(t, err)
		require.Equal(t, 3, transport.advanceCount, "two drafts and the final advance")
	})
}

func TestExportRetriesItsFirstRequest(t *testing.T) {
	var requestCount atomic.Int64
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 2 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		serveCut(writer, request)
	})
	summary, err := Export(t.Context(), api, io.Discard, ExportOptions{})
	require.NoError(t, err)
	require.Equal(t, "1.c", summary.Position)
}

// brokenPageTransport is serveCut in memory. A page of the default size breaks off, the first or each one.
type brokenPageTransport struct {
	isEarlierRouter bool
	pageSizes       []string
}

func (s *brokenPageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, size := httptest.NewRecorder(), request.URL.Query().Get("max_bytes")
	if request.URL.Path == "/v1/cuts/lines" {
		s.pageSizes = append(s.pageSizes, size)
		if size == "" && (!s.isEarlierRouter || len(s.pageSizes) == 1) {
			time.Sleep(26 * time.Second)
			return nil, io.ErrUnexpectedEOF
		} else if size != "" && s.isEarlierRouter {
			response.Header().Set("Content-Type", "application/problem+json")
			response.WriteHeader(http.StatusBadRequest)
			_, _ = fmt.Fprint(response, `{"status":400,"code":"invalid_request"}`)
			return response.Result(), nil
		}
	}
	serveCut(response, request)
	return response.Result(), nil
}

func TestExportRequestsSmallPagesAfterASlowOneBreaksOff(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		for isEarlierRouter, expectedSizes := range map[bool][]string{false: {"", "32768", "65536"}, true: {"", "32768", ""}} {
			transport := &brokenPageTransport{isEarlierRouter: isEarlierRouter}
			api := client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: transport}))
			_, err := Export(t.Context(), api, io.Discard, ExportOptions{})
			require.NoError(t, err)
			require.Equal(t, expectedSizes, transport.pageSizes[:3])
		}
	})
}
