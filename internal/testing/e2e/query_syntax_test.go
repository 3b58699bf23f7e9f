package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// syntaxBodies are by document ID. Each title is "Ticket" and the ID.
var syntaxBodies = map[string]string{
	"now": "reset password now", "was": "password was reset",
	"force": "git push --force was rejected", "push": "git push was rejected",
	"minus": "exit code -1 at -٥ degrees", "exit": "exit code unknown at degrees",
	"closed": "INC-1234 was closed by the network team", "room": "INC-9: room 1234",
	"ann": "from ann.lee@example.com", "bob": "ann wrote to bob.lee@example.com",
	"path": "see /var/log/syslog", "words": "log the syslog var",
	"backup": "backup failed", "restore": "restore failed", "either": "backup or restore",
	"access": "Access worked before. Now: access denied.",
	"long":   "denied " + strings.Repeat("access x ", 150) + strings.Repeat("y ", 400) + "access denied",
}

// markHighlights returns the snippet of hit with each highlight in brackets.
func markHighlights(hit client.Hit) string {
	text := hit.Snippet
	for _, highlight := range slices.Backward(hit.Highlights) {
		text = text[:highlight[0]] + "[" + text[highlight[0]:highlight[1]] + "]" + text[highlight[1]:]
	}
	return text
}

func TestQuerySyntax(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 2}})
	orgs := []*organization{f.newOrganization("whole"), f.newOrganization("split")}
	for _, org := range orgs {
		var puts []client.Operation
		for id, body := range syntaxBodies {
			put := org.newPut(id)
			put.Title, put.Body, put.Attributes = "Ticket "+id, body, client.Attributes{"failed": strings.Contains(body, "failed")}
			puts = append(puts, put)
		}
		org.writeOperations(append(puts, org.newPut("revoked"), org.newRevocation("revoked"))...)
	}
	f.buildNewGeneration()
	for _, org := range orgs {
		for _, generation := range []string{oldGeneration, newGeneration} {
			search := func(request client.SearchRequest) []client.Hit {
				request.Generation, request.Limit = generation, 100
				hits := org.searchUntilFresh(f.api, request).Hits
				slices.SortFunc(hits, func(left, right client.Hit) int { return strings.Compare(left.ID, right.ID) })
				return hits
			}
			checkSyntaxMatches(t, search)
			checkSyntaxHighlights(t, search)
		}
	}
}

func checkSyntaxMatches(t *testing.T, search func(client.SearchRequest) []client.Hit) {
	checkIDs := func(request client.SearchRequest, expected string) {
		var ids []string
		for _, hit := range search(request) {
			ids = append(ids, hit.ID)
		}
		if actual := strings.Join(ids, " "); actual != expected {
			t.Errorf("query=%q, operator=%q: ids=%q, expected %q", request.Query, request.Operator, actual, expected)
		}
	}
	for query, expected := range map[string]string{
		`“reset password”`: "now", `„reset password“`: "now", `”reset password”`: "now", `« reset password »`: "now",
		`»reset password«`: "now", `「reset password」`: "now", `＂reset password"`: "now", `reset -“reset password”`: "was",

		"git push --force": "force", "git push -force": "push", "exit code -1": "minus", "at -٥ degrees": "minus",
		"git -- push --- -": "force push",

		"INC-1234": "closed", "inc -INC-1234": "room", "INC-12*": "closed", "inc -INC-12*": "room", "ann.lee@example.com": "ann",
		"/var/log/syslog": "path",

		"backup OR restore": "backup either restore", "backup or restore": "either", "failed backup OR restore": "backup restore",
		"backup OR INC-1234 OR syslo*": "backup closed either path words", `"reset password" OR "exit code 1"`: "minus now",
		"OR": "either", "backup OR": "either", `backup "OR" restore`: "either",
		"backup OR -failed": "access ann backup bob closed either exit force long minus now path push room was words",

		"title:backup": "backup", `title:"ticket push"`: "push", "title:rest*": "restore", "backup -title:backup": "either",

		"": "", "...": "", "-backup": "",
	} {
		checkIDs(client.SearchRequest{Query: query}, expected)
	}
	checkIDs(client.SearchRequest{Query: "INC-1234", Operator: client.OperatorOr}, "closed room")
	checkIDs(client.SearchRequest{Query: "“reset password” backup", Operator: client.OperatorOr}, "now")
	for _, query := range []string{"", " \t", "*", " * "} {
		checkIDs(client.SearchRequest{Query: query, Filter: map[string]any{"failed": true}}, "backup restore")
	}
	if hits := search(client.SearchRequest{Query: "*"}); len(hits) != len(syntaxBodies) {
		t.Errorf("query=*: hitCount=%d, expected %d", len(hits), len(syntaxBodies))
	}
}

func checkSyntaxHighlights(t *testing.T, search func(client.SearchRequest) []client.Hit) {
	for _, test := range []struct{ query, operator, expectedEnd string }{
		{`"access denied"`, "", "Access worked before. Now: [access] [denied]."},
		{`"access denied" access`, "", "[Access] worked before. Now: [access] [denied]."},
		{"access-den*", "", "Access worked before. Now: [access] [denied]."},
		{"access-denied", client.OperatorOr, "[Access] worked before. Now: [access] [denied]."},
		{`worked OR "denied access"`, "", "Access [worked] before. Now: access denied."},
		{"title:access worked", "", "Access [worked] before. Now: access denied."},
		{`title:long "access denied"`, "", "y y [access] [denied]"},
	} {
		hits := search(client.SearchRequest{Query: test.query, Operator: test.operator})
		if len(hits) == 0 || !strings.HasSuffix(markHighlights(hits[0]), test.expectedEnd) {
			t.Errorf("query=%q: hits=%+v, expected the first snippet to end with %q", test.query, hits, test.expectedEnd)
		}
	}
}
