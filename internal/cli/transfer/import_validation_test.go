package transfer

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func importReader(ctx context.Context, api *client.Client, reader io.Reader, options ImportOptions) (ImportSummary, error) {
	return Import(ctx, api, []Input{{Reader: reader}}, options)
}

// newPipe returns a reader that cannot seek.
func newPipe(content string) io.Reader { return io.MultiReader(strings.NewReader(content)) }

func TestEachFileIsReadUnderItsOwnHeader(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(compressor, "Aihe;Tunnus;Muistiinpano\nRefund;2;Suspected fraud\n")
	require.NoError(t, compressor.Close())
	mock, options := startMockBulk(t), newImportOptions(t, "")
	importFiles := func() error {
		_, err := Import(t.Context(), mock.api, []Input{
			{"first.csv", strings.NewReader("id,title\n1,VPN")}, {"second.csv.gz", newPipe(compressed.String())}, {"third", strings.NewReader(`{"id":3}`)},
		}, options)
		return err
	}
	require.ErrorContains(t, importFiles(), `second.csv.gz: line 1: "Aihe;Tunnus;Muistiinpano" is not a header`)
	require.Empty(t, mock.lines)
	options.Columns = map[string]string{"Tunnus": columnID, "Aihe": columnTitle, "Muistiinpano": ignoredColumn}
	require.NoError(t, importFiles())
	require.Equal(t, []string{formatTitleLine("1", "VPN"), formatTitleLine("2", "Refund"), `{"op":"put","org":"acme","id":"3","version":1}`}, mock.lines)
}

func TestInvalidRowInALaterBatchOrFilePreventsEveryWrite(t *testing.T) {
	spoolDirectory, mock, options := t.TempDir(), startMockBulk(t), newImportOptions(t, FormatCSV)
	t.Setenv("TMPDIR", spoolDirectory)
	valid := "id,allow\n" + strings.Repeat("1,everyone\n", 3*maxBatchRecords)
	summary, err := Import(t.Context(), mock.api, []Input{{"a", strings.NewReader(valid)}, {"b", newPipe(valid + "2,agents\n3,\n")}}, options)
	require.ErrorIs(t, err, ErrInvalidRows)
	require.Empty(t, mock.lines)
	require.False(t, summary.MayHaveWritten)
	refused, err := os.ReadFile(options.RefusedPath)
	require.NoError(t, err)
	require.JSONEq(t, `{"file":"b","line":6002,"code":"invalid_request","text":"2,agents",
		"detail":"allow has the principal \"agents\", expected user:ID, group:ID or everyone"}`, string(refused))
	spools, err := os.ReadDir(spoolDirectory)
	require.NoError(t, err)
	require.Empty(t, spools)

	t.Setenv("TMPDIR", filepath.Join(spoolDirectory, "missing"))
	_, err = importReader(t.Context(), mock.api, newPipe(valid), options)
	require.ErrorContains(t, err, "TMPDIR")
}

func TestCanceledImportStopsWaitingForAPipe(t *testing.T) {
	reader, writer := io.Pipe()
	defer func() { _ = writer.Close() }()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = io.WriteString(writer, "id,body\n1,first\n")
		cancel()
	}()
	mock := startMockBulk(t)
	_, err := importReader(ctx, mock.api, reader, newImportOptions(t, FormatCSV))
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, mock.lines)
}

// changingFile has another content once it has been read and rewound.
type changingFile struct {
	*strings.Reader
	secondContent string
}

func (f changingFile) Seek(offset int64, whence int) (int64, error) {
	if f.Len() == 0 {
		f.Reset(f.secondContent)
	}
	return f.Reader.Seek(offset, whence)
}

func TestOnlyValidatedRowsAreWritten(t *testing.T) {
	const validated = "id,title\n1,a\n"
	for content, expectedError := range map[string]string{validated + "2,appended\n": "", "id,title\n": "shorter", "id,title\n1,a,b\n": "has changed"} {
		mock := startMockBulk(t)
		if _, err := importReader(t.Context(), mock.api, changingFile{strings.NewReader(validated), content}, newImportOptions(t, FormatCSV)); expectedError == "" {
			require.NoError(t, err)
			require.Equal(t, []string{formatTitleLine("1", "a")}, mock.lines)
		} else {
			require.ErrorContains(t, err, expectedError)
			require.Empty(t, mock.lines)
		}
	}
}

func TestResumedImportContinuesInALaterFile(t *testing.T) {
	mock, options := startMockBulk(t), newImportOptions(t, FormatCSV)
	importFiles := func() (ImportSummary, error) {
		rows := strings.Repeat("1\n", maxBatchRecords-1)
		return Import(t.Context(), mock.api, []Input{{"a", strings.NewReader("id\n" + rows)}, {"b", newPipe("id\n2\nlast\n")}}, options)
	}
	mock.getStatus = func(line string) int {
		if strings.Contains(line, "last") && !options.Resume {
			return http.StatusUnauthorized
		}
		return http.StatusOK
	}
	_, err := importFiles()
	require.ErrorContains(t, err, "401")
	options.Resume, options.DecimalSeparator = true, ','
	_, err = importFiles()
	require.ErrorContains(t, err, "the options differ")
	options.DecimalSeparator = 0
	summary, err := importFiles()
	require.NoError(t, err)
	require.EqualValues(t, maxBatchRecords, summary.ResumedCount)
	require.Len(t, mock.lines, maxBatchRecords+1)
}

func TestFooterNamesTheFlagThatSkipsIt(t *testing.T) {
	for _, footer := range []string{"Exported on 2026-01-01", "Exported on 2026-01-01,", "(1 row)", "Total,"} {
		options, input := newImportOptions(t, FormatCSV), "id,title\n1,a\n\n"+footer+"\n,\n"
		requireRefusals(t, options, input, "pass --skip-footer", 4)
		var skipped []string
		options.SkipFooter, options.OnSkippedLine = true, func(row Refusal) { skipped = append(skipped, row.FormatLocation(), row.Text) }
		requireLines(t, options, input, formatTitleLine("1", "a"))
		require.Equal(t, []string{"line 4", footer}, skipped)
		requireRefusals(t, options, input+"2,b\n", "", 4)
		requireRefusals(t, options, "id,title\n"+footer+"\n", "", 2)
		summary := requireNothingImported(t, options, input+strings.Repeat(footer+"\n", maxFooterRowCount+1), "invalid rows")
		require.EqualValues(t, maxFooterRowCount+2, summary.RefusedCount)
	}
}

func TestRowBeyondALimitOfTheAPIRefusesTheFile(t *testing.T) {
	for input, expectedDetail := range map[string]string{
		"id,title\n,a": "id is missing",
		"id,title\n" + strings.Repeat("a", 257) + ",a":         "the limit is 256",
		"id,body\n1," + strings.Repeat("a", 8<<20+1):           "the limit is 8388608",
		"id,allow\n1," + strings.Repeat("user:a;", 10001):      "the limit is 10000",
		"id,deny\n1," + `"[""user:user:a""]"`:                  "two prefixes",
		"id,attributes.note\n1," + strings.Repeat("a", 65<<10): "attributes",
	} {
		requireRefusals(t, newImportOptions(t, FormatCSV), input, expectedDetail, 2)
	}
}
