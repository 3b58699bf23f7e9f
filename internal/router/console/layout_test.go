package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// overflowScript lists the start of the text of each element that needs horizontal scrolling.
const overflowScript = `[document.documentElement, ...document.querySelectorAll("main :not(input), dialog")]
	.filter((element) => element.scrollWidth > element.clientWidth + 1 && element.clientWidth > 0)
	.map((element) => element.tagName + " " + element.textContent.trim().slice(0, 30))`

func TestNoColumnOverflows(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	word, org := strings.Repeat("w", 120), strings.Repeat("o", 120)
	_, err := f.api.PutDocument(t.Context(), org, "t", client.Document{Version: 1, Title: word, Body: word + " " + word[:40],
		ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
	require.NoError(t, err)
	// These responses have the long names and large numbers of a production cluster.
	expand := strings.NewReplacer("WORD", word, "ORG", org, "NAME", word[:40], "HOST", "genswitch12.search.production.example:7400").Replace
	const group = `{"id": 1023, "leader": "HOST", "replicas": [{"address": "HOST", "state": "unreachable"},
		{"state": "leader", "healthy": true}, {"state": "follower", "healthy": true}]}`
	const side = `{"empty_count": 0, "p50_ms": 1, "p99_ms": 2}`
	const checks = `"checks": [{"name": "lag", "passed": true, "measured": 4.125, "threshold": 5, "unit": "seconds", "detail": "on all reachable replicas"},
		{"name": "permissions", "measured": 3072, "threshold": 0, "unit": "failures", "detail": "partition 1023 on HOST: ORG"}]`
	for segment, body := range map[string]string{
		"cluster": `{"control": ` + group + `, "partitions": [` + group + `],
			"nodes": [{"address": "HOST", "zone": "northamerica1a", "replica_count": 1024, "leader_count": 341}]}`,
		"route":  `{"active": "g1", "epoch": 2, "pending_partitions": [], "rollout": {"generation": "g2", "percent": 99.99, "orgs": ["ORG"]}}`,
		"verify": `{` + checks + `}`,
		"recent": `{"queries": [{}]}`,
		"compare": `{"baseline": ` + side + `, "candidate": ` + side + `, "query_count": 1000, "skipped_count": 0, "overlap_at_10": 0.5,
			"newly_empty_count": 0, "top_hit_changed_count": 1, "changed_orgs": [{"org": "ORG", "query_count": 1000, "newly_empty_count": 0, "overlap": 0.5}],
			"changed_queries": [{"org": "acme", "query": "WORD", "baseline_ids": [], "candidate_ids": ["t"], "overlap": 0},
				{"org": "ORG", "user": "u", "query": "NAME", "baseline_ids": [], "candidate_ids": ["t"], "overlap": 0}]}`,
	} {
		f.overrideResponse(segment, http.StatusOK, expand(body))
	}
	f.overrideResponse("cutover", http.StatusConflict, expand(`{"status": 409, "detail": "the gate failed", `+checks+`}`))
	f.waitForText("#nodes", "unreachable")
	f.waitForText("#route-summary", "epoch 2")
	for _, selector := range []string{newCard + ".verify", "#compare", "#comparison tr:last-child .link", "#results .link"} {
		f.clickElement(selector)
	}
	f.waitForText(newCard+".gate", "Threshold")
	f.waitForText("#results .explanation", "chunk 1")
	checkWidths := func(name string) {
		for _, width := range []int64{360, 768, 1320} {
			runAction(f.browser, chromedp.EmulateViewport(width, 800))
			f.waitUntil(fmt.Sprint("innerWidth === ", width))
			assert.Empty(t, runAction(f.browser, chromedp.Evaluate[[]string](overflowScript)), "overflows of the %s at %d px", name, width)
			f.saveScreenshot(fmt.Sprint(name, " ", width))
		}
	}
	checkWidths("page")
	f.clickElement(newCard + ".cut-over")
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "Threshold")
	checkWidths("dialog")
}
