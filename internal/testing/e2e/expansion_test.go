package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const recencySchemeJSON = `{"analyzer": {"tokenizer": "words", "filters": ["fold_unicode", "keep_unstemmed", "stem_english"]},
	"chunker": {"type": "paragraph"}, "scorer": {"type": "bm25", "recency": {"attribute": "updated", "half_life_days": 30}}}`

func writeExpansionTickets(f *fixture, org string, now time.Time) {
	var operations []client.Operation
	addTicket := func(id, body, reader string, attributes client.Attributes) {
		acl := &client.ACL{Version: 1, Allow: []string{reader}}
		operations = append(operations, client.Operation{Op: client.OpPut, Org: org, ID: id, Version: 1, Body: body, Attributes: attributes, ACL: acl})
	}
	for i := range 12 {
		addTicket(fmt.Sprint("s", i), "Hello.\n\nThe signature is invalid.", "everyone", nil)
		addTicket(fmt.Sprint("private", i), "signatrues layoffs", "user:other", client.Attributes{"salary": i})
	}
	addTicket("48213", "Printer offline", "everyone", client.Attributes{"status": "open", "updated": "2001-01-01"})
	addTicket("recent", "Printer offline", "everyone", client.Attributes{"updated": now.Format(time.RFC3339)})
	addTicket("older", "Printer offline", "everyone", client.Attributes{"updated": now.AddDate(0, 0, -40).Unix()})
	addTicket("mention", "Duplicate of 48213. Single sign on fails.", "everyone", nil)
	addTicket("-Kq3", `<img src="data:image/png;base64,`+strings.Repeat("A", 300_000)+`"><p>A quorum`, "everyone", nil)
	addTicket("z", "An autograph of a very long name, for the catalog", "everyone", nil)
	addTicket("note", "merger quorum", "group:board", nil)
	operations = append(operations, client.Operation{Op: client.OpAddMember, Org: org, Group: "board", Principal: "user:" + readerUser, Version: 1},
		client.Operation{Op: client.OpSetSynonyms, Org: org, Version: 1, Sets: [][]string{{"sso", "single sign on"}, {"autograph", "signature"}}})
	response, err := f.api.WriteBulk(f.ctx, operations)
	require.NoError(f.t, err)
	require.False(f.t, response.Errors)
}

func TestExpandedQueriesAgreeInWholeAndSplitOrganizations(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	require.NoError(t, discardResult(f.api.CreateGeneration(f.ctx, client.CreateGenerationRequest{Name: newGeneration, Scheme: json.RawMessage(recencySchemeJSON)})))
	orgs, now := []string{"whole", "split"}, time.Now()
	for _, org := range orgs {
		writeExpansionTickets(f, org, now)
	}
	f.waitUntilNewGenerationIsReady()
	// Each organization has its own noise, so scores are compared with those before the split.
	hitsByQuery := map[string][]client.Hit{}
	checkQuery := func(query, expectedCorrection string, expectedIDs ...string) []client.Hit {
		t.Helper()
		request := client.SearchRequest{Query: query, Typos: client.TyposAuto, Passages: 2, Limit: 3, Generation: newGeneration}
		whole, split := searchUntilFresh(f, orgs[0], request), searchUntilFresh(f, orgs[1], request)
		if expected, isKnown := hitsByQuery[query]; isKnown {
			require.Equal(t, expected, split.Hits, query)
		}
		hitsByQuery[query] = split.Hits
		for _, response := range []*client.SearchResponse{whole, split} {
			var ids []string
			for _, hit := range response.Hits {
				ids = append(ids, hit.ID)
			}
			require.Equal(t, expectedIDs, ids, query)
		}
		require.Equal(t, [2]string{expectedCorrection, expectedCorrection}, [2]string{whole.CorrectedQuery, split.CorrectedQuery})
		if request.Typos = ""; expectedCorrection == "" {
			require.Equal(t, split.Hits, searchUntilFresh(f, orgs[1], request).Hits, query)
		}
		return split.Hits
	}
	for _, partitionCount := range []int{1, 4} {
		f.newOrganization("split").splitInto(partitionCount)
		passages := checkQuery("signatrue", "signature", "s0", "s1", "s10")[0].Passages
		require.Equal(t, []client.Passage{{Text: "The signature is invalid.", Start: 8, End: 33, Score: passages[0].Score}}, passages)
		checkQuery("layofs", "")
		checkQuery("sso", "", "mention")
		checkQuery("sso fials", "sso fails", "mention")
		checkQuery("autogrpah", "autograph", "z", "s0", "s1")
		checkQuery("autogrpah OR mergre -updated:*", "autograph OR merger -updated:*", "note", "z", "s0")
		checkQuery("-Kq3", "", "-Kq3")
		checkQuery("printer", "", "recent", "older", "48213")
		checkQuery("pritner status:open", "printer status:open", "48213")
		checkQuery("printer -status:open", "", "recent", "older")
		checkQuery("updated>now-7d", "", "recent")
		checkQuery("#48213", "", "48213", "mention")
		checkQuery("s11", "", "s11")
		checkQuery("private1", "")
		checkQuery("mergre", "merger", "note")
	}
	clear(hitsByQuery)
	output := f.runClientCommand(0, "", "search", "fials", "--typos", "auto", "--passages", "1", "--org", "split", "--user", readerUser)
	require.Regexp(t, `(?s)mention +0-41 +\S+ +Duplicate of 48213. Single sign on fails.\n.*Corrected query +fails\n`, output)
	require.Regexp(t, `older +\S+`, f.runClientCommand(0, "", "similar", "recent", "--org", "split", "--user", readerUser))

	for _, org := range orgs {
		require.Regexp(t, `note +\S+`, f.runClientCommand(0, "", "similar", "--org", org, "--user", readerUser, "--", "-Kq3"))
		for query, expected := range map[string]bool{"printer status:open": true, "printer -status:open": false, "updated>now-7d": false} {
			explanation, err := f.api.Explain(f.ctx, org, "48213", client.ExplainRequest{Query: query, User: readerUser})
			require.NoError(t, err)
			require.Equal(t, [2]bool{expected, expected}, [2]bool{explanation.Matches, explanation.Score > 0}, query)
		}
		request := client.SearchRequest{Query: "autograph invalld", Typos: client.TyposAuto, Limit: 7, Total: true}
		request.Cursor = searchUntilFresh(f, org, request).NextCursor
		require.NoError(t, discardResult(f.api.SetSynonyms(f.ctx, org, client.Synonyms{Version: 2, Sets: [][]string{}})))
		secondPage := searchUntilFresh(f, org, request)
		require.Equal(t, []int{5, 12}, []int{len(secondPage.Hits), int(*secondPage.Total)})
		require.NoError(t, discardResult(f.api.RemoveMember(f.ctx, org, "board", "user:"+readerUser, 2)))

		_, err := f.api.Search(f.ctx, org, client.SearchRequest{Query: "absent OR status:open", User: readerUser})
		requireCode(t, err, client.CodeInvalidRequest)
		token, err := f.api.CreateToken(f.ctx, client.CreateTokenRequest{Role: "search", Orgs: []string{org}, User: readerUser, Attributes: []string{"updated"}})
		require.NoError(t, err)
		limited := connectFixture(t, f.GetRouterURLs(), token.Token)
		require.Empty(t, searchUntilFresh(limited, org, client.SearchRequest{Query: "status:open"}).Hits)
		require.Len(t, searchUntilFresh(limited, org, client.SearchRequest{Query: "updated:2001-01-01"}).Hits, 1)
	}
	checkQuery("sso", "")
	checkQuery("mergre", "")
}
