package transfer

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	input := formatDocuments(0, 5) + "\x1b[2J<b>=1+1\n" + formatDocuments(6, recordCount-1) + "last\n"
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
	if summary.ResumedCount != maxBatchRecords || summary.AppliedCount != recordCount-2 || len(mock.lines) != recordCount-maxBatchRecords-1 {
		t.Errorf("summary is %+v after %d writes", summary, len(mock.lines))
	}
	refused, err := os.ReadFile(options.RefusedPath)
	require.NoError(t, err)
	if lines := strings.Split(string(refused), "\n"); len(lines) != 3 || !strings.HasSuffix(lines[0], `"text":"\u001b[2J<b>=1+1"}`) || !strings.HasPrefix(lines[1], `{"line":8000,`) {
		t.Errorf("refused lines are:\n%s", refused)
	}
	if _, err := os.Stat(options.CheckpointPath); err == nil {
		t.Error("the checkpoint exists after a complete import")
	}
}

func TestOrderedOperationWaitsForRetriedWrites(t *testing.T) {
	const earlierCount = 2*maxBatchRecords + 10
	input := formatDocuments(0, earlierCount) + `{"op":"reset_content","id":"repaired"}` + "\n" + formatDocuments(earlierCount, 2*earlierCount)
	mock := startMockBulk(t)
	attemptCounts := map[string]int{}
	mock.getStatus = func(line string) int {
		if attemptCounts[line]++; attemptCounts[line] <= 2 && hasID(line, 3) {
			return http.StatusServiceUnavailable
		} else if attemptCounts[line] <= 2 && strings.Contains(line, "repaired") {
			return http.StatusTooManyRequests
		}
		return http.StatusOK
	}
	_, err := importReader(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	repairIndex := slices.IndexFunc(mock.lines, func(line string) bool { return strings.Contains(line, "repaired") })
	retriedIndex := slices.IndexFunc(mock.lines, func(line string) bool { return hasID(line, 3) })
	if repairIndex != earlierCount || retriedIndex > repairIndex || len(mock.lines) != 2*earlierCount+1 {
		t.Errorf("the repair is write %d of %d and the retried line %d, expected the repair to be write %d", repairIndex, len(mock.lines), retriedIndex, earlierCount)
	}
}
