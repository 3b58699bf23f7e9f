package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
)

func importSections(t *testing.T, format Format, input string) (lines []string, _ ImportSummary, _ error) {
	options, mock := newImportOptions(t, format), startMockBulk(t)
	options.Allow, options.SectionAllow = []string{"everyone"}, map[string][]string{"notes": {"group:agents"}}
	if strings.Contains(input, hitSourceField) {
		var err error
		options.Mapping, err = opensearch.ParseMapping(strings.Fields("comments[public=true].text=body comments[public=false].text=sections.notes title=- " +
			"blocked=sections.notes.deny:user log=sections.Audit auditors=sections.Audit.allow:group"))
		require.NoError(t, err)
	}
	summary, err := importReader(t.Context(), mock.api, strings.NewReader(input), options)
	return mock.lines, summary, err
}

func TestEveryFormatGivesTheSameSections(t *testing.T) {
	const expected = `{"op": "put", "org": "acme", "id": "1", "version": 1, "body": "printer", "sections": {"Audit": "opened", "notes": "refund\n\napproved"},
		"acl": {"version": 1, "allow": ["everyone"], "sections": {"Audit": {"allow": ["group:legal"]}, "notes": {"allow": ["group:agents"], "deny": ["user:bob"]}}}}`
	for input, format := range map[string]Format{
		"id,body,Sections.notes,sections.notes,sections.notes.Deny,sections.Audit,sections.Audit.allow,sections.blank\n1,printer,refund,approved,user:bob,opened,group:legal, \n":              FormatCSV,
		`{"id": 1, "body": "printer", "sections": {"notes": "refund\n\napproved", "Audit": "opened"}, "section_acls": {"notes": {"deny": ["user:bob"]}, "Audit": {"allow": ["group:legal"]}}}`: FormatNDJSON,
		`{"_id": "1", "_source": {"log": "opened", "auditors": "legal", "blocked": ["bob"], "comments": ` +
			`[{"text": "refund", "public": false}, {"text": "printer", "public": true}, {"text": "approved", "public": false}, {"text": "unknown"}]}}`: FormatNDJSON,
	} {
		lines, summary, err := importSections(t, format, input)
		require.NoError(t, err)
		require.Len(t, lines, 1, "%s gives %+v", input, summary)
		require.JSONEq(t, expected, lines[0])
		require.Zero(t, summary.UnreadableSectionCount)
	}
}

func TestOptionNeverReplacesAStatedAllowListOfASection(t *testing.T) {
	for input, format := range map[string]Format{
		"id,sections.notes,sections.notes.allow\n1,refund,\n":                                    FormatCSV,
		`{"id": 1, "sections": {"notes": "refund"}, "section_acls": {"notes": {"allow": null}}}`: FormatNDJSON,
		`{"id": 1, "sections": {"notes": "refund"}, "section_acls": {"notes": {"allow": []}}}`:   FormatNDJSON,
		`{"id": 1, "sections": {"notes": "refund"}, "section_acls": {"notes": null}}`:            FormatNDJSON,
		`{"id": 1, "sections": {"notes": "refund"}, "acl": {"version": 1, "allow": ["user:a"]}}`: FormatNDJSON,
	} {
		lines, summary, err := importSections(t, format, input)
		require.NoError(t, err)
		require.NotContains(t, lines[0], "group:agents", input)
		require.EqualValues(t, 1, summary.UnreadableSectionCount, input)
	}
}

func TestMisspelledDenyListOfASectionIsRefused(t *testing.T) {
	for input, format := range map[string]Format{
		"id,sections.notes,sections.Notes.deny\n1,refund,user:bob\n":                                    FormatCSV,
		"id,sections.notes,sections.notes.denied\n1,refund,user:bob\n":                                  FormatCSV,
		"id,sections.notes,sections.notes.deny\n1,refund,user:bob user:eve\n":                           FormatCSV,
		`{"id": 1, "sections": {"notes": "refund"}, "section_acls": {"note": {"deny": ["user:bob"]}}}`:  FormatNDJSON,
		`{"id": 1, "sections": {"notes": "refund"}, "section_acls": {"notes": {"Deny": ["user:bob"]}}}`: FormatNDJSON,
	} {
		lines, summary, err := importSections(t, format, input)
		require.True(t, err != nil || summary.RefusedCount == 1, input)
		require.NotContains(t, strings.Join(lines, ""), "refund", input)
	}
}
