package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestPrefixTotalAndSortHoldAcrossSplits(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, priorities := f.newOrganization("acme"), map[string]int{}
	org.writeRange(0, 150, func(index int) client.Operation {
		put := org.newPut(formatID(index))
		if index%5 != 0 {
			priorities[put.ID] = org.random.IntN(12) - 3
			put.Attributes = client.Attributes{"priority": priorities[put.ID]}
		}
		return put
	})
	org.writeRange(0, 40, func(index int) client.Operation { return org.newRevocation(formatID(3 * index)) })
	org.writeRange(0, 10, func(index int) client.Operation { return org.newDelete(formatID(7 * index)) })
	index := org.buildReference(oldGeneration)

	bodyPatterns := []*regexp.Regexp{regexp.MustCompile(`\bprin`), regexp.MustCompile(`\b(vpn|to)`), regexp.MustCompile(`\breset\b`)}
	for round, query := range []string{"PRIN* -andr*", "vpn to*", "reset"} {
		request := client.SearchRequest{Query: query, Limit: 7}
		org.requireHits(org.applyStatistics(index, request), request, org.readAllPages(f.api, request, oldGeneration), len(org.documents))
		matches := slices.DeleteFunc(index.Search(query, false), func(hit reference.Hit) bool { return org.revoked[hit.ID] })
		order, sign := []string{client.OrderAscending, client.OrderDescending}[round%2], 1-2*(round%2)
		getRank := func(id string) int {
			if priority, found := priorities[id]; found {
				return sign * priority
			}
			return 100
		}
		slices.SortFunc(matches, func(a, b reference.Hit) int { return cmp.Or(getRank(a.ID)-getRank(b.ID), cmp.Compare(a.ID, b.ID)) })

		request.Sort, request.Total = &client.Sort{Attribute: "priority", Order: order}, true
		firstPage := org.searchUntilFresh(f.api, request)
		org.splitInto(2 + round)
		if request.Cursor = firstPage.NextCursor; request.Cursor == "" {
			t.Fatalf("query %q has %d matches and no cursor, expected several pages", query, len(matches))
		}
		for _, page := range []*client.SearchResponse{firstPage, org.searchUntilFresh(f.api, request)} {
			if page.Total == nil || *page.Total != int64(len(matches)) {
				t.Fatalf("query %q: response is %+v, expected the total %d", query, page, len(matches))
			}
		}
		hits := append(firstPage.Hits, org.readAllPages(f.api, request, oldGeneration)...)
		isEqual := func(a client.Hit, b reference.Hit) bool {
			// A match in the title alone has no highlight.
			return a.ID == b.ID && (len(a.Highlights) > 0) == bodyPatterns[round].MatchString(org.documents[a.ID].Body)
		}
		if !slices.EqualFunc(hits, matches, isEqual) {
			t.Fatalf("query %q in order %s: hits are %+v, expected %v with highlights", query, order, hits, matches)
		}
		request.Sort = nil
		_, err := org.searchOnce(f.api, request)
		requireCode(t, err, client.CodeInvalidRequest)
	}
}

func TestStripHTMLSearchesVisibleText(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	page := org.newPut("page")
	page.Body = "<script>" + strings.Repeat("secret(); ", 9000) + "</script><p>Visit the <b>ca</b>f&eacute;</p>"
	org.writeOperations(page)
	scheme := json.RawMessage(`{"analyzer": {"tokenizer": "unicode", "filters": ["lowercase"], "strip_html": true}}`)
	_, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) {
		return f.api.CreateGeneration(f.ctx, client.CreateGenerationRequest{Name: newGeneration, Scheme: scheme})
	})
	require.NoError(t, err)
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	org.requireMatchingIDs(f.api, client.SearchRequest{Query: "secret"})
	response, err := callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) {
		return f.api.Search(f.ctx, org.name, client.SearchRequest{Query: "café", User: readerUser})
	})
	require.NoError(t, err)
	if len(response.Hits) != 1 || response.Hits[0].Snippet != "Visit the café" || fmt.Sprint(response.Hits[0].Highlights) != "[[10 15]]" {
		t.Fatalf("hits are %+v, expected the visible text with café highlighted", response.Hits)
	}
}

func TestPresetFindsAndHighlightsInterruptedWords(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	require.NoError(t, discardResult(f.api.CreateGeneration(f.ctx, client.CreateGenerationRequest{Name: newGeneration, Scheme: []byte(analysis.Presets[2].SchemeJSON)})))
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	for index, test := range []struct{ contentType, body, query, highlight string }{
		{"text/plain", "先月分の請求\r\n書を再送", "請求書", "請求\r\n書"},
		{"text/plain", "今日は返\n金 ok\n返\nno\n金", "返金", "返\n金"},
		{"text/html", "<p>三楼的打\n  印机", "打印*", "打印"},
		{"text/html", "<p><ruby>領収<rt>りょうしゅう</rt></ruby>書の再発行", "領収書", "領収書"},
		{"text/plain", "job: \x1b[31mFATAL\x1b[0m \x1b[1;33mdeadlock\x1b[0m", `"fatal deadlock"`, "FATAL|deadlock"},
		{"text/plain", "grep: sched\x1b[01;31m\x1b[Kuler\x1b[m stops", "scheduler", "sched\x1b[01;31m\x1b[Kuler"},
	} {
		org, body := fmt.Sprint("org", index), strings.Repeat("filler text\n", 100)+test.body
		require.NoError(t, discardResult(f.api.PutDocument(f.ctx, org, "t", client.Document{
			Version: 1, Body: body, ContentType: test.contentType, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}},
		})))
		hits := searchUntilFresh(f, org, client.SearchRequest{Query: test.query, Passages: 1}).Hits
		require.Len(t, hits, 1, test.query)
		var highlights []string
		for _, highlight := range hits[0].Highlights {
			highlights = append(highlights, hits[0].Snippet[highlight[0]:highlight[1]])
		}
		require.Equal(t, test.highlight, strings.Join(highlights, "|"))
		require.Positive(t, hits[0].Passages[0].Score, test.query)
	}
}
