package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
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

func TestRevocationFollowsAnyAmountOfRefusedRecords(t *testing.T) {
	const bodyBytes = maxBatchBytes / 2
	for item, expectedErr := range map[string]string{overloadedItem: "overloaded", `{"status":409,"code":"version_conflict"}`: ""} {
		fakeclock.RunTest(t, func(t *testing.T) {
			input := strings.Repeat(`{"id":1,"body":"`+strings.Repeat("a", bodyBytes)+"\"}\n", 5*maxRefusedBytes/4/bodyBytes) + `{"op":"set_acl","id":1}`
			var lastLines []string
			var mutex sync.Mutex
			api := lineTransport(func(line []byte) string {
				if len(line) > bodyBytes {
					return item
				}
				mutex.Lock()
				defer mutex.Unlock()
				lastLines = append(lastLines, string(bytes.TrimSpace(line)))
				return appliedItem
			}).newClient()
			ctx, cancel := context.WithTimeout(t.Context(), 2*retryTimeout)
			defer cancel()
			summary, err := importReader(ctx, api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
			if expectedErr == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedErr)
				require.Zero(t, summary.RecordCount, "the checkpoint has passed a refused edit")
			}
			require.GreaterOrEqual(t, len(lastLines), 2)
			require.Equal(t, `{"op":"put","org":"acme","id":"1"}`, lastLines[len(lastLines)-2])
			require.Contains(t, lastLines[len(lastLines)-1], `"set_acl"`)
		})
	}
}

func TestImportOfAnOpenPipeEndsAfterItsEditsAreAbandoned(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer func() { require.NoError(t, writer.Close()) }()
		startTime := time.Now()
		_, err := importReader(t.Context(), lineTransport(func([]byte) string { return overloadedItem }).newClient(),
			io.MultiReader(strings.NewReader(formatDocuments(0, 1000)), reader), newImportOptions(t, FormatNDJSON))
		require.ErrorContains(t, err, "overloaded")
		require.InDelta(t, 2*retryTimeout, time.Since(startTime), float64(retryTimeout/4))
	})
}

func TestLinesFollowAnEditThatReusesTheVersionOfARefusedOne(t *testing.T) {
	const refused, placeholder = `{"op":"put","id":"t","version":8,"body":"password"}`, `{"op":"put","org":"acme","id":"t"}`
	for _, later := range []string{
		`{"op":"put","id":"t","version":8,"acl":{"version":8,"allow":["everyone"]}}`,
		`{"op":"put","id":"t","version":8}` + "\n" + `{"op":"add_member","group":"everyone"}`,
	} {
		for batchRecordLimit := 1; batchRecordLimit <= 3; batchRecordLimit++ {
			fakeclock.RunTest(t, func(t *testing.T) {
				options, grantCount := newImportOptions(t, FormatNDJSON), 0
				options.batchRecordLimit, options.Concurrency = batchRecordLimit, 1
				var mutex sync.Mutex
				api := requestTransport(func(body string) (status int) {
					mutex.Lock()
					defer mutex.Unlock()
					// A router that sees both edits withholds the grant itself.
					if before, _, hasGrant := strings.Cut(body, "everyone"); hasGrant && !strings.Contains(before, "password") {
						grantCount++
						assert.Contains(t, before, placeholder, "%d records in a batch", batchRecordLimit)
					}
					if strings.Contains(body, `"put","org":"acme","id":"t","version"`) {
						return http.StatusTooManyRequests
					}
					return http.StatusOK
				}).newClient()
				_, err := importReader(t.Context(), api, strings.NewReader(refused+"\n"+later), options)
				require.Error(t, err)
				require.Positive(t, grantCount)
			})
		}
	}
}

// requestTransport returns the status of a whole request, whose lines are all applied if that is 200.
type requestTransport func(body string) (status int)

func (getStatus requestTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		body, err := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); err != nil {
			return nil, err
		} else if status := getStatus(string(body)); status != http.StatusOK {
			return &http.Response{StatusCode: status, Body: http.NoBody}, nil
		}
	}
	return lineTransport(func([]byte) string { return appliedItem }).RoundTrip(request)
}

func (getStatus requestTransport) newClient() *client.Client {
	return client.New([]string{"http://router"}, "token", client.WithoutRetries(), client.WithHTTPClient(&http.Client{Transport: getStatus}))
}

