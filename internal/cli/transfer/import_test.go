package transfer

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func formatDocuments(start, end int) string {
	var lines strings.Builder
	for index := start; index < end; index++ {
		fmt.Fprintf(&lines, `{"id":"%d"}`+"\n", index)
	}
	return lines.String()
}

func hasID(line string, index int) bool {
	return strings.Contains(line, fmt.Sprintf(`"id":"%d"`, index))
}

func TestResumedImportWritesAndRefusesEachRecordOnce(t *testing.T) {
	const recordCount = 4 * maxBatchRecords
	input := formatDocuments(0, 5) + `{"id":"5","unknown":"` + "\u2028<b>=1+1\"}\n" + formatDocuments(6, recordCount-1) + `{"id":"last","unknown":1}` + "\n"
	options := newImportOptions(t, FormatNDJSON)
	options.Resume = true
	failing := startMockBulk(t)
	failing.getStatus = func(line string) int {
		if hasID(line, maxBatchRecords+1) {
			return http.StatusUnauthorized
		}
		return http.StatusOK
	}
	summary, err := importReader(t.Context(), failing.api, strings.NewReader(input), options)
	if err == nil || summary.RecordCount != maxBatchRecords {
		t.Fatalf("summary is %+v with error %v, expected a failure after the first batch", summary, err)
	}

	mock := startMockBulk(t)
	otherOptions := options
	otherOptions.Org = "other"
	_, err = importReader(t.Context(), mock.api, strings.NewReader(input), otherOptions)
	requireErrorText(t, err, "differ from those of the checkpoint")

	summary, err = importReader(t.Context(), mock.api, strings.NewReader(input), options)
	require.NoError(t, err)
	mock.lines = slices.DeleteFunc(mock.lines, func(line string) bool { return !strings.Contains(line, "version") }) // placeholders
	if summary.ResumedCount != maxBatchRecords || summary.AppliedCount != recordCount-2 || len(mock.lines) != recordCount-maxBatchRecords-1 {
		t.Errorf("summary is %+v after %d writes", summary, len(mock.lines))
	}
	refused, err := os.ReadFile(options.RefusedPath)
	require.NoError(t, err)
	if lines := strings.Split(string(refused), "\n"); len(lines) != 3 || !strings.HasSuffix(lines[0], `\u2028<b>=1+1\"}"}`) || !strings.HasPrefix(lines[1], `{"line":8000,`) {
		t.Errorf("refused lines are:\n%s", refused)
	}
	if _, err := os.Stat(options.CheckpointPath); err == nil {
		t.Error("the checkpoint exists after a complete import")
	}
}

func TestErasureKeepsItsOrderInItsOrganization(t *testing.T) {
	const earlierCount = 2*maxBatchRecords + 10
	mock, attemptCount := startMockBulk(t), 0
	isErasure := func(line string) bool { return strings.Contains(line, "erase_org") }
	mock.getStatus = func(line string) int {
		if isErasure(line) && attemptCount < 2 {
			attemptCount++
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}
	input := formatDocuments(0, earlierCount) + `{"op":"erase_org"}` + "\n" + formatDocuments(earlierCount, 2*earlierCount)
	_, err := importReader(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.Equal(t, earlierCount, slices.IndexFunc(mock.lines, isErasure))
}

func TestBackupIsRefusedWithTheNameOfRestore(t *testing.T) {
	for _, line := range []string{
		`{"genswitch_backup":1}`, `{"genswitch_backup":2,"cut":"a"}`, `{"genswitch_backup_end":1}`, `{"op":"reset_member","group":"g"}`,
		`{"op":"delete","org":"other","id":"1","position":"01"}`, `{"op":"put","repair":{"count":1}}`, `{"op":"put","acl_repair":{"count":1}}`,
	} {
		mock, options := startMockBulk(t), newImportOptions(t, FormatNDJSON)
		_, err := Import(t.Context(), mock.api, []Input{{"a", strings.NewReader(formatDocuments(0, 1))}, {"b", strings.NewReader(line)}}, options)
		require.ErrorContains(t, err, "genswitch restore", line)
		require.Empty(t, mock.lines)
		_, err = importReader(t.Context(), mock.api, newPipe(formatDocuments(0, 1)+line+"\n"+formatDocuments(1, 2)), options)
		require.ErrorContains(t, err, "genswitch restore", line)
		require.Len(t, mock.lines, 1)
	}
	const line = `{"op":"put","org":"acme","id":"1","attributes":{"position":3}}`
	requireLines(t, newImportOptions(t, FormatNDJSON), line, line)
}

func TestGrantOfAResumedImportFollowsTheRefusedEditsBeforeTheCheckpoint(t *testing.T) {
	const input = `{"id":"invalid","version":2}
{"id":"conflicting","version":2}
{"op":"set_acl","id":"invalid"}
{"op":"set_acl","id":"conflicting"}`
	options, otherItem := newImportOptions(t, FormatNDJSON), overloadedItem
	options.Resume, options.batchRecordLimit, options.Concurrency = true, 2, 1
	fakeclock.RunTest(t, func(t *testing.T) {
		var otherLines []string
		api := lineTransport(func(line []byte) string {
			switch text := strings.TrimSpace(string(line)); {
			case !strings.Contains(text, `"version"`):
				otherLines = append(otherLines, text)
				return otherItem
			case strings.Contains(text, "invalid"):
				return `{"status":400}`
			default:
				return `{"status":409,"grant_awaits":{"version":3,"epoch":1}}`
			}
		}).newClient()
		_, err := importReader(t.Context(), api, strings.NewReader(input), options)
		require.ErrorContains(t, err, "overloaded")

		otherLines, otherItem = nil, appliedItem
		summary, err := importReader(t.Context(), api, strings.NewReader(input), options)
		require.NoError(t, err)
		require.EqualValues(t, 2, summary.ResumedCount)
		require.Equal(t, []string{
			`{"op":"put","org":"acme","id":"invalid"}`, `{"op":"set_acl","org":"acme","id":"invalid"}`,
			`{"op":"put","org":"acme","id":"conflicting"}`, `{"op":"set_acl","org":"acme","id":"conflicting"}`,
		}, otherLines)
	})
}
