package console

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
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

func (f *proxyFixture) openDropDialog() {
	f.clickElement(newCard + ".drop")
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
	testcluster.MarkLongTest(t)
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
	f.clickElement("#roll-back")
	f.cutOver("g1")
	f.cutOver("g3")
	f.expectRefusal(conflictText)

	t.Log("a rollback succeeds without a new epoch while a cutover dialog is open")
	f.cutOver("g2", "acme")
	f.rollBack("g2")
	f.clickElement(newCard + ".cut-over")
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

// TestConsoleDetectsChangesWithinAnEpoch covers the changes that neither if_epoch nor if_id shows.
func TestConsoleDetectsChangesWithinAnEpoch(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	f.runSteps(t, []step{
		{"resume before the drop dialog opens on an outdated card", func() {
			f.setPaused(true)
			f.waitForText(newCard+".state", "paused")
			f.failPolls("generations")
			f.setPaused(false)
			f.waitForRoutePoll()
			f.openDropDialog()
			f.expectRefusal(conflictText)
		}},
		{"pause and resume after the drop dialog has opened without the route", func() {
			f.failPolls("route")
			f.openDropDialog()
			f.setPaused(true)
			f.setPaused(false)
			f.overrides.Clear()
			f.expectRefusal(conflictText)
		}},
		{"drop after the create dialog has opened without the route", func() {
			f.failPolls("route")
			f.clickElement("#create")
			f.setValue("#generation-name", "g2")
			require.NoError(f.t, f.api.DropGeneration(f.t.Context(), "g2", false))
			f.overrides.Clear()
			f.clickElement("#dialog-confirm")
			f.waitForText("#dialog-error", conflictText)
			f.createGeneration()
		}},
	})
}

func (f *proxyFixture) setPaused(isPaused bool) {
	send := f.api.ResumeGeneration
	if isPaused {
		send = f.api.PauseGeneration
	}
	_, err := send(f.t.Context(), "g2")
	require.NoError(f.t, err)
}

// waitForRoutePoll returns once the page shows a route that was read after the call.
func (f *proxyFixture) waitForRoutePoll() {
	f.failPolls("route")
	f.overrides.Delete("route")
	f.waitUntil(`!document.querySelector("[data-poll=route].stale")`)
}
