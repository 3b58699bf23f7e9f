package console

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

const conflictText, reusedNameText = "Someone else has changed", "its name now belongs to a newer one"

// freezeResponse makes the proxy repeat the router's current response to a GET of segment, with current headers.
func (f *proxyFixture) freezeResponse(segment string) {
	routerURL, err := url.Parse(f.cluster.GetRouterURLs()[0])
	require.NoError(f.t, err)
	var frozen atomic.Pointer[[]byte]
	proxy := httputil.NewSingleHostReverseProxy(routerURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		frozen.CompareAndSwap(nil, &body)
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(bytes.NewReader(*frozen.Load()))
		return nil
	}
	f.overrides.Store(segment, proxy)
	require.Eventually(f.t, func() bool { return frozen.Load() != nil }, browserTimeout, 20*time.Millisecond)
}

// openDialog returns once the page has handled the responses to the requests that the click has started.
func (f *proxyFixture) openDialog(selector string) {
	f.waitUntil(fmt.Sprintf(`document.querySelector(%[1]q)?.checkVisibility() && !document.querySelector(%[1]q).disabled`, selector))
	f.waitUntil(fmt.Sprintf(`((sendRequest) => {
		window.pendingCount = 0;
		window.fetch = async (...input) => {
			pendingCount++;
			const response = await sendRequest(...input), text = await response.text();
			setTimeout(() => pendingCount--);
			return Object.assign(response, {text: () => text});
		};
		document.querySelector(%q).click();
		return window.fetch = sendRequest;
	})(fetch)`, selector))
	f.waitUntil("pendingCount === 0")
}

func (f *proxyFixture) openDropDialog() {
	f.openDialog(newCard + ".drop")
	f.typeText("#typed-name", "g2")
}

// expectRefusal confirms the open dialog, which must show text and leave g2 and the route unchanged.
func (f *proxyFixture) expectRefusal(text string) {
	f.t.Helper()
	before, err := f.api.GetRoute(f.t.Context())
	require.NoError(f.t, err)
	f.clickElement("#dialog-confirm")
	f.waitUntil(`!document.querySelector("dialog").open || document.querySelector("#dialog-error .error")`)
	_, err = f.api.GetGeneration(f.t.Context(), "g2")
	require.NoError(f.t, err)
	after, err := f.api.GetRoute(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, before, after)
	f.waitForText("#dialog-error", text)
	f.clickElement("#dialog-cancel")
}

func TestConsoleNeverActsOnAnOutdatedView(t *testing.T) {
	f := startProxyFixture(t)
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	f.buildGeneration("g3")

	t.Log("the rejected generation becomes the rollback target while its drop dialog is open")
	f.cutOver("g2")
	f.rollBack("g2")
	f.openDropDialog()
	f.cutOver("g2")
	f.cutOver("g3")
	f.expectRefusal(conflictText)

	t.Log("it does so before the dialog opens, on a page that shows the earlier route")
	f.cutOver("g2")
	f.rollBack("g2")
	f.freezeResponse("route")
	requireSuccess(f.api.CutOver(t.Context(), "g2", client.CutoverRequest{}))
	requireSuccess(f.api.CutOver(t.Context(), "g3", client.CutoverRequest{}))
	f.openDropDialog()
	f.expectRefusal(conflictText)
	f.overrides.Clear()

	t.Log("the target of an open rollback dialog changes")
	f.openDialog("#roll-back")
	f.cutOver("g1")
	f.cutOver("g3")
	f.expectRefusal(conflictText)

	t.Log("a rollback succeeds without a new epoch while a cutover dialog is open")
	f.cutOver("g2", "acme")
	f.rollBack("g2")
	f.openDialog(newCard + ".cut-over")
	f.rollBack("g2")
	f.expectRefusal(conflictText)

	t.Log("a paused generation is resumed while its drop dialog is open")
	requireSuccess(f.api.PauseGeneration(t.Context(), "g2"))
	f.openDropDialog()
	requireSuccess(f.api.ResumeGeneration(t.Context(), "g2"))
	f.expectRefusal(conflictText)

	t.Log("the name of a displayed generation is reused")
	f.freezeResponse("generations")
	f.waitForText(newCard+".pause", "Pause")
	require.NoError(t, f.api.DropGeneration(t.Context(), "g2", false))
	f.createGeneration()
	f.clickElement(newCard + ".pause")
	f.waitForText("#generations", reusedNameText)
	successor, err := f.api.GetGeneration(t.Context(), "g2")
	require.NoError(t, err)
	require.False(t, successor.Paused)
}
