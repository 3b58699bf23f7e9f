package console

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func (b *browser) waitForFieldError(selector, text string) {
	b.t.Helper()
	b.waitForText(selector+"[aria-invalid=true] + .error", text)
	b.waitUntil(fmt.Sprintf("document.activeElement.matches(%q)", selector))
}

func TestInvalidInputIsExplainedBesideItsField(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	const hasNoFieldError = `!document.querySelector("label .error, [aria-invalid]")`
	f.runSteps(t, []step{
		{"filter", func() {
			for _, test := range []struct{ filter, expected string }{
				{`null`, "The filter must be a JSON object"},
				{`[1]`, "The filter must be a JSON object"},
				{`1.0`, "The filter must be a JSON object"},
				{`{“number”: 1}`, "typographic quotes"},
				{`{"number": 1,}`, "The filter is not valid JSON"},
			} {
				f.submitSearch("printers", test.filter)
				f.waitForFieldError("#filter", test.expected)
			}
			f.saveScreenshot("invalid filter")
			f.submitSearch("printers", `{"number": "“1”"}`)
			f.waitForText("#results", "0 hits")
			f.waitUntil(hasNoFieldError)
		}},
		{"blank organization and user", func() {
			f.setValue("#user", " ")
			for _, test := range []struct{ org, selector string }{{" ", "#org"}, {"acme", "#user"}} {
				f.setValue("#org", test.org)
				f.waitUntil(`(document.querySelector("#search").requestSubmit(), true)`)
				f.waitForFieldError(test.selector, "only whitespace")
			}
		}},
		{"scheme", func() {
			f.clickElement("#create")
			f.setValue("#scheme", `{"analyzer": `)
			f.clickElement("#dialog-confirm")
			f.waitForFieldError("#scheme", "The scheme is not valid JSON")
			f.saveScreenshot("invalid scheme")
			f.setValue("#preset", "technical")
			f.setValue("#generation-name", " ")
			f.clickElement("#dialog-confirm")
			f.waitForFieldError("#generation-name", "only whitespace")
			f.waitUntil(`!document.querySelector("#scheme + .error")`)
		}},
		{"blank organization list", func() {
			f.clickElement(newCard + ".cut-over")
			f.setValue("#scope", "orgs")
			f.setValue("#orgs", " \n\u00a0\t")
			f.clickElement("#dialog-confirm")
			f.waitForFieldError("#orgs", "The organization list has only whitespace")
			runAction(f.browser, chromedp.SendKeys(chromedp.CSS("#orgs"), "a"))
			f.waitUntil(hasNoFieldError)
		}},
		{"token", func() {
			// No poll runs on this page, so none is refused for the missing token.
			runAction(f.browser, chromedp.Navigate(f.url+"/console/icon.svg"))
			f.waitUntil(`(sessionStorage.clear(), true)`)
			f.loadPage()
			for _, test := range []struct{ token, expected string }{
				{"café", "Character 4 of the token is U+00E9"},
				{"東京", "Character 1 of the token is U+6771"},
				{"a\u200b" + f.cluster.Token, "Character 2 of the token is U+200B"},
			} {
				f.setValue("#token", test.token)
				f.clickElement("#sign-in button")
				f.waitForFieldError("#token", test.expected)
			}
			f.saveScreenshot("invalid token")
			f.setValue("#token", "\ufeff"+f.cluster.Token+"\u00a0")
			f.clickElement("#sign-in button")
			f.waitUntil(fmt.Sprintf(`sessionStorage["genswitch-token"] === %q && !document.querySelector("main").hidden`, f.cluster.Token))
		}},
	})
}
