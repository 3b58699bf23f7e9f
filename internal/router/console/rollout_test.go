package console

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	markupText = `<img src=x onerror="document.title='run'"><b>bold</b>`
	newCard    = `[data-name="g2"] `
)

func TestRolloutInBrowser(t *testing.T) {
	b := startBrowser(t)
	cluster := testcluster.Start(t, localcluster.Config{RouterCount: 1, PartitionCount: 2})
	api := client.New(cluster.GetRouterURLs(), cluster.Token)
	defer api.Close()
	var operations []client.Operation
	for i, body := range []string{"café 東京 resetting " + markupText, "reset the token"} {
		operations = append(operations, client.Operation{Op: client.OpPut, Org: "acme", ID: fmt.Sprint("t/", i), Version: 1,
			Title: markupText, Body: body, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
	}
	_, err := api.WriteBulk(t.Context(), operations)
	require.NoError(t, err)
	requireAnswerFrom := func(expected string) {
		t.Helper()
		response, err := api.Search(t.Context(), "acme", client.SearchRequest{Query: "reset", User: "u"})
		if err != nil || response.Generation != expected {
			t.Fatalf("response is %+v with error %v, expected one from %s", response, err, expected)
		}
	}
	_, err = api.Search(t.Context(), "acme", client.SearchRequest{Query: "resets <b>", User: "u", GroupBy: "ticket"})
	require.NoError(t, err)

	runAction(b, chromedp.Navigate(cluster.GetRouterURLs()[0]+"/console"))
	b.typeText("#token", "wrong")
	b.clickElement("#sign-in button")
	b.waitForText("#sign-in-error", "not an admin token")
	b.typeText("#token", cluster.Token)
	b.clickElement("#sign-in button")
	b.waitForText("#nodes", cluster.Nodes[0].Address)
	b.waitForText("#route-active", "g1")

	b.clickElement("#create")
	b.setValue("#scheme", `{"analyzer": {"tokenizer": "none"}}`)
	b.clickElement("#dialog-confirm")
	b.waitForFieldError("#scheme", "scheme.analyzer.tokenizer")
	b.setValue("#preset", "technical")
	b.clickElement("#run-estimate")
	b.waitForText("#estimate", "MB of disk in all")
	b.saveScreenshot("create")
	b.confirmDialog()
	b.waitForText(newCard+".state", "ready")

	b.clickElement(newCard + ".pause")
	b.waitForText(newCard+".state", "paused")
	b.clickElement(newCard + ".verify")
	b.waitForText(newCard+".gate", "failed")
	b.saveScreenshot("failed gate")
	b.clickElement(newCard + ".pause")
	b.waitForText(newCard+".state", "ready")
	b.clickElement(newCard + ".verify")
	b.waitForText(newCard+".gate", "2 documents match")

	chooseQueryFile := func(text string) {
		b.waitUntil(fmt.Sprintf(`((input, files) => (files.items.add(new File([%q], "judged.ndjson")), input.files = files.files,
			input.dispatchEvent(new Event("change"))))(document.querySelector("#query-file"), new DataTransfer())`, text))
	}
	chooseQueryFile("\n1 0 t/0 1")
	b.waitForText("#comparison", "Line 2 of judged.ndjson")
	chooseQueryFile(`{"org": "acme", "user": "u", "query": "resetting", "judgments": {"t/1": 1}}` + "\r\n")
	b.waitForText("#comparison .figures > :last-child", "1.000")

	b.clickElement("#compare")
	b.waitForText("#comparison .link", "resets <b>")
	b.clickElement("#comparison .link")
	b.waitForText("#results .hits:last-child .hit strong", markupText)
	b.waitUntil(`document.querySelector("#group-by").value === "ticket"`)
	b.waitUntil(`[...document.querySelectorAll("#results mark")].some((mark) => mark.textContent === "resetting")`)
	b.waitUntil(`document.querySelectorAll("main img, main b").length === 0 && document.title === "genswitch console"`)
	b.typeText("#query", "reset")
	b.clickElement("#search button")
	b.waitForText("#results .hits:first-child", "1 hit")
	b.waitForText("#results .hits:last-child", "2 hits")
	b.clickElement("#results .hits:last-child .hit .link")
	b.waitForText("#results .hits:last-child .explanation", "chunk 1 of 1")

	b.clickElement(newCard + ".cut-over")
	b.saveScreenshot("cutover")
	b.confirmDialog()
	b.waitForText("#route-rollout", "g2 · 10%")
	b.clickElement(newCard + ".cut-over")
	b.setValue("#scope", "orgs")
	b.typeText("#orgs", "acme")
	b.confirmDialog()
	b.waitForText("#route-rollout", "10% and 1 named")
	b.waitForText("#traffic-summary", "epoch 3")
	requireAnswerFrom("g2")
	b.waitForText("#traffic tr:last-child", "g2")
	_, err = api.Search(t.Context(), "acme", client.SearchRequest{Query: "absent", User: "u"})
	require.NoError(t, err)
	b.waitForText("#traffic tr:last-child td:nth-child(3)", "50.0%")
	b.saveScreenshot("rollout")

	// The route changes while the dialog is open, so its confirmation no longer applies.
	b.clickElement(newCard + ".cut-over")
	b.setValue("#scope", "all")
	_, err = api.RollBack(t.Context(), client.RollbackRequest{From: "g2"})
	require.NoError(t, err)
	b.clickElement("#dialog-confirm")
	b.waitForText("#dialog-error", "Someone else has changed the route")
	b.clickElement("#dialog-cancel")
	requireAnswerFrom("g1")

	b.waitForText("#route-summary", "epoch 4")
	b.waitUntil(`document.querySelector("#roll-back").hidden`)
	b.clickElement(newCard + ".cut-over")
	b.typeText("#percent", "100")
	b.confirmDialog()
	b.waitForText("#route-active", "g2 · all organizations")
	requireAnswerFrom("g2")

	b.clickElement("#roll-back")
	b.typeText("#rollback-orgs", "Acme")
	b.clickElement("#dialog-confirm")
	b.waitForText("#dialog-error", "Unknown organizations: Acme")
	b.typeText("#rollback-orgs", "acme")
	b.confirmDialog()
	b.waitForText("#route-orgs", "acme pinned to g1")
	b.waitForText("#route-active", "g2 · all other organizations")
	requireAnswerFrom("g1")
	b.saveScreenshot("pinned")
	b.clickElement(newCard + ".cut-over")
	b.confirmDialog()
	b.waitForText("#route-active", "g2 · all organizations")
	requireAnswerFrom("g2")

	b.clickElement("#roll-back")
	b.confirmDialog()
	b.waitForText("#route-active", "g1 · all organizations")
	requireAnswerFrom("g1")

	b.clickElement(newCard + ".drop")
	b.typeText("#typed-name", "g1")
	b.waitUntil(`!document.querySelector("dialog form").checkValidity()`)
	b.typeText("#typed-name", "g2")
	b.confirmDialog()
	b.waitUntil(`document.querySelectorAll("#generations article").length === 1`)

	require.NoError(t, cluster.Nodes[2].Kill())
	b.waitForText("#nodes", "unreachable")
	require.NoError(t, cluster.Routers[0].Kill())
	b.waitForText("#connection", "not current")
	b.saveScreenshot("outage")
}
