package transfer

import (
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func TestGroupNameMayHaveAWordThatEndsWithAPrincipalKind(t *testing.T) {
	for _, principal := range []string{"group:Workgroup:Sales", "group:power-user:eu"} {
		requireLines(t, newImportOptions(t, FormatCSV), "id,allow\n1,"+principal+"\n", formatPutLine("1", `"acl":{"version":1,"allow":["`+principal+`"]}`))
		requireRefusals(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+principal+"\n", "JSON array", 2)
	}
	for _, cell := range []string{"user:annuser:bob", `group:a\ngroup:b`, "group:a.group:b", "group:1group:2", "group:営業とgroup:人事"} {
		requireRefusals(t, newImportOptions(t, FormatCSV), "id,deny\n1,"+cell+"\n", "several principals", 2)
	}
}

func TestDeniedNameThatCouldBeTwoPrincipalsNeedsAJSONArray(t *testing.T) {
	const start = "id,allow,deny\n1,everyone,\n2,everyone,"
	requireRefusals(t, newImportOptions(t, FormatCSV), start+"group:workgroup:sales", "write a JSON array", 3)
	requireLines(t, newImportOptions(t, FormatCSV), start+`"[""group:workgroup:sales""]"`, formatPutLine("1", `"acl":{"version":1,"allow":["everyone"]}`),
		formatPutLine("2", `"acl":{"version":1,"allow":["everyone"],"deny":["group:workgroup:sales"]}`))
}

func TestSingleByteTextIsToldFromUTF8(t *testing.T) {
	for fileEncoding, titles := range map[*charmap.Charmap][]string{
		charmap.Windows1252: {"Ich weiß… nicht", "PRIORITÉ\u00a0: haute", "NESTLÉ’s", "CAFÉ…", "HYVÄ…"},
		charmap.Windows1251: {"Ні", "Её", "Ні. Ні"},
	} {
		options := newImportOptions(t, FormatCSV)
		options.Encoding = fileEncoding
		for _, title := range titles {
			requireLines(t, options, encodeText(t, fileEncoding, "id,title\n1,"+title+"\n"), formatPutLine("1", `"title":"`+title+`"`))
		}
		for _, title := range []string{"josé", "Ayşe", "İK", "да", "20 °C", "林", "jose\u0300"} {
			requireRefusals(t, options, "id,title\n1,"+title+"\n", "--encoding", 2)
		}
	}
}
