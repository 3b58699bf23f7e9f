package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// requireNothingImported expects an error with expectedText, and no write.
func requireNothingImported(t *testing.T, options ImportOptions, input, expectedText string) ImportSummary {
	t.Helper()
	mock := startMockBulk(t)
	summary, err := importReader(t.Context(), mock.api, strings.NewReader(input), options)
	require.ErrorContains(t, err, expectedText, "%.200q", input)
	require.ErrorContains(t, err, "nothing was imported")
	require.Empty(t, mock.lines, "%.200q", input)
	return summary
}

func TestCaptionsAboveTheHeaderAreSkippedAndReported(t *testing.T) {
	options, skipped := newImportOptions(t, FormatCSV), map[int64]string{}
	options.OnSkippedLine = func(line Refusal) { skipped[line.Line] = line.Text }
	requireLines(t, options, "sep=,\nReport 2026,\n,\n27\"\nid,title\n1,a\n", formatTitleLine("1", "a"))
	require.Equal(t, map[int64]string{2: "Report 2026,", 4: `27"`}, skipped)
}

func TestPossibleRowAboveTheHeaderNamesTheFlagThatSkipsIt(t *testing.T) {
	for title, lineCount := range map[string]int64{
		"101,\n": 1, "Report 2026,\n,\nExported,2026-01-01\n": 3, "sep=,\n27\",report\n\n": 3, "\"Two\nlines\",\n": 2, "101,a sorted row\n": 1,
	} {
		options, input := newImportOptions(t, FormatCSV), title+"id,title\n1,a\n"
		requireNothingImported(t, options, input, "pass --skip-lines "+string(rune('0'+lineCount)))
		options.SkipLineCount = lineCount
		requireLines(t, options, input, formatTitleLine("1", "a"))
		options.SkipLineCount++
		requireNothingImported(t, options, input, `"1,a" is not a header`)
		options.SkipLineCount++
		requireNothingImported(t, options, input, "no header follows")
	}
}

func TestUnusualDelimiterIsNamedWithItsFlag(t *testing.T) {
	options := newImportOptions(t, FormatCSV)
	requireNothingImported(t, options, "id^title\n1^a\n", "pass --delimiter '^'")
	requireLines(t, options, "sep=^\nid^title\n1^a\n", formatTitleLine("1", "a"))
	options.Delimiter = '^'
	requireLines(t, options, "id^title\n1^a\n", formatTitleLine("1", "a"))
	requireNothingImported(t, options, "id\ttitle\n1\ta\n", `pass --delimiter '\t'`)
}

func TestSecondHeaderRefusesTheFile(t *testing.T) {
	for _, header := range []string{
		"id,title,body", `"id","title","body"`, "Title, ID,body", "id,subject,note for level 2", "\x1aid,title,body", "\ufeffTunnus,Aihe,Muistiinpano", "\x1a\ufeffReport,,",
	} {
		requireNothingImported(t, newImportOptions(t, FormatCSV), "id,title,body\n1,a,b\n"+header+"\n2,c,d\n", "line 3: "+`"`)
		requireNothingImported(t, newImportOptions(t, FormatCSV), "id,title,body\n"+header+"\n", "starts a second file")
	}
	utf16 := encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "id\ttitle\r\n1\ta\r\n")
	requireNothingImported(t, newImportOptions(t, FormatCSV), utf16+utf16, "starts a second file")
}

func TestSecondHeaderOfAnyNamesRefusesAFileWithAnACLOrATypedColumn(t *testing.T) {
	for column, cell := range map[string]string{"allow": "everyone", "deny": "user:a", "version": "2", "attributes.n:number": "2", "attributes.b:boolean": "true"} {
		for _, header := range []string{"Tunnus,Aihe,Muistiinpano", ",title,deny", "番号,件名,メモ", "id;title;deny", "a,b", "a,b,c,d"} {
			requireRefusals(t, newImportOptions(t, FormatCSV), "id,title,"+column+"\n1,VPN,"+cell+"\n"+header+"\n2,Refund,"+cell+"\n", "", 3)
		}
	}
}

