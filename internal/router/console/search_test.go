package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestSearchAndComparisonShowWhatTheAPIAnswers(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	f.runSteps(t, []step{
		{"repeated name", f.checkRepeatedName},
		{"refused field", f.checkRefusedField},
		{"refused line", f.checkRefusedLine},
		{"canceled synonyms", f.checkCanceledSynonyms},
		{"shared group", f.checkSharedGroup},
		{"similar documents", f.checkSimilarDocuments},
		{"other generations", f.checkOtherGenerations},
		{"repeated build", f.checkRepeatedBuild},
		{"narrow window", f.checkNarrowWindow},
	})
}

func (f *proxyFixture) newRouterProxy() http.Handler {
	routerURL, err := url.Parse(f.cluster.GetRouterURLs()[0])
	require.NoError(f.t, err)
	return httputil.NewSingleHostReverseProxy(routerURL)
}

func (f *proxyFixture) dropGeneration(name string) {
	require.NoError(f.t, f.api.DropGeneration(f.t.Context(), name, false))
	f.waitUntil(fmt.Sprintf(`![...candidate.options].some(({value}) => value === %q)`, name))
}

func (f *proxyFixture) checkRepeatedName() {
	for _, filter := range []string{`{"status":"open","status":"closed"}`, `{"or": [{"a": {"gt": 1, "\u0067t" : 2}}]}`} {
		f.submitSearch("printers", filter)
		f.waitForFieldError("#filter", "is repeated in one object")
	}
	f.submitSearch("printers", `{"or": [{"a": "\"a\": {"}, {"a": "a"}], "a": {"gt": 1}, "gt": 1}`)
	f.waitForText("#results", "0 hits")
}

func (f *proxyFixture) checkRefusedField() {
	f.submitSearch("printers", `{"priority":{"$gt":3}}`)
	f.waitForFieldError("#filter", `unknown field "$gt"`)
	f.setValue("#user", "user:ann")
	f.setValue("#filter", "")
	f.clickElement("#search button")
	f.waitForFieldError("#user", "without a prefix")
	f.waitUntil(`document.querySelectorAll("main .error:not(:empty)").length === 1`)
	f.clickElement("#edit-synonyms")
	f.setValue("#synonyms", `{"sets":[["a"]]}`)
	f.clickElement("#dialog-confirm")
	f.waitForFieldError("#synonyms", "sets[0] has 1 entries")
}

func (f *proxyFixture) checkRefusedLine() {
	const valid = `{"org": "acme", "user": "u", "query": "printers"}`
	for line, expected := range map[string]string{
		`{"org": "acme", "query": "x"}`:            "user is missing",
		`{"org": "acme", "query": "x", "user": 3}`: "user must be a string",
		`{"usr": "u"}`:             `unknown field "usr"`,
		`{"org": "a", "org": "b"}`: `the name "org" is repeated`,
	} {
		path := filepath.Join(f.t.TempDir(), "queries.ndjson")
		require.NoError(f.t, os.WriteFile(path, []byte(valid+"\r\n\r\n\r\n"+line), 0o600))
		runAction(f.browser, chromedp.SetUploadFiles(chromedp.CSS("#query-file"), []string{path}))
		f.waitForText("#comparison", "Line 4 of queries.ndjson: "+expected)
	}
}

func (f *proxyFixture) checkCanceledSynonyms() {
	f.submitSearch("printers", "")
	f.waitForText("#results", "1 hit")
	f.clickElement("#edit-synonyms")
	f.clickElement("#dialog-cancel")
	require.Contains(f.t, f.getText("#results"), "1 hit")
}

