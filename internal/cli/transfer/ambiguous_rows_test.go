package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
)

func TestFurtherHeaderWithoutKnownNamesEndsTheImport(t *testing.T) {
	for firstRow, headers := range map[string][]string{
		"1,VPN,Reset the token.":   {"case_number,topic,internal_note", "Fallnummer,Thema,Interne Notiz", "番号,件名,メモ", "numero,sujet,remarque,"},
		"vpn,VPN,Reset the token.": {"topic,id,internal_note", "Thema,ID,Notiz"},
		"T-1,VPN,":                 {"Fallnummer,Thema,Interne Notiz"},
		"vpn,VPN,Reset it":         {"Case Number,Subject,Resolution", "topic,id,internal_note"},
	} {
		for _, header := range headers {
			mock := startMockBulk(t)
			_, err := Import(t.Context(), mock.api, strings.NewReader("id,title,body\n"+firstRow+"\n"+header+"\n2,Refund,Suspected fraud\n"), newImportOptions(t, FormatCSV))
			require.ErrorContains(t, err, "not a header", header)
			require.Len(t, mock.lines, 1)
		}
	}
}

func TestShortRowIsNoHeader(t *testing.T) {
	for _, rows := range []string{
		"1,VPN,Reset the token.\nfaq,FAQ,Coming soon", "1,VPN,Reset the token.\nfaq,questions,", "1,vpn,reset\nfaq,questions,none",
		"VPN,Tunnel,Reset the token.\nFAQ,Questions,None", "vpn,VPN,Reset the token.\nnotes,Release notes,No content", "AUS,Austin,TX\nBOI,Boise,ID",
		"VPN,Tunnel,Reset the token.\nGetting_Started,Getting Started,TBD",
		"VPN_setup,VPN setup,Reset the token.\nRelease_notes,Release notes,Coming soon", "vpn,VPN,Reset the token.\nauth-scope,access_token,deprecated",
		"a1B9x,プリンタが動かない,再起動してください。\nqWxZe,ログインできない,再設定してください", "k3Jd9x,VPN,Reset the token.\nQwErTz,Password reset,Done",
	} {
		mock := startMockBulk(t)
		_, err := Import(t.Context(), mock.api, strings.NewReader("id,title,body\n"+rows), newImportOptions(t, FormatCSV))
		require.NoError(t, err, rows)
		require.Len(t, mock.lines, 2, rows)
	}
}

func TestLongerRowUnderAnUnnamedColumnIsRefused(t *testing.T) {
	const header, valid, shifted = "id,title,body,\n", "1,a,b\n", "2,a,b,\n"
	requireRefusals(t, newImportOptions(t, FormatCSV), header+valid+shifted+valid+shifted, "quote fields", 3, 5)
	requireRefusals(t, newImportOptions(t, FormatCSV), header+shifted+valid, "quote fields", 2)
	requireLines(t, newImportOptions(t, FormatCSV), "id,title,\n1,a\nid,title,\n2,b,\n", formatTitleLine("1", "a"), formatTitleLine("2", "b"))
}

func TestPrincipalsWithoutASeparatorAreRefused(t *testing.T) {
	for _, field := range []string{columnAllow, columnDeny} {
		for _, cell := range []string{"group:internsgroup:vendors", "group:auser:b", "group:networkgroup:b", "user:anneveryone", "{group:agroup:b}"} {
			requireRefusals(t, newImportOptions(t, FormatCSV), "id,"+field+"\n1,"+cell+"\n", "several principals", 2)
		}
	}
}

func TestFurtherHeaderWithAnotherDelimiterEndsTheImport(t *testing.T) {
	for _, header := range []string{"id;title;deny", "id\tSubject", "\x1aid|attributes.level2"} {
		_, err := Import(t.Context(), startMockBulk(t).api, strings.NewReader("id,title\n1,a\n"+header+"\n"), newImportOptions(t, FormatCSV))
		require.ErrorContains(t, err, "another delimiter", header)
	}
}

func TestFurtherHeaderMayFollowAnEndOfFileMark(t *testing.T) {
	for _, marks := range []string{"\x1a", "\x1a\ufeff"} {
		requireLines(t, newImportOptions(t, FormatCSV), "title,id\na,1\n"+marks+"id,title\n2,b\n\x1a", formatTitleLine("1", "a"), formatTitleLine("2", "b"))
	}
}

func TestParagraphBeforeARowIsNoFooter(t *testing.T) {
	const start = "id,body\n1,a\n\nOrder total: 45 EUR\nThanks\n"
	requireRefusals(t, newImportOptions(t, FormatCSV), start+"2,b\n", "last field", 2, 4, 5)
	requireRefusals(t, newImportOptions(t, FormatCSV), start+"id,body\n2,b\n", "1 fields", 4, 5)
}

func TestSingleByteWordThatIsOneUTF8SequenceIsAccepted(t *testing.T) {
	for title, fileEncoding := range map[string]*charmap.Charmap{"Plášť": charmap.Windows1250, "чай": charmap.CodePage866, "แดง": charmap.Windows874} {
		options := newImportOptions(t, FormatCSV)
		options.Encoding = fileEncoding
		requireLines(t, options, encodeText(t, fileEncoding, "id,title\n1,"+title+"\n"), formatPutLine("1", `"title":"`+title+`"`))
		requireRefusals(t, options, "id,title\n1,"+title+"\n", "--encoding", 2)
	}
}

func TestDeniedNameThatIsNotTwoPrincipalsIsAccepted(t *testing.T) {
	for _, principal := range []string{"group:NotEveryone", "group:SecurityGroup:Sales", "group:PowerUSER:eu", "group:Not Everyone"} {
		requireLines(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+principal+"\n", formatPutLine("1", `"acl":{"version":1,"deny":["`+principal+`"]}`))
	}
}

func TestCapitalizedSecondPrincipalIsRefused(t *testing.T) {
	for _, cell := range []string{"group:interns User:bob", "group:interns/GROUP:vendors", "group:interns & User:bob"} {
		requireRefusals(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+cell+"\n", "JSON array", 2)
	}
	requireRefusals(t, newImportOptions(t, FormatCSV), "id,allow\n1,group:interns & User:bob\n", "several principals", 2)
	requireLines(t, newImportOptions(t, FormatCSV), "id,allow\n1,group:Security Group:Sales\n", formatPutLine("1", `"acl":{"version":1,"allow":["group:Security Group:Sales"]}`))
}
