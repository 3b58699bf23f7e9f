package transfer

import (
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func formatPutLine(id, fields string) string {
	return `{"op":"put","org":"acme","version":1,"id":"` + id + `",` + fields + "}"
}

func formatTitleLine(id, title string) string {
	return formatPutLine(id, `"title":`+strconv.Quote(title))
}

func TestListCellsInEachNotation(t *testing.T) {
	for cell, expected := range map[string]string{
		`{vpn,urgent}`: `["vpn","urgent"]`, `{}`: `[]`, `{NULL}`: `[]`, `[null]`: `[]`, `{ a b , c }`: `["a b","c"]`,
		`{"a,b","NULL",null,"x\"y\\","}",""}`: `["a,b","NULL","x\"y\\","}",""]`, `{a;b}`: `["a;b"]`,
		`{{a},{b}}`: "", `{a,b`: "", `{a,}`: "", `{"a":1}`: "", `{'a', 'b'}`: "", `['a']`: "", `('a', 'b')`: "", `"a", "b"`: "", `{`: "",
	} {
		input := "id,attributes.tags:list\n1,\"" + strings.ReplaceAll(cell, `"`, `""`) + "\"\n"
		if expected != "" {
			requireLines(t, newImportOptions(t, FormatCSV), input, formatPutLine("1", `"attributes":{"tags":`+expected+"}"))
			continue
		}
		summary, err := Import(t.Context(), startMockBulk(t).api, strings.NewReader(input), newImportOptions(t, FormatCSV))
		if err != nil || summary.RefusedCount != 1 || !strings.Contains(summary.FirstRefusals[0].Detail, "attributes.tags") {
			t.Errorf("cell %s gives %+v and error %v, expected a refusal", cell, summary, err)
		}
	}
}

func TestConcatenatedExportsGiveOnlyTheirDocuments(t *testing.T) {
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	for _, input := range []string{
		"\ufeffid,title\n1,a\n\ufeffid,title\n2,ID\n",
		"\ufeff\"id\",\"title\"\r\n1,a\r\n\ufeff\"id\",\"title\"\r\n2,ID\r\n",
		"id,title\n1,a\nTitle, ID\nID,2\n",
		"\ufeffReport,\nid,title\n1,a\n\ufeffReport,\nid,title\n2,ID\n",
		encodeText(t, utf16, "id\ttitle\r\n1\ta\r\n") + encodeText(t, utf16, "id\ttitle\r\n2\tID\r\n"),
	} {
		requireLines(t, newImportOptions(t, FormatCSV), input, formatTitleLine("1", "a"), formatTitleLine("2", "ID"))
	}
	requireLines(t, newImportOptions(t, FormatNDJSON), "\ufeff{\"id\":1}\n\ufeff{\"id\":2}\n",
		`{"op":"put","org":"acme","id":"1","version":1}`, `{"op":"put","org":"acme","id":"2","version":1}`)
}

func TestByteOrderMarkIsRemovedAcrossReads(t *testing.T) {
	input := iotest.OneByteReader(strings.NewReader("a\n\ufeffb\ufeff\n\n\ufeff\n"))
	text, err := io.ReadAll(transform.NewReader(input, &byteOrderMarkRemover{}))
	if expected := "a\nb\ufeff\n\n\n"; err != nil || string(text) != expected {
		t.Errorf("text is %q with error %v, expected %q", text, err, expected)
	}
}

func TestRepeatedListColumnsAreJoined(t *testing.T) {
	options := newImportOptions(t, FormatCSV)
	options.Columns = map[string]string{"Labels": "attributes.labels:list"}
	requireLines(t, options, "id,Labels,deny,Labels,Labels,deny,allow\n1,,user:a,vpn,urgent,user:b,{everyone}\n",
		formatPutLine("1", `"attributes":{"labels":["vpn","urgent"]},"acl":{"version":1,"allow":["everyone"],"deny":["user:a","user:b"]}`))
}

func TestTabSeparatedFilesWithAndWithoutQuoting(t *testing.T) {
	for rows, titles := range map[string][2]string{
		"1\t27\" monitor\n2\tb\n":                {`27" monitor`, "b"},
		"1\t\"Urgent\"\r\n2\t27\" monitor\r\n":   {`"Urgent"`, `27" monitor`},
		"1\t\"No\", she said\n2\t\"unclosed":     {`"No", she said`, `"unclosed`},
		"1\t\"unclosed\n2\tb\n":                  {`"unclosed`, "b"},
		"1\ta\n2\t\"27\"\" monitor\"\n":          {"a", `27" monitor`},
		"1\t\"a, b\"\n2\t\"line\n\tindented\"\n": {"a, b", "line\n\tindented"},
	} {
		requireLines(t, newImportOptions(t, FormatCSV), "id\ttitle\n"+rows, formatTitleLine("1", titles[0]), formatTitleLine("2", titles[1]))
	}
	options := newImportOptions(t, FormatCSV)
	options.Unquoted = true
	requireLines(t, options, "id,title\n1,\"Urgent\"\n", formatTitleLine("1", `"Urgent"`))
}

func TestFilesThatCouldBeMisreadEndTheImport(t *testing.T) {
	for input, expected := range map[string]string{
		"id,title\n1,a\ufefftitle,id\nb,2\n":      "line 2: the row ends with a header",
		"id,title,body\n1,a,b\nid,title,secret\n": `line 3: column "secret" is unknown`,
		"id\ttitle\n1\t\\N\n":                     "backslash escapes",
		"id\ttitle\n1\t\"a\"\"b\"\n2\t27\" b\n":   "line 3: the row",
		"id,attributes.a:list,attributes.a\n":     "columns 2 and 3",
	} {
		_, err := Import(t.Context(), startMockBulk(t).api, strings.NewReader(input), newImportOptions(t, FormatCSV))
		requireErrorText(t, err, expected)
	}
}