func TestEditFollowsAnACLThatFailsWithoutItsRefusedPut(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		options, lines := newImportOptions(t, FormatNDJSON), []string(nil)
		options.batchRecordLimit = 1
		api := lineTransport(func(line []byte) string {
			if bytes.Contains(line, []byte("set_acl")) {
				return `{"status":409,"code":"version_conflict"}`
			} else if bytes.Contains(line, []byte(`"acl"`)) {
				return `{"status":503}`
			}
			lines = append(lines, string(bytes.TrimSpace(line)))
			return appliedItem
		}).newClient()
		_, err := importReader(t.Context(), api, strings.NewReader(`{"id":"t","version":8,"acl":{"version":7}}`+"\n"+`{"id":"t","version":9}`), options)
		require.Error(t, err)
		require.Equal(t, []string{`{"op":"put","org":"acme","id":"t"}`, `{"op":"put","org":"acme","id":"t","version":9}`}, lines)
	})
}

func TestSecondRequestOfABatchFollowsTheFailureInItsFirst(t *testing.T) {
	mock := startMockBulk(t)
	mock.getStatus = func(line string) int {
		if strings.Contains(line, "refused by the router") {
			return http.StatusBadRequest
		}
		return http.StatusOK
	}
	// The refused_edits of the set_acl lines enlarge the batch beyond one request.
	const pairCount = 900
	pair := `{"op":"put","org":"acme","id":"%d","version":1,"body":"` + strings.Repeat("a", maxBatchBytes/pairCount-120) + `"}` + "\n" + `{"op":"set_acl","org":"acme","id":"%[1]d"}` + "\n"
	input := `{"id":"t","body":"refused by the router"}` + "\n"
	for index := range pairCount {
		input += fmt.Sprintf(pair, index)
	}
	require.Less(t, len(input), maxBatchBytes-1000)
	_, err := importReader(t.Context(), mock.api, strings.NewReader(input+`{"op":"add_member","group":"g"}`), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.Equal(t, `{"op":"put","org":"acme","id":"t"}`, mock.lines[len(mock.lines)-2])
}

func TestImportReplacesNothingButACheckpoint(t *testing.T) {
	for name, create := range map[string]func(path string) error{
		"FIFO":       func(path string) error { return unix.Mkfifo(path, 0o600) },
		"directory":  func(path string) error { return os.Mkdir(path, 0o700) },
		"other file": func(path string) error { return os.WriteFile(path, []byte("notes"), 0o600) },
	} {
		options := newImportOptions(t, FormatNDJSON)
		require.NoError(t, create(options.CheckpointPath))
		_, err := importReader(t.Context(), startMockBulk(t).api, strings.NewReader(formatDocuments(0, 1)), options)
		require.ErrorContains(t, err, "is not the checkpoint of an import", name)
		_, err = os.Stat(options.CheckpointPath)
		require.NoError(t, err, name)
	}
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

func TestPlaceholderOfAFailedRecordPrecedesItsDependents(t *testing.T) {
	const document, allDocuments, org = `{"op":"put","org":"acme","id":"t"}`, `{"op":"put","org":"acme"}`, `{"op":"","org":"acme"}`
	mapping, err := opensearch.ParseMapping([]string{"subject=title"})
	require.NoError(t, err)
	for failed, placeholder := range map[string]string{
		`{"id":"t","title":"refused"}`:                 document,
		`{"id":"t","unknown":1}`:                       document,
		"{\"id\":\"t\",\"title\":\"\xff\"}":            document,
		`{"id":"t","body":"C:\Users"}`:                 document,
		`{"_id":"t","_source":{"subject":{"a":1}}}`:    document,
		`{"attributes":{"a":NaN},"id":"t"}`:            allDocuments,
		`{"op":"delete","id":"t","\u0072efused":true}`: document,
		`{"version":2,"gro`:                            org,
		`{"id":17`:                                     allDocuments,
		`{"id":"a","id":"t"}`:                          allDocuments,
		`{"id":"a","body":"{"id":"t"}`:                 allDocuments,
		`{"title":"refused","allow":[]}`:               allDocuments,
		`{"op":"put","ACL":{}}`:                        allDocuments,
		`{"op":"delete","id":""}`:                      allDocuments,
		`{"id":1.5}`:                                   allDocuments,
		`{"id":"\ud800"}`:                              allDocuments,
		`{"alow":[]}`:                                  org,
		`{"op":"set_attributes","attributes":{}}`:      allDocuments,
		`{"id":"a"}{"id":"t"}`:                         allDocuments,
		`{"op":"PUT","id":"t","title":"refused"}`:      org,
		`{"group":"g","principal":"user:u"}`:           org,
		`{"op":"remove_member","group":"refused"}`:     org,
		`{"id":"t","title":"a "b"","op":"add_member"}`: org,
	} {
		for _, grant := range []string{`{"op":"set_acl","org":"acme","id":"t"}`, `{"op":"add_member","org":"acme","group":"g"}`, `{"op":"put","org":"acme","id":"t","version":3,"acl":null}`} {
			mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
			options.Mapping, options.batchRecordLimit, mock.getStatus = mapping, 1, func(line string) int {
				if strings.Contains(line, "refused") {
					return http.StatusRequestEntityTooLarge
				}
				return http.StatusOK
			}
			_, err := importReader(t.Context(), mock.api, newPipe(failed+"\n"+grant), options)
			require.NoError(t, err)
			require.Equal(t, []string{placeholder, grant}, mock.lines, failed)
		}
	}
}

// linesWithoutDocument are invalid, and could concern any document.
var linesWithoutDocument = []string{
	`{"title":"a"}`, `{"id":1.5}`, `{"id":"` + strings.Repeat("a", 257) + `"}`, `{"op":"delete","id":""}`, `{"op":"set_acl"}`,
	`{"allow":["group:legal"],"id":"t-`, `{"attributes":{"a":NaN},"id":"t"}`, `{"org":"` + strings.Repeat("a", 257) + `","id":"t"}`, `[{"id":"t"}]`, "\x1b[2J",
}

func TestNoPutOfAPipePassesALineWithoutDocument(t *testing.T) {
	for _, failed := range linesWithoutDocument[:7] {
		for _, isResumed := range []bool{false, true} {
			mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
			input := failed + "\n" + `{"id":"t","version":3,"acl":{"version":3}}`
			if isResumed {
				options.batchRecordLimit, mock.getStatus = 1, func(string) int { return http.StatusUnauthorized }
				_, err := importReader(t.Context(), mock.api, newPipe(input), options)
				require.Error(t, err)
				mock = startMockBulk(t)
				options.batchRecordLimit, options.Resume = 0, true
			}
			summary, err := importReader(t.Context(), mock.api, newPipe(input), options)
			require.NoError(t, err)
			require.Len(t, mock.lines, 2, failed)
			require.Regexp(t, `^{"op":"(put)?","org":"acme"}$`, mock.lines[0], failed)
			require.Equal(t, isResumed, summary.ResumedCount == 1, failed)
			require.EqualValues(t, 1, summary.RefusedCount, failed)
		}
	}
}

func TestLineWithoutDocumentInAFilePreventsEveryWrite(t *testing.T) {
	valid := strings.Repeat(`{"org":"acme","id":"a"}`+"\n", maxBatchRecords+1)
	for _, failed := range linesWithoutDocument {
		mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
		if strings.Contains(failed, `"org"`) {
			options.Org = ""
		}
		inputs := []Input{{"a", newPipe(valid)}, {"b", strings.NewReader(valid + failed + "\n" + valid)}}
		summary, err := Import(t.Context(), mock.api, inputs, options)
		require.ErrorIs(t, err, ErrInvalidRows, failed)
		require.Empty(t, mock.lines)
		require.EqualValues(t, 1, summary.RefusedCount)
		require.Equal(t, "b: line 2002", summary.FirstRefusals[0].FormatLocation())
		refused, err := os.ReadFile(options.RefusedPath)
		require.NoError(t, err)
		require.NotContains(t, string(refused), "\x1b")
	}
}

func TestWithheldRecordIsCountedButNotListed(t *testing.T) {
	api := lineTransport(func([]byte) string { return `{"status":424,"code":"withheld","closed":true}` }).newClient()
	summary, err := importReader(t.Context(), api, strings.NewReader(`{"id":"t","unknown":1}`+"\n"+`{"op":"set_acl","id":"t"}`), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.Len(t, summary.FirstRefusals, 1)
	summary.FirstRefusals = nil
	require.Equal(t, ImportSummary{RecordCount: 2, RefusedCount: 1, WithheldCount: 1, MayHaveWritten: true}, summary)
}

func TestNoLinePassesAnEditThatCannotBeAwaited(t *testing.T) {
	for _, edit := range []string{`{"op":"put","id":"t","version":"x"}`, `{"op":"put","id":"t","version":2,"ACL":{}}`, `{"op":"put","id":"t","version":2,"deny":[]}`} {
		fakeclock.RunTest(t, func(t *testing.T) {
			options := newImportOptions(t, FormatNDJSON)
			options.batchRecordLimit = 1
			api := lineTransport(func(line []byte) string {
				assert.Contains(t, string(line), `"put"`, edit)
				return overloadedItem
			}).newClient()
			_, err := importReader(t.Context(), api, strings.NewReader(edit+"\n"+`{"op":"add_member","group":"g"}`), options)
			require.ErrorContains(t, err, "overloaded")
		})
	}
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
