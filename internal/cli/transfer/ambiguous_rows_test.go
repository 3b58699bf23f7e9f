package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFurtherHeaderWithoutKnownNamesEndsTheImport(t *testing.T) {
	for firstRow, headers := range map[string][]string{
		"1,VPN,Reset the token.":   {"case_number,topic,internal_note", "Fallnummer,Thema,Interne Notiz", "番号,件名,メモ", "numero,sujet,remarque,"},
		"vpn,VPN,Reset the token.": {"topic,id,internal_note", "Thema,ID,Notiz", "fall,thema,interneNotiz"},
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
