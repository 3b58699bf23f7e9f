package transfer

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
)

// requireRefusals imports input from a pipe, and expects that exactly lineNumbers are refused, the first with expectedDetail.
// The other records must be written if they are NDJSON, and must not if they are CSV.
func requireRefusals(t *testing.T, options ImportOptions, input, expectedDetail string, lineNumbers ...int64) {
	t.Helper()
	mock := startMockBulk(t)
	summary, err := importReader(t.Context(), mock.api, newPipe(input), options)
	if options.Format == FormatCSV {
		require.ErrorIs(t, err, ErrInvalidRows, "%.200q", input)
		require.Empty(t, mock.lines)
	} else {
		require.NoError(t, err, input)
	}
	var refusedNumbers []int64
	for _, refusal := range summary.FirstRefusals {
		refusedNumbers = append(refusedNumbers, refusal.Line)
	}
	require.Equal(t, lineNumbers, refusedNumbers, "%.200q", input)
	require.Contains(t, summary.FirstRefusals[0].Detail, expectedDetail)
	require.Len(t, mock.lines, int(summary.RecordCount)-len(lineNumbers))
}

func TestDoubtfulPrincipalsAreRefusedOutsideAJSONArray(t *testing.T) {
	for _, cell := range []string{
		"user:a\u00a0user:b", "user:a\u3000user:b", "user:a，user:b", "user:a、b", "user:a；everyone", "user:a\vuser:b", "user:a User:b", "user:a•everyone",
		"user:a_x000D_", "user:a\x1a", "user:a\x00", "user:\u200ba", "user:a\u200e", "user:a\u00a0b", "user: a", `user:CORP\\bob`, "user:1.23457E+11", "{user:a user:b}",
	} {
		requireRefusals(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+cell+"\n", "JSON array", 2)
	}
	for _, principal := range []string{"user:ann smith", "user:山田\u3000太郎", "group:not-everyone", "group:everyone", `user:CORP\nancy`, "user:a+b@example.com"} {
		requireLines(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+principal+"\n",
			formatPutLine("1", `"acl":{"version":1,"deny":["`+strings.ReplaceAll(principal, `\`, `\\`)+`"]}`))
	}
	requireLines(t, newImportOptions(t, FormatCSV), "id,deny\n"+`1,"[""group:a/group:b""]"`, formatPutLine("1", `"acl":{"version":1,"deny":["group:a/group:b"]}`))
}

func TestRowsThatCouldBeMisreadAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		input, expectedDetail string
		lineNumbers           []int64
	}{
		"extra empty field":        {"id,deny,allow\n1,user:a,user:b,\n", "quote fields", []int64{2}},
		"escaped line break":       {"id\tbody\n1\ta\\nb\n2\tc\n", "backslash escapes", []int64{2}},
		"escaped backslash":        {"id|body\n1|CORP\\\\bob\n", "backslash escapes", []int64{2}},
		"rounded identifiers":      {"id,body\n1E+11,a\n1e+05,a\n1.23457E11,a\n17.0,a\n1e5,a\n1.10,a\n", "as text", []int64{2, 3, 4, 5}},
		"rounded organization":     {"org,id\n3.60001E+11,1\n", "as text", []int64{2}},
		"break in the last field":  {"id,allow,body\n1,,first\n\nsecond, third\n2,,b\n", "2 fields", []int64{4}},
		"break in the first field": {"body,id\na,1\nfirst\nsecond,2\n", "1 fields", []int64{3}},
		"break at a batch's end":   {"id,body\n" + strings.Repeat("1,a\n", maxBatchRecords) + "b\n", "1 fields", []int64{maxBatchRecords + 2}},
		"short row after a quote":  {"id,body\n1,\"a\"\n2\n", "1 fields", []int64{3}},
		"row count of psql":        {"id|body\n1|a\n(1 row)\n", "1 fields", []int64{3}},
	} {
		t.Run(name, func(t *testing.T) {
			requireRefusals(t, newImportOptions(t, FormatCSV), test.input, test.expectedDetail, test.lineNumbers...)
		})
	}
}

func TestBackslashesAreVerbatimAfterOneThatIsNoEscape(t *testing.T) {
	requireLines(t, newImportOptions(t, FormatCSV), "id\ttitle\n1\tC:\\new\\App\n2\tC:\\temp\n", formatTitleLine("1", `C:\new\App`), formatTitleLine("2", `C:\temp`))
}

func TestLeadingSpaceIsKeptUnlessEveryDelimiterOfTheHeaderHasOne(t *testing.T) {
	for _, header := range []string{`id,title,"attributes.City, State"`, "id,title, body"} {
		requireLines(t, newImportOptions(t, FormatCSV), header+"\n1,  a,\n", formatTitleLine("1", "  a"))
	}
}

func TestUnquotedRowsAreNotMerged(t *testing.T) {
	const input = "id\ttitle\n1\t\"Access denied\n2\tmonitor 27\"\n"
	mock := startMockBulk(t)
	_, err := importReader(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatCSV))
	require.ErrorContains(t, err, "or several rows")
	require.Empty(t, mock.lines)
	requireLines(t, newImportOptions(t, FormatCSV), input+"3\tthe \"Save\" button\n",
		formatTitleLine("1", `"Access denied`), formatTitleLine("2", `monitor 27"`), formatTitleLine("3", `the "Save" button`))
	requireLines(t, newImportOptions(t, FormatCSV), `"id"`+input[2:], formatTitleLine("1", "Access denied\n2\tmonitor 27"))
}

func TestRowsInAnotherEncodingAreRefused(t *testing.T) {
	for name, fileEncoding := range map[string]encoding.Encoding{"長谷川": japanese.ShiftJIS, "山田": japanese.ShiftJIS, "josé": charmap.Windows1252} {
		options := newImportOptions(t, FormatCSV)
		options.Encoding = fileEncoding
		requireRefusals(t, options, encodeText(t, fileEncoding, "id,title\n1,"+name+"\n")+"2,"+name+"\n", "--encoding", 3)
	}
	utf16 := encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "id,title\n1,a\ufffd\n")
	requireLines(t, newImportOptions(t, FormatCSV), utf16, formatTitleLine("1", "a\ufffd"))
	requireRefusals(t, newImportOptions(t, FormatCSV), strings.Replace(utf16, "\xfd\xff", "\x3d\xd8", 1), "--encoding", 2)
}

func TestLineEndingsWithCR(t *testing.T) {
	for _, input := range []string{"id,title\r\r\n1,a\r\r\n2,\"b\r\nc\"\r\r\n", "id,title\r1,a\r2,\"b\r\nc\"\r"} {
		requireLines(t, newImportOptions(t, FormatCSV), input+"\x1a", formatTitleLine("1", "a"), formatTitleLine("2", "b\nc"))
		reader, _, err := new(SourceOptions).openText(iotest.OneByteReader(strings.NewReader(input)))
		require.NoError(t, err)
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "id,title\n1,a\n2,\"b\nc\"\n", string(text))
	}
}

func TestPutWithoutACLIsReported(t *testing.T) {
	const input = `{"op":"put","id":"1","version":1}` + "\n" + `{"op":"put","id":"2","version":1,"acl":{"version":1}}`
	options := newImportOptions(t, FormatNDJSON)
	summary, err := importReader(t.Context(), startMockBulk(t).api, strings.NewReader(input), options)
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.NoACLCount)
	options.Allow = []string{"everyone"}
	requireRefusals(t, options, input, "--allow", 1)
}
