package transfer

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

const cleanCSV = "id,version,title,body,allow,deny,attributes.price:number\n" +
	"007,7,Café,\"one\n\"\"two\"\"\",group:agents,user:u2,9007199254740993\n" +
	"t-2,8,=1+1,text,everyone,,\n"

var cleanLines = []string{
	`{"op":"put","org":"acme","version":7,"id":"007","title":"Café","body":"one\n\"two\"","attributes":{"price":9007199254740993},"acl":{"version":7,"allow":["group:agents"],"deny":["user:u2"]}}`,
	`{"op":"put","org":"acme","version":8,"id":"t-2","title":"=1+1","body":"text","acl":{"version":8,"allow":["everyone"]}}`,
}

func encodeText(t *testing.T, target encoding.Encoding, text string) string {
	encoded, err := target.NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func requireLines(t *testing.T, options ImportOptions, input string, expected ...string) {
	t.Helper()
	mock := startMockBulk(t)
	summary, err := importReader(t.Context(), mock.api, strings.NewReader(input), options)
	if err != nil || summary.RefusedCount > 0 || !slices.Equal(mock.lines, expected) {
		t.Errorf("input %q gives %+v, error %v and\n%s\nexpected\n%s", input, summary, err, strings.Join(mock.lines, "\n"), strings.Join(expected, "\n"))
	}
}

func TestSavedFormsOfCSVGiveTheSameLines(t *testing.T) {
	header, rows, _ := strings.Cut(cleanCSV, "\n")
	for _, input := range []string{
		cleanCSV,
		"\ufeff" + strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		strings.ReplaceAll(cleanCSV, "\n", "\r"),
		encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), strings.ReplaceAll(cleanCSV, ",", "\t")),
		"sep=;\n" + strings.ReplaceAll(cleanCSV, ",", ";"),
		strings.ReplaceAll(cleanCSV, ",", ", "),
		",,\n\n" + header + "\n,,,\n\n" + strings.TrimSuffix(rows, "\n"),
		strings.NewReplacer("id,version", " ID ,Version", "number\n", "number,\n", "993\n", "993,\n", ",,\n", ",,,\n", ",7,", ",7.0,").Replace(cleanCSV),
	} {
		requireLines(t, newImportOptions(t, FormatCSV), input, cleanLines...)
	}
	options := newImportOptions(t, FormatCSV)
	options.Encoding, options.Columns = charmap.Windows1252, map[string]string{"Nr": "id", "notes": "-"}
	input := strings.NewReplacer("id,", "Notes,Nr,", "007,", "x,007,", "t-2", ",t-2").Replace(cleanCSV)
	requireLines(t, options, encodeText(t, charmap.Windows1252, input), cleanLines...)
}

func TestPlainDocumentsBecomePuts(t *testing.T) {
	options := newImportOptions(t, FormatNDJSON)
	options.Allow = []string{"everyone"}
	requireLines(t, options, "\ufeff"+`{"id": 12345678901234567890, "title": "a"}`+"\r\n\n"+
		`{"id": "b", "version": 7.0, "allow": [], "deny": ["user:u1"]}`+"\n"+
		`{"id": "c", "acl": {"version": 2}}`+"\n"+
		`{"op": "delete", "id": "d"}`,
		`{"op":"put","org":"acme","id":"12345678901234567890","version":1,"acl":{"version":1,"allow":["everyone"]},"title":"a"}`,
		`{"op":"put","org":"acme","id":"b","version":7,"acl":{"version":7,"allow":[],"deny":["user:u1"]}}`,
		`{"op":"put","org":"acme","id":"c","version":1,"acl":{"version":2}}`,
		`{"op":"delete","org":"acme","id":"d"}`)
}

func TestAmbiguousRecordsAreRefusedWithLineAndFix(t *testing.T) {
	for input, expected := range map[string]string{
		"id,title\n\n1,caf\xe9":                  "--encoding",
		"id,title,deny\n\n1,a":                   "has 2 fields, expected 3",
		"id,title\n\n1,a,b":                      "quote fields",
		"id,deny\n\n1,user:a user:b":             "separate them with commas",
		"id,version\n\n1,1.77E+09":               "plain digits",
		"id,title\n\n1.23457E+11,a":              "format the column as text",
		"id,title\n\nTotal,":                     "row of sums",
		"id,org\n\n1,other":                      "--org",
		"{\"id\":1}\n\n{\"id\":2,}":              "one JSON object",
		"{\"id\":1}\n\n{\"id\":2,\"org\":\"x\"}": "--org",
	} {
		options := newImportOptions(t, FormatCSV)
		if input[0] == '{' {
			options.Format = FormatNDJSON
		}
		requireRefusals(t, options, input, expected, 3)
	}
}

func TestPlainDocumentWithAFieldOfTheFeedIsRefused(t *testing.T) {
	for _, field := range []string{"position", "repair", "acl_repair", "past_writes", "acl_past_writes", "deleted_version", "empty_acl_version"} {
		mock := startMockBulk(t)
		summary, err := importReader(t.Context(), mock.api, strings.NewReader(`{"id":1,"attributes":{"a":1},"`+field+`":"3"}`), newImportOptions(t, FormatNDJSON))
		require.NoError(t, err)
		require.Empty(t, mock.lines)
		require.Contains(t, summary.FirstRefusals[0].Detail, `unknown field "`+field+`"`)
	}
}

func TestUnreadableFilesEndTheImport(t *testing.T) {
	for input, expected := range map[string]string{
		"name,title\n1,a":                 "--column NAME=id",
		"id,Remarks\n1,a":                 `line 1: column "Remarks" is unknown`,
		"id,title,Title\n1,a,b":           "columns 2 and 3",
		"sep=,\nid,title\r1,a\r":          "line 2: the line has a CR without LF",
		"id,body\n1,\"a\nb\"\n2,\"c\n3,d": "line 4: the row",
		"{\n\"id\": 1\n}":                 "jq -c",
		"\n{\"id\":1}\r{\"id\":2}":        "line 2: the line has a CR without LF",
		"\n":                              "the input is empty",
	} {
		options := newImportOptions(t, FormatCSV)
		if input[0] == '{' || input[0] == '\n' {
			options.Format = FormatNDJSON
		}
		_, err := importReader(t.Context(), startMockBulk(t).api, strings.NewReader(input), options)
		requireErrorText(t, err, expected)
	}
}