func TestPrincipalsInATextColumnAreNotOverriddenByTheAllowOption(t *testing.T) {
	for _, cell := range []string{"group:hr", `"user:ann, user:bob"`, `"[""group:hr""]"`, "{group:hr}", "everyone"} {
		options, input := newImportOptions(t, FormatCSV), "id,title,body\n1,VPN,everyone is offline\nTunnus,Aihe,Lukijat\n2,Refund,"+cell+"\n"
		options.Allow = []string{"everyone"}
		requireRefusals(t, options, input, "--principals-as-text", 4)
		options.PrincipalsAsText, options.HasSingleHeader = true, true
		summary, err := importReader(t.Context(), startMockBulk(t).api, strings.NewReader(input), options)
		require.NoError(t, err)
		require.EqualValues(t, 3, summary.AppliedCount)
	}
}

func TestSecondHeaderOfAnyNamesRefusesAFileOfTextColumns(t *testing.T) {
	for _, header := range []string{"Tunnus,Aihe,Muistiinpano", "番号,件名,メモ", "Nr.,Betreff,Interne Notiz (Stufe 2)", "CaseNumber,Subject,InternalComments", `"Ticket ref","Who may read?","Notes"`} {
		for _, rows := range [][2]string{
			{"1,VPN,Reset", "2,Refund,Suspected fraud"},
			{"faq-vpn,VPN,Reset the token.", "faq-refund,Refund,The customer is suspected of fraud and must not be told about it"},
			{"6f1c2a7e-0b1d-4c3e-9f10-2a3b4c5d6e7f,VPN,Reset", "ACME-2,Refund,Fraud"},
		} {
			options := newImportOptions(t, FormatCSV)
			options.Allow = []string{"everyone"}
			requireNothingImported(t, options, "id,title,body\n"+rows[0]+"\n"+header+"\n"+rows[1]+"\n", "line 3: ")
			requireNothingImported(t, options, "id,title,body\n"+strings.Repeat(header+"\n"+rows[1]+"\n", 3), "--single-header")
		}
	}
}

func TestRowsOfShortTextsNeedNoFlagWithoutASignOfConcatenation(t *testing.T) {
	for _, rows := range []string{
		"vpn,VPN,Tunnel\nsso,SSO,Login\nmfa,MFA,A second factor is required.\n", "T-1,VPN,Reset the token.\nT-2,Login,Thanks\nT-3,Refund,It was paid.\n",
		"faq-vpn,VPN,Reset the token.\nfaq-draft,Draft,\nfaq-sso,SSO,Use the portal.\n", "1,VPN,Reset the token.\n2,Login,Thanks\ncase,Subject,Notes\n",
	} {
		summary, err := importReader(t.Context(), startMockBulk(t).api, strings.NewReader("id,title,body\n"+rows), newImportOptions(t, FormatCSV))
		require.NoError(t, err, rows)
		require.EqualValues(t, 3, summary.AppliedCount, rows)
	}
}

func TestRowOfUsualColumnNamesIsADocumentOrNeedsSingleHeader(t *testing.T) {
	for line, needsFlag := range map[string]bool{
		"case,Subject,Notes": true, "FAQ,Questions,None": true, "a,Title,Body": true, "boise,Boise office,ID": true, "version,Version,Build number": true,
		"17,Email,id": false, "title,Title,": false, "2,ID,id": false, "notes,,": false,
	} {
		mock, options, input := startMockBulk(t), newImportOptions(t, FormatCSV), "id,title,body\n1,VPN,Reset the token.\n"+line+"\n2,Refund,Done\n"
		if options.Allow = []string{"everyone"}; needsFlag {
			requireNothingImported(t, options, input, "--single-header")
		}
		options.HasSingleHeader = needsFlag
		_, err := importReader(t.Context(), mock.api, strings.NewReader(input), options)
		require.NoError(t, err, line)
		require.Len(t, mock.lines, 3, line)
	}
	requireLines(t, newImportOptions(t, FormatCSV), "id,allow\nid,everyone\n", formatPutLine("id", `"acl":{"version":1,"allow":["everyone"]}`))
}
