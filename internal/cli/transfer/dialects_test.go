package transfer

import (
	"strconv"
	"strings"
	"testing"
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
		requireRefusals(t, newImportOptions(t, FormatCSV), input, "attributes.tags", 2)
	}
}

func TestConcatenatedNDJSONFilesMayEachHaveAByteOrderMark(t *testing.T) {
	requireLines(t, newImportOptions(t, FormatNDJSON), "\ufeff{\"id\":1}\n\ufeff{\"id\":2}\n",
		`{"op":"put","org":"acme","id":"1","version":1}`, `{"op":"put","org":"acme","id":"2","version":1}`)
}

func TestRepeatedBodyColumnsAreJoinedAsParagraphs(t *testing.T) {
	options := newImportOptions(t, FormatCSV)
	options.Columns = map[string]string{"Note": columnBody}
	requireLines(t, options, "id,Note,body,Note\n1,Fan noisy, ,Fan replaced\n2,,Done,\n",
		formatPutLine("1", `"body":"Fan noisy\n\nFan replaced"`), formatPutLine("2", `"body":"Done"`))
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
		"id,title\n1,a\ufefftitle,id\nb,2\n":      "invalid rows",
		"id,title,body\n1,a,b\nid,title,secret\n": "starts a second file",
		"id\ttitle\n1\t\\N\n":                     "backslash escapes",
		"id\ttitle\n1\t\"a\"\"b\"\n2\t27\" b\n":   "line 3: the row",
		"id,attributes.a:list,attributes.a\n":     "columns 2 and 3",
	} {
		requireNothingImported(t, newImportOptions(t, FormatCSV), input, expected)
	}
}
