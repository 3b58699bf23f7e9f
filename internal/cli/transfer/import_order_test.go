package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestInterleavedMembershipsShareRequests(t *testing.T) {
	var input strings.Builder
	for index := range maxBatchRecords {
		fmt.Fprintf(&input, `{"op":"put","id":"%d","version":1}
{"op":"set_acl","id":"%[1]d","version":1,"allow":["group:customer"]}
{"op":"add_member","group":"customer","principal":"user:%[1]d","version":1}
`, index)
	}
	var requestCount atomic.Int64
	api := bulkTransport(func([]byte) (string, time.Duration) {
		requestCount.Add(1)
		return appliedItem, 0
	}).newClient()
	_, err := importReader(t.Context(), api, strings.NewReader(input.String()), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.EqualValues(t, 3, requestCount.Load())
}

func TestPermissionChangesOfAllBatchesPassEditsThatStayRefused(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const batchCount = 100
		var permissionCount atomic.Int64
		startTime, options := time.Now(), newImportOptions(t, FormatNDJSON)
		api := lineTransport(func(line []byte) string {
			if bytes.Contains(line, []byte(`"put"`)) {
				return overloadedItem
			} else if !bytes.Contains(line, []byte(client.OpAwaitText)) && time.Since(startTime) == 0 {
				permissionCount.Add(1)
			}
			return appliedItem
		}).newClient()
		input := strings.Repeat(`{"op":"put","id":"t","version":2}
{"op":"set_acl","id":"t","version":2}
{"op":"remove_member","group":"agents","principal":"user:eve","version":1}
`, batchCount) + `{"op":"erase_org","version":1}`
		options.batchRecordLimit = 3
		summary, err := importReader(t.Context(), api, strings.NewReader(input), options)
		require.ErrorContains(t, err, "overloaded")
		require.EqualValues(t, 2*batchCount+1, permissionCount.Load())
		require.Zero(t, summary.RecordCount, "the checkpoint has passed a refused edit")
	})
}

func TestRefusedEditsStopTheInputAtTheMemoryLimit(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const bodyBytes = maxBatchBytes / 2
		input := strings.NewReader(strings.Repeat(`{"id":1,"body":"`+strings.Repeat("a", bodyBytes)+"\"}\n", 3*maxRefusedBytes/2/bodyBytes))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := importReader(ctx, lineTransport(func([]byte) string { return overloadedItem }).newClient(), input, newImportOptions(t, FormatNDJSON))
		require.ErrorContains(t, err, "overloaded")
		synctest.Wait()
		require.InDelta(t, maxRefusedBytes*9/8, input.Size()-int64(input.Len()), maxRefusedBytes/8)
	})
}

func TestACLOfARefusedPutIsCountedByItsFirstResult(t *testing.T) {
	items := []string{`{"status":429,"acl_result":"applied"}`, `{"status":200,"result":"duplicate","acl_result":"superseded"}`}
	api := lineTransport(func([]byte) (item string) {
		item, items = items[0], items[1:]
		return item
	}).newClient()
	summary, err := importReader(t.Context(), api, strings.NewReader(`{"id":1,"allow":["everyone"]}`), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.Equal(t, ImportSummary{RecordCount: 1, AppliedCount: 1, MayHaveWritten: true}, summary)
}

func TestGrantAwaitsAnInvalidEditOfAnEarlierBatch(t *testing.T) {
	for _, fields := range []string{`"title":"refused by the router"`, `"unknown":1`, "\"title\":\"\xff\""} {
		for grant, expected := range map[string]string{
			`{"op":"set_acl","id":"t"}`:       `{"op":"set_acl","org":"acme","id":"t","refused_edits":[{"version":2,`,
			`{"op":"add_member","group":"g"}`: `{"op":"await_text","org":"acme","id":"t","refused_edits":[{"version":2,`,
		} {
			mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
			options.batchRecordLimit, options.Concurrency, mock.getStatus = 1, 1, func(line string) int {
				if strings.Contains(line, `"put"`) {
					return http.StatusRequestEntityTooLarge
				}
				return http.StatusOK
			}
			_, err := importReader(t.Context(), mock.api, strings.NewReader(`{"id":"t","version":2,`+fields+"}\n"+formatDocuments(0, 3)+grant), options)
			require.NoError(t, err)
			require.Contains(t, strings.Join(mock.lines, "\n"), expected, fields)
		}
	}
}

func TestGrantAfterTooManyInvalidEditsEndsTheImport(t *testing.T) {
	mock := startMockBulk(t)
	input := strings.Repeat(`{"id":1,"a":1}`+"\n", maxInvalidEditCount+1) + `{"op":"set_acl","id":"t"}`
	_, err := importReader(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
	require.ErrorContains(t, err, "correct those first")
	require.Empty(t, mock.lines)
}

func TestTimeoutDuringARetryNamesTheRefusal(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		api := bulkTransport(func([]byte) (string, time.Duration) { return overloadedItem, 25 * time.Second }).newClient()
		_, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 1)), newImportOptions(t, FormatNDJSON))
		require.ErrorContains(t, err, "line 1: overloaded")
	})
}

func TestImportContinuesWhileEachRequestWritesALine(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var nextWriteTime time.Time
		api := lineTransport(func([]byte) string {
			if time.Now().Before(nextWriteTime) {
				return `{"status":503}`
			}
			nextWriteTime = time.Now().Add(retryTimeout / 2)
			return appliedItem
		}).newClient()
		_, err := importReader(t.Context(), api, strings.NewReader(formatDocuments(0, 10)), newImportOptions(t, FormatNDJSON))
		require.NoError(t, err)
	})
}

const overloadedItem = `{"status":429,"code":"overloaded"}`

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
