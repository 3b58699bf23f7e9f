package console

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const largeNumber = json.Number("1234567890123456789")

// proxyFixture is a console behind a proxy.
type proxyFixture struct {
	*operatorFixture
	url string
	// overrides maps the last segment of a path to the http.HandlerFunc that replaces the router.
	overrides sync.Map
}

func (f *proxyFixture) loadPage() { runAction(f.browser, chromedp.Navigate(f.url+"/console/")) }

func (f *proxyFixture) overrideResponse(segment string, status int, body string) {
	f.overrides.Store(segment, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}))
}

// failPolls returns once a poll of segment has failed. The page then keeps its view until the override is deleted.
func (f *proxyFixture) failPolls(segment string) {
	detail := rand.Text()
	f.overrideResponse(segment, http.StatusBadGateway, fmt.Sprintf(`{"status": 502, "detail": %q}`, detail))
	f.waitForText("#connection", detail)
}

func (f *proxyFixture) buildGeneration(name string) {
	_, err := f.api.CreateGeneration(f.t.Context(), client.CreateGenerationRequest{Name: name, Scheme: []byte(analysis.BenchmarkSchemeJSON)})
	require.NoError(f.t, err)
	f.waitForText(fmt.Sprintf("[data-name=%q] .state", name), "ready")
}

func (f *proxyFixture) cutOver(name string, orgs ...string) {
	route, err := f.api.CutOver(f.t.Context(), name, client.CutoverRequest{Orgs: orgs})
	require.NoError(f.t, err)
	f.waitForText("#route-summary", fmt.Sprint("epoch ", route.Epoch))
}

func (f *proxyFixture) rollBack(from string) {
	route, err := f.api.RollBack(f.t.Context(), client.RollbackRequest{From: from})
	require.NoError(f.t, err)
	f.waitForText("#route-summary", fmt.Sprint("epoch ", route.Epoch))
}

func (f *proxyFixture) putTicket(version int64) {
	_, err := f.api.PutDocument(f.t.Context(), "acme", "t", client.Document{Version: version, Body: "resetting printers",
		Attributes: client.Attributes{"number": largeNumber}, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
	require.NoError(f.t, err)
}

func (f *proxyFixture) submitSearch(query, filter string) {
	for selector, value := range map[string]string{"#org": "acme", "#user": "u", "#query": query, "#filter": filter} {
		f.setValue(selector, value)
	}
	f.waitUntil(`(document.querySelector("#search").requestSubmit(), true)`)
}

// startProxyFixture returns a console that shows g1 as active and g2 as ready.
func startProxyFixture(t *testing.T) *proxyFixture {
	f := startProxiedConsole(t, localcluster.Config{NodeCount: 1, RouterCount: 1, PartitionCount: 1})
	f.putTicket(1)
	f.buildGeneration("g2")
	return f
}

// startProxiedConsole returns a console that is signed in to an empty cluster.
func startProxiedConsole(t *testing.T, config localcluster.Config) *proxyFixture {
	f := &proxyFixture{operatorFixture: &operatorFixture{browser: startBrowser(t)}}
	f.cluster = testcluster.Start(t, config)
	f.api = client.New(f.cluster.GetRouterURLs(), f.cluster.Token)
	t.Cleanup(f.api.Close)
	routerURL, err := url.Parse(f.cluster.GetRouterURLs()[0])
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, isOverridden := f.overrides.Load(path.Base(request.URL.Path))
		if !isOverridden {
			handler = httputil.NewSingleHostReverseProxy(routerURL)
		}
		handler.(http.Handler).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	t.Cleanup(proxy.CloseClientConnections)
	f.url = proxy.URL
	f.loadPage()
	f.signIn(f.cluster.Token)
	return f
}

func TestConsoleShowsTrueState(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	f.runSteps(t, []step{
		{"typed large number", f.checkTypedLargeNumber},
		{"typed decimal", f.checkTypedDecimal},
		{"restored cluster", f.checkRestoredCluster},
		{"command headers", f.checkCommandHeaders},
		{"sampled query", f.checkSampledQuery},
		{"late answer", f.checkLateAnswer},
		{"explanation after edit", f.checkExplanationAfterEdit},
		{"results of dropped generation", f.checkResultsOfDroppedGeneration},
		{"existing name", f.checkExistingName},
		{"dialog during request", f.checkDialogDuringRequest},
		{"reload during request", f.checkReloadDuringRequest},
		{"failed loads", f.checkFailedLoads},
		{"silent leader", f.checkSilentLeader},
		{"undone rollouts", f.checkUndoneRollouts},
	})
}

type step struct {
	name  string
	check func()
}

// runSteps runs each step as a subtest, on a newly loaded page that shows g2 as ready.
func (f *proxyFixture) runSteps(t *testing.T, steps []step) {
	for _, step := range steps {
		t.Run(step.name, func(t *testing.T) {
			f.t = t
			f.overrides.Clear()
			f.loadPage()
			f.waitUntil(`document.querySelector("#candidate")?.value === "g2"`)
			step.check()
		})
	}
}

func (f *proxyFixture) checkTypedLargeNumber() {
	f.submitSearch("printers", fmt.Sprintf(`{"number": %s}`, largeNumber))
	f.waitForText("#results", fmt.Sprintf(`1 hit · filter {"number":%s}`, largeNumber))
}

func (f *proxyFixture) checkTypedDecimal() {
	f.submitSearch("printers", `{"number": 1767225600.123456789}`)
	f.waitForText("#results", `filter {"number":1767225600.123456789}`)
}

func (f *proxyFixture) checkRestoredCluster() {
	f.overrideResponse("route", http.StatusOK, `{"active": "g2", "epoch": 9, "pending_partitions": []}`)
	f.waitForText("#route-summary", "epoch 9")
	f.overrides.Clear()
	f.waitForText("#route-summary", "epoch 1")
}

func (f *proxyFixture) checkCommandHeaders() {
	f.overrides.Store("pause", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		_, _ = fmt.Fprintf(writer, `{"detail": "has both headers: %t"}`, request.Header.Get(api.SequenceHeader) != "" && request.Header.Get(api.RequestIDHeader) != "")
	}))
	f.clickElement(newCard + ".pause")
	f.waitForText("#generations", "has both headers: true")
}

