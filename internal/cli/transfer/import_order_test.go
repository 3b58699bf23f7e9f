package transfer

import (
	"bytes"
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

func TestLineWaitsForAnEarlierBatchWithItsDocument(t *testing.T) {
	const redaction = `{"body":"redacted","attributes":{"id":"a"},"op":"put","id":"\u0074","version":2}` + "\n"
	for id, expectedDelay := range map[string]time.Duration{"t": time.Second, "other": 0} {
		fakeclock.RunTest(t, func(t *testing.T) {
			startTime, grantDelay := time.Now(), time.Duration(-1)
			api := bulkTransport(func(body []byte) (string, time.Duration) {
				if bytes.Contains(body, []byte("set_acl")) {
					grantDelay = time.Since(startTime)
				} else if bytes.Contains(body, []byte("redacted")) {
					return appliedItem, time.Second
				}
				return appliedItem, 0
			}).newClient()
			input := redaction + formatDocuments(0, 2*maxBatchRecords) + `{"op":"set_acl","id":"` + id + `","version":2,"allow":["everyone"]}`
			_, err := importReader(t.Context(), api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
			require.NoError(t, err)
			require.Equal(t, expectedDelay, grantDelay, id)
		})
	}
}

func TestNewMemberWaitsForAnACLThatMayBeRefusedWithItsEdit(t *testing.T) {
	for row, expectedDelay := range map[struct{ id, org string }]time.Duration{{"t", "acme"}: time.Second, {"other", "acme"}: 0, {"t", "other"}: 0} {
		fakeclock.RunTest(t, func(t *testing.T) {
			startTime, memberDelay := time.Now(), time.Duration(-1)
			api := bulkTransport(func(body []byte) (string, time.Duration) {
				if bytes.Contains(body, []byte("add_member")) {
					memberDelay = time.Since(startTime)
				}
				return appliedItem, time.Second
			}).newClient()
			input := `{"op":"put","org":"acme","id":"` + row.id + `","version":2,"body":"edited"}
{"op":"set_acl","org":"acme","id":"t","version":2,"allow":["group:legal"]}
{"op":"add_member","org":"` + row.org + `","group":"agents","principal":"user:eve","version":1}`
			options := newImportOptions(t, FormatNDJSON)
			options.Org = ""
			_, err := importReader(t.Context(), api, strings.NewReader(input), options)
			require.NoError(t, err)
			require.Equal(t, expectedDelay, memberDelay, row)
		})
	}
}

func TestNewMemberWaitsForARefusedEditWhoseACLHasApplied(t *testing.T) {
	for _, fillerCount := range []int{0, maxBatchRecords} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var isMemberSent atomic.Bool
			api := lineTransport(func(line []byte) string {
				if bytes.Contains(line, []byte("redacted")) {
					return `{"status":429,"code":"overloaded"}`
				} else if bytes.Contains(line, []byte("add_member")) {
					isMemberSent.Store(true)
				}
				return appliedItem
			}).newClient()
			input := `{"op":"put","id":"t","version":2,"body":"redacted"}
{"op":"set_acl","id":"t","version":2,"allow":["group:agents"]}
` + formatDocuments(0, fillerCount) + `{"op":"add_member","group":"agents","principal":"user:eve","version":1}`
			_, err := importReader(t.Context(), api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
			require.ErrorContains(t, err, "overloaded")
			require.False(t, isMemberSent.Load(), fillerCount)
		})
	}
}

// lineTransport returns the bulk item of each line.
type lineTransport func(line []byte) (item string)

func (handle lineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return bulkTransport(nil).RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	var items []string
	for line := range bytes.Lines(body) {
		items = append(items, handle(line))
	}
	response := httptest.NewRecorder()
	_, _ = response.WriteString(`{"items":[` + strings.Join(items, ",") + "]}")
	return response.Result(), nil
}

func (handle lineTransport) newClient() *client.Client {
	return client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: handle}))
}

func TestImportFailsAcrossARecovery(t *testing.T) {
	mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
	mock.historyID, mock.getStatus = "1-0", func(string) int {
		mock.historyID = "1-1"
		return http.StatusOK
	}
	for _, options.Resume = range []bool{false, true} {
		_, err := importReader(t.Context(), mock.api, strings.NewReader(formatDocuments(0, 1)), options)
		require.ErrorIs(t, err, ErrClusterRecovered)
	}
	options.Resume = false
	_, err := importReader(t.Context(), mock.api, strings.NewReader(formatDocuments(0, 1)), options)
	require.NoError(t, err)
	require.Len(t, mock.lines, 2)
}

func TestImportRequestsAreOrdered(t *testing.T) {
	router := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.Header.Get("Genswitch-Ordered") != "true" {
			writer.WriteHeader(http.StatusBadRequest)
		}
		_, _ = writer.Write([]byte(`{"items":[{"status":200}]}`))
	})
	_, err := importReader(t.Context(), router, strings.NewReader(formatDocuments(0, 1)), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
}
