package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// operatorFixture is a console on the first router, and a client of the second.
type operatorFixture struct {
	*browser
	cluster *localcluster.Cluster
	api     *client.Client
}

func (f *operatorFixture) createGeneration() {
	request := client.CreateGenerationRequest{Name: "g2", Scheme: []byte(analysis.BenchmarkSchemeJSON)}
	_, err := f.api.CreateGeneration(f.t.Context(), request)
	require.NoError(f.t, err)
}

func (f *operatorFixture) loadPage() {
	runAction(f.browser, chromedp.Navigate(f.cluster.GetRouterURLs()[0]+"/console/"))
}

func (f *operatorFixture) loadPageWithToken(token string) {
	f.waitUntil(fmt.Sprintf(`sessionStorage["genswitch-token"] = %q`, token))
	f.loadPage()
}

func (f *operatorFixture) signIn(token string) {
	f.typeText("#token", token)
	f.clickElement("#sign-in button")
	f.waitForText("#route-active", "g1")
}

func TestConsoleNeverMisleads(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := &operatorFixture{browser: startBrowser(t)}
	f.cluster = testcluster.Start(t, localcluster.Config{RouterCount: 2, PartitionCount: 2})
	f.api = client.New(f.cluster.GetRouterURLs()[1:], f.cluster.Token)
	defer f.api.Close()
	// Both generations find the first 12 for "reset". Only g2 finds the others, and it ranks them higher.
	var operations []client.Operation
	for i := range 25 {
		operations = append(operations, client.Operation{Op: client.OpPut, Org: "acme", ID: fmt.Sprint(i), Version: 1,
			Title: strings.Repeat("איפוס סיסמה ", 12) + "!", Body: []string{"reset the old vpn token", "resetting"}[min(i/12, 1)],
			Attributes: client.Attributes{"number": i}, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
	}
	_, err := f.api.WriteBulk(t.Context(), operations)
	require.NoError(t, err)
	f.createGeneration()
	f.loadPage()

	f.checkRevokedToken()
	f.checkSearchAndComparison()
	f.checkQueryExpansion()
	f.checkUnknownOrgs()
	f.checkPausedRouter()
	f.checkRollbackAndReusedName()
	f.checkOutage()
}

func (f *operatorFixture) checkRevokedToken() {
	token, err := f.api.CreateToken(f.t.Context(), client.CreateTokenRequest{Role: client.RoleAdmin})
	require.NoError(f.t, err)
	f.signIn(token.Token)
	_, err = f.api.RevokeToken(f.t.Context(), token.ID)
	require.NoError(f.t, err)
	f.waitForText("#sign-in-error", "is revoked, or belongs to another cluster. Sign in")
	f.signIn(f.cluster.Token)
}

func (f *operatorFixture) checkSearchAndComparison() {
	f.waitForText(newCard+".state", "ready")
	f.typeText("#org", " acme ")
	f.typeText("#user", "u")
	f.typeText("#query", "reset")
	f.typeText("#filter", `{"number": {"gt": 0}}`)
	f.clickElement("#search button")
	f.waitForText("#results .hits:first-child", "Top 10 of 11")
	f.waitForText("#results .hits:first-child", "not in g2's top 10")
	f.waitForText("#results .hits:last-child", "Top 10 of 24")
	f.waitUntil(`[...document.querySelectorAll(".hit strong")].every((title) =>
		title.scrollWidth <= title.clientWidth && title.lastChild.matches(":dir(rtl)"))`)
	for selector, text := range map[string]string{"#sort": "number", "#group-by": "number", "#facets": "number,", "#range-facets": `{"number": {"ranges": [{"lt": 4}]}}`} {
		f.typeText(selector, text)
	}
	f.clickElement("#search button")
	for _, text := range []string{"sorted by number · grouped by number", "20 of 24 values", "< 4"} {
		f.waitForText("#results .hits:last-child", text)
	}
	f.saveScreenshot("facets")

	sampled := client.New(f.cluster.GetRouterURLs()[:1], f.cluster.Token)
	defer sampled.Close()
	_, err := sampled.Search(f.t.Context(), "acme", client.SearchRequest{Query: "reset", User: "u", Filter: map[string]any{"number": 20}})
	require.NoError(f.t, err)
	f.waitUntil(`(compare.click(), baseline.value = "g2", candidate.value = "g1", baseline.dispatchEvent(new Event("change")))`)
	f.waitForText("#comparison h3", "g1 → g2")
	f.saveScreenshot("comparison")
	runAction(f.browser, chromedp.EmulateViewport(375, 800))
	f.waitUntil(`document.documentElement.scrollWidth <= 375 && document.querySelector("h1").offsetHeight < 30`)
	f.saveScreenshot("narrow")
	runAction(f.browser, chromedp.EmulateViewport(1320, 800))
	f.clickElement("#comparison .link")
	f.clickElement("#search button")
	f.waitForText("#results", `1 hit · filter {"number":20}`)
}

func (f *operatorFixture) checkQueryExpansion() {
	f.clickElement("#edit-synonyms")
	f.typeText("#synonyms", `{"sets": [["tunnel", "vpn"]]}`)
	f.confirmDialog()
	f.typeText("#query", "tunnel tokne")
	f.typeText("#filter", "{}")
	f.setValue("#passages", "1")
	f.setValue("#typos", "auto")
	f.clickElement("#search button")
	f.waitForText("#results", "Top 10 of 12 · corrected to tunnel token")
	f.waitForText("#results .passage", "reset the old vpn token")
	f.clickElement("#results .hits:last-child .hit .link:last-child")
	f.waitForText("#results .hits:last-child .similar", "Similar in g1")
	f.saveScreenshot("query expansion")

	f.clickElement("#edit-synonyms")
	f.waitUntil(`document.querySelector("dialog[open] #synonyms")?.value.includes('["tunnel","vpn"]')`)
	_, err := f.api.SetSynonyms(f.t.Context(), "acme", client.Synonyms{Version: 9, Sets: [][]string{}})
	require.NoError(f.t, err)
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "Nothing was saved")
	f.clickElement("#dialog-cancel")
}

func (f *operatorFixture) checkUnknownOrgs() {
	f.clickElement(newCard + ".cut-over")
	f.setValue("#scope", "orgs")
	f.typeText("#orgs", "Acme\nacme\nacme, initech")
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "Unknown organizations: 2 of 3")
	f.waitForText("#org-list", "unknown: Acme\nacme\nunknown: acme, initech")
	f.saveScreenshot("unknown organizations")
	f.clickElement("#allow-unknown")
	f.confirmDialog()
	f.waitForText("#route-orgs", "acme, initech")
}