func (f *proxyFixture) checkSampledQuery() {
	_, err := f.api.Search(f.t.Context(), "acme", client.SearchRequest{Query: "reset\nprinter", User: "u", Filter: map[string]any{"number": largeNumber}})
	require.NoError(f.t, err)
	f.waitUntil(`(compare.click(), true)`)
	f.clickElement("#comparison .link")
	f.waitForText("#results .hits:last-child", "1 hit")
	f.waitUntil(`query.value === "reset printer"`)
}

func (f *proxyFixture) checkLateAnswer() {
	// The held searches fail without I/O, so the page has handled that before the next evaluation.
	f.waitUntil(`(window.failures = [], window.sendRequest = fetch, window.fetch = (url, options) => options.body?.includes("slow")
		? new Promise((_, reject) => failures.push(reject)) : sendRequest(url, options))`)
	f.submitSearch("slow", "")
	f.submitSearch("printers", "")
	f.waitForText("#results", "1 hit")
	f.waitUntil(`failures.map((fail) => fail()).length === 2`)
	f.waitForText("#results", "1 hit")
}

func (f *proxyFixture) checkExplanationAfterEdit() {
	f.submitSearch("printers", "")
	f.waitForText("#results", "1 hit")
	f.putTicket(2)
	f.clickElement("#results .hit .link")
	f.waitForText("#results .explanation", "The document has changed since the search")
}

func (f *proxyFixture) checkResultsOfDroppedGeneration() {
	f.submitSearch("printers", "")
	f.waitForText("#results", "1 hit")
	f.overrideResponse("generations", http.StatusBadGateway, "")
	f.waitUntil(`results.closest(".stale")`)
	generations, err := f.api.ListGenerations(f.t.Context())
	require.NoError(f.t, err)
	generations[1].ID++
	body, err := json.Marshal(map[string]any{"generations": generations})
	require.NoError(f.t, err)
	f.overrideResponse("generations", http.StatusOK, string(body))
	f.waitUntil(`results.textContent === "These results were removed, because g2 has been dropped or paused."`)
}

func (f *proxyFixture) checkExistingName() {
	f.clickElement("#create")
	f.setValue("#generation-name", "g2")
	f.setValue("#scheme", analysis.BenchmarkSchemeJSON)
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "no build was started")
}

func (f *proxyFixture) startUnansweredCutover() {
	f.overrides.Store("cutover", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	f.clickElement(newCard + ".cut-over")
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-cancel", "Stop waiting")
}

func (f *proxyFixture) checkDialogDuringRequest() {
	f.startUnansweredCutover()
	// This is the browser's reaction to a repeated Escape.
	f.waitUntil(`(document.querySelector("dialog").close(), true)`)
	f.clickElement("#dialog-cancel")
	f.waitForText("#dialog-error", "or may still be. You stopped waiting")
}

func (f *proxyFixture) checkReloadDuringRequest() {
	f.startUnansweredCutover()
	f.loadPage()
	f.waitForText("main", `"Cut over to g2" was interrupted`)
}

func (f *proxyFixture) checkFailedLoads() {
	f.overrideResponse("presets.json", http.StatusBadGateway, "")
	f.overrideResponse("route", http.StatusServiceUnavailable, "")
	f.loadPage()
	f.waitForText("#connection", "route unknown")
	f.submitSearch("printers", "")
	f.waitForText("#results", "the control group has not answered")
	f.clickElement("#create")
	f.waitForText("#dialog-body", "presets.json could not be loaded (HTTP status 502)")
}

func (f *proxyFixture) checkSilentLeader() {
	const group = `{"leader": "", "replicas": [{"state": "unreachable"}, {"state": "leaderless"}, {"state": "follower"}]}`
	f.overrideResponse("cluster", http.StatusOK, `{"nodes": [], "control": `+group+`, "partitions": [`+group+`]}`)
	f.waitForText("#health", "degraded: 1 of 1 partitions have yet to elect a leader")
}

func (f *proxyFixture) checkUndoneRollouts() {
	f.cutOver("g2")
	f.buildGeneration("g3")
	f.cutOver("g3", "acme")
	f.waitUntil(`document.querySelector('[data-name="g1"] .cut-over').disabled`)
	f.rollBack("g3")
	require.NoError(f.t, f.api.DropGeneration(f.t.Context(), "g3", false))
	f.waitForText("#route-summary", "epoch 4 · rollback target g1")
	f.clickElement("#roll-back")
	f.waitForText("#dialog-body", "g1, whose last reported lag is")
	f.confirmDialog()

	f.buildGeneration("g4")
	f.cutOver("g4", "acme")
	f.rollBack("g4")
	f.waitUntil(`document.querySelector("#roll-back").hidden`)
	f.waitForText(newCard+".role", "rolled back")
	f.clickElement(newCard + ".drop")
	f.waitUntil(`document.querySelector("#typed-name") && document.querySelector("#dialog-body .error").textContent === ""`)
}
