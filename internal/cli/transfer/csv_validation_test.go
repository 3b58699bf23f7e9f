package transfer

import (
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

func TestByteOrderMarkOverridesEncodingInValidation(t *testing.T) {
	const text = byteOrderMark + "id,title\n1,CafÃ©\n"
	for _, input := range []string{text, encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), text)} {
		options := newImportOptions(t, FormatCSV)
		options.Encoding = charmap.Windows1252
		requireLines(t, options, input, formatTitleLine("1", "CafÃ©"))
	}
}

func TestInvalidContentTypeRefusesTheFile(t *testing.T) {
	requireRefusals(t, newImportOptions(t, FormatCSV), "id,content_type\n1,text/html; charset=utf-8\n2,text/markdown\n3,\n4,html\n", "content_type is", 3, 5)
}

func TestInvisibleCharacterInIDRefusesTheFile(t *testing.T) {
	requireRefusals(t, newImportOptions(t, FormatCSV), "id,title\nt\u200e1,a\nt\u00ad2,a\n\u06cc\u200c\u0631,a\nt4\u200c,a\n", "invisible", 2, 3, 5)
	requireRefusals(t, newImportOptions(t, FormatCSV), "id,title\nt 1,a\nt\u30002,a\n\u2764\ufe0f,a\nt4\u3164,a\nt\u034f5,a\nt\u00a06,a\n", "invisible", 5, 6, 7)
}

func TestQuotedHeaderAfterByteOrderMarkIsASecondFile(t *testing.T) {
	const file = byteOrderMark + `"id","title"` + "\n1,a\n"
	requireNothingImported(t, newImportOptions(t, FormatCSV), file+file, "starts a second file")
}