func (f *proxyFixture) checkSharedGroup() {
	// Only g2 has stems, and it prefers the shorter document of each ticket.
	var operations []client.Operation
	for i, values := range [][2]any{
		{"t1", []string{"t1"}}, {"2027-01-09T09:00:00+01:00", "2027-01-09T08:00:00.0Z"}, {nil, nil},
		{"2027-01-10", "2027-01-10 01:00:00+01"}, {"2027-01-11 08:00 UTC", "2027-01-11T09:30:00.000+0130"},
	} {
		for j, body := range []string{"scanner" + strings.Repeat(" filler", 20*(i+1)), "scanners" + strings.Repeat(" filler", i)} {
			operations = append(operations, client.Operation{Op: client.OpPut, Org: "acme", ID: fmt.Sprint("s", i, j), Version: 1, Body: body,
				Attributes: client.Attributes{"ticket": values[j]}, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
		}
	}
	_, err := f.api.WriteBulk(f.t.Context(), operations)
	require.NoError(f.t, err)
	f.setValue("#group-by", "ticket")
	f.submitSearch("scanner", "")
	f.waitForText("#results .hits:last-child", "6 hits")
	require.Equal(f.t, []string{"s2 1"}, runAction(f.browser, chromedp.Evaluate[[]string](
		`[...results.querySelectorAll(".hit")].filter((hit) => hit.textContent.includes("only here")).map((hit) => hit.querySelector("strong").title)`)))
}

func (f *proxyFixture) checkSimilarDocuments() {
	const button = ` [title="List similar documents"]`
	f.submitSearch("printers", "")
	f.waitForText("#results .hits:last-child", "1 hit")
	f.waitUntil(fmt.Sprintf(`document.querySelector(%q) && !document.querySelector(%q)`, ".hits:first-child"+button, ".hits:last-child"+button))
	f.cutOver("g2", "acme")
	f.submitSearch("printers", "")
	f.clickElement(".hits:last-child" + button)
	f.waitForText(".hits:last-child .similar", "in g2")
	f.clickElement(".hits:first-child" + button)
	f.waitForText(".hits:first-child .similar", "Only g2, which answers this organization")
	f.rollBack("g2")
}

func (f *proxyFixture) checkOtherGenerations() {
	f.submitSearch("printers", "")
	f.waitForText("#results .hits:last-child", "1 hit")
	release, router, ctx := make(chan struct{}), f.newRouterProxy(), f.t.Context()
	f.overrideResponse("recent", http.StatusOK, `{"queries": [{"org": "acme", "user": "u", "query": "printers"}]}`)
	f.overrides.Store("compare", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-release:
			router.ServeHTTP(writer, request)
		case <-ctx.Done():
		}
	}))
	f.clickElement("#compare")
	f.buildGeneration("g3")
	f.waitUntil(`candidate.options.length === 3`)
	require.Equal(f.t, "g2", runAction(f.browser, chromedp.Evaluate[string](`candidate.value`)))
	f.dropGeneration("g3")
	close(release)
	f.waitForText("#comparison h3", "g1 → g2")
	require.Contains(f.t, f.getText("#results .hits:last-child"), "1 hit")
}

func (f *proxyFixture) checkRepeatedBuild() {
	router := f.newRouterProxy()
	f.overrides.Store("generations", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			writer.WriteHeader(http.StatusBadGateway)
			writer = httptest.NewRecorder()
		}
		router.ServeHTTP(writer, request)
	}))
	f.clickElement("#create")
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "The outcome is unknown")
	f.overrides.Clear()
	f.confirmDialog()
	f.waitUntil(`candidate.options.length === 3`)
	f.dropGeneration("g3")
}

func (f *proxyFixture) checkNarrowWindow() {
	const windowHeight = 640
	name := strings.Repeat("n", 57)
	f.buildGeneration(name)
	f.cutOver(name, "acme")
	runAction(f.browser, chromedp.EmulateViewport(360, windowHeight))
	f.setValue("#candidate", name)
	f.submitSearch("scanner", "")
	f.waitForText("#results .hits:first-child", "in "+name)
	f.clickElement(`.hits:last-child [title="List similar documents"]`)
	f.waitForText(".hits:last-child .similar", "Similar in")
	require.Empty(f.t, runAction(f.browser, chromedp.Evaluate[[]string](overflowScript)))
	f.overrideResponse("cluster", http.StatusBadGateway, fmt.Sprintf(`{"status": 502, "detail": %q}`, strings.Repeat("127.0.0.1:7400 is unreachable. ", 10)))
	f.waitForText("#connection", "is unreachable")
	require.LessOrEqual(f.t, runAction(f.browser, chromedp.Evaluate[int](`document.querySelector("header").offsetHeight`)), windowHeight/4)
	f.saveScreenshot("narrow window")
}
