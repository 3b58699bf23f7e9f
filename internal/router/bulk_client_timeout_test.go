package router

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// slowBulkTransport answers each bulk request as late as a router may, and refuses its lines after the first writtenLineCount.
type slowBulkTransport struct {
	writtenLineCount int
	// lineCounts has the number of lines of each request.
	lineCounts []int
}

func (s *slowBulkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	s.lineCounts = append(s.lineCounts, countLines(body))
	if !ctxtime.TrySleep(request.Context(), time.Until(getBulkTimeouts(time.Now(), len(body)).Deadline)+minErasureTimeout) {
		return nil, request.Context().Err()
	}
	response := client.BulkResponse{Items: make([]client.BulkItem, countLines(body))}
	for index := range response.Items {
		response.Items[index] = client.BulkItem{Line: index + 1, Status: http.StatusOK}
		if index >= s.writtenLineCount {
			response.Items[index].Status, response.Items[index].Code = http.StatusTooManyRequests, client.CodeOverloaded
		}
	}
	body, err = json.Marshal(response)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestDefaultClientFinishesBulkRequestThatReachesTheRoutersDeadline(t *testing.T) {
	put := client.Operation{Op: client.OpPut, Org: "acme", ID: "ticket", Version: 1, Body: strings.Repeat("a", 1<<20)}
	operations := append(slices.Repeat([]client.Operation{put}, 26), client.Operation{Op: client.OpSetACL, Org: "acme", ID: "secret", Version: 2})
	fakeclock.RunTest(t, func(t *testing.T) {
		transport, startTime := &slowBulkTransport{writtenLineCount: 20}, time.Now()
		sender := client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: transport}))
		defer sender.Close()
		response, err := sender.WriteBulk(t.Context(), operations)
		require.NoError(t, err)
		require.False(t, response.Errors)
		require.Equal(t, []int{27, 7}, transport.lineCounts, "only the refused lines are sent again")
		require.Less(t, time.Since(startTime), 250*time.Second)
	})
}
