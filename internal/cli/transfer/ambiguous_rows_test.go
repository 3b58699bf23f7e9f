package transfer

import (
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func TestLongerRowUnderAnUnnamedColumnIsRefused(t *testing.T) {
	const header, valid, shifted = "id,title,body,\n", "1,a,b\n", "2,a,b,\n"
	requireRefusals(t, newImportOptions(t, FormatCSV), header+valid+shifted+valid+shifted, "quote fields", 3, 5)
	requireRefusals(t, newImportOptions(t, FormatCSV), header+shifted+valid, "quote fields", 3)
	requireLines(t, newImportOptions(t, FormatCSV), "id,title,\n1,a\n2,b\n", formatTitleLine("1", "a"), formatTitleLine("2", "b"))
}

func TestPrincipalsWithoutASeparatorAreRefused(t *testing.T) {
	for _, field := range []string{columnAllow, columnDeny} {
		for _, cell := range []string{"group:internsgroup:vendors", "group:auser:b", "group:networkgroup:b", "user:anneveryone", "{group:agroup:b}"} {
			requireRefusals(t, newImportOptions(t, FormatCSV), "id,"+field+"\n1,"+cell+"\n", "several principals", 2)
		}
	}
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