func (f *operatorFixture) checkPausedRouter() {
	require.NoError(f.t, f.cluster.Routers[0].Pause())
	_, err := f.api.CutOver(f.t.Context(), "g2", client.CutoverRequest{})
	require.NoError(f.t, err)
	f.clickElement("#roll-back")
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "The outcome is unknown")
	f.clickElement("#dialog-cancel")
	f.waitForText("#connection", "route as of")
	f.waitForText("#health", "health unknown")
	f.waitUntil(`(scrollTo(0, 1e5), scrollY > 0 && connection.getBoundingClientRect().top >= 0)`)
	f.saveScreenshot("paused router")
	require.NoError(f.t, f.cluster.Routers[0].Resume())
	f.waitForText("#route-active", "g2 · all organizations")
	f.waitUntil(`!connection.checkVisibility()`)
	f.loadPage()
	f.waitUntil(`baseline.value === "g1" && candidate.value === "g2"`)
}

func (f *operatorFixture) checkRollbackAndReusedName() {
	f.clickElement("#roll-back")
	f.confirmDialog()
	f.loadPage()
	f.waitForText("#route-summary", "rolled back from g2")
	f.waitUntil(`document.querySelector("#roll-back").hidden`)

	f.clickElement(newCard + ".drop")
	f.typeText("#typed-name", "g2")
	require.NoError(f.t, f.api.DropGeneration(f.t.Context(), "g2", true))
	f.createGeneration()
	f.clickElement("#dialog-confirm")
	f.waitForText("#dialog-error", "its name now belongs to a newer one")
	f.clickElement("#dialog-cancel")
	_, err := f.api.GetGeneration(f.t.Context(), "g2")
	require.NoError(f.t, err)
}

func (f *operatorFixture) checkOutage() {
	token, err := f.api.CreateToken(f.t.Context(), client.CreateTokenRequest{Role: client.RoleAdmin})
	require.NoError(f.t, err)
	require.NoError(f.t, f.cluster.Nodes[2].Kill())
	f.waitForText("#health", "degraded, but all searches are served")
	require.NoError(f.t, f.cluster.Nodes[1].Kill())
	const cause = "The control group has lost its majority: 1 of 3 replicas can vote"
	for _, text := range []string{cause, f.cluster.Nodes[1].Address + " is unreachable", f.cluster.Nodes[2].Address + " is unreachable"} {
		f.waitForText("#connection", text)
	}

	// The router cannot check a revocable token without a majority, so it refuses the cluster status too.
	f.loadPageWithToken(token.Token)
	f.waitForText("#connection", "no partition that has a majority")
	f.waitForText("#connection", "only the root token")

	f.loadPageWithToken(f.cluster.Token)
	f.waitForText("#connection", cause)
	f.waitForText("#health", "2 of 2 partitions serve no searches")
	f.waitForText("#connection", "route unknown")
	f.waitUntil(`!document.querySelector("#route-bar").checkVisibility()`)
	f.saveScreenshot("no majority")
	require.NoError(f.t, f.cluster.Routers[0].Kill())
	f.clickElement("#compare")
	f.waitForText("#comparison", "use the console of another router")
}
