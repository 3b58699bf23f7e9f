package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// TestLongBuildShowsProgressRateAndRemainingTime stalls the scans of two partitions, and releases them in turn.
func TestLongBuildShowsProgressRateAndRemainingTime(t *testing.T) {
	testcluster.MarkLongTest(t)
	const documentCount, documentBytes, elapsedMilliseconds = 40, 1000, 4
	f := startProxiedConsole(t, localcluster.Config{NodeCount: 3, RouterCount: 1, PartitionCount: 2})
	var operations []client.Operation
	for i := range documentCount {
		operations = append(operations, client.Operation{Op: client.OpPut, Org: fmt.Sprint("org", i), ID: "t", Version: 1,
			Body: strings.Repeat("text ", documentBytes/5), ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
	}
	_, err := f.api.WriteBulk(t.Context(), operations)
	require.NoError(t, err)
	setBugs := func(bugs ...fault.Bug) {
		for _, node := range f.cluster.Nodes {
			require.NoError(t, node.SetFaults(fault.Plan{Bugs: bugs}))
		}
	}
	setBugs(fault.StallScan)
	// The page's clock advances only when the test sets it, so that the rate is exact.
	f.waitUntil(`Date.now = () => 1e6`)
	f.createGeneration()
	f.waitForText(newCard+".state", "building")
	f.waitUntil(fmt.Sprintf(`document.querySelector(%q).textContent === "0 of %d documents · 0 MB of index on disk"`, newCard+".counts", documentCount))
	require.Equal(t, "0%", f.getText(newCard+"figcaption strong"))

	f.failPolls("generations")
	setBugs(fault.StallOddPartitionScans)
	body, progress := f.waitForPartialBuild(documentCount)
	f.waitUntil(fmt.Sprintf(`Date.now = () => 1e6 + %d`, elapsedMilliseconds))
	f.answerOnePoll("generations", body)
	doneCount := int(progress.DocumentsDone)
	require.Less(t, doneCount, documentCount)
	f.waitForText(newCard+".counts", fmt.Sprintf("%d of %d documents", doneCount, documentCount))
	f.saveScreenshot("build progress")
	require.Equal(t, fmt.Sprint(100*doneCount/documentCount, "%"), f.getText(newCard+"figcaption strong"))
	counts := f.getText(newCard + ".counts")
	match := regexp.MustCompile(`· ([\d.]+) MB/s · ([\d.]+) (s|m)(?:in)? left ·`).FindStringSubmatch(counts)
	require.NotNil(t, match, "%q has no rate and remaining time", counts)
	rate, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	require.InDelta(t, float64(doneCount*documentBytes)/1e3/elapsedMilliseconds, rate, 0.051)
	remainingTime, err := time.ParseDuration(match[2] + match[3])
	require.NoError(t, err)
	tolerance := 0.051
	if match[3] == "m" {
		tolerance = 30
	} else if !strings.Contains(match[2], ".") {
		tolerance = 0.5
	}
	require.InDelta(t, progress.ETASeconds, remainingTime.Seconds(), tolerance)

	f.overrides.Clear()
	f.clickElement(newCard + ".pause")
	f.waitForText(newCard+".state", "paused")
	require.Regexp(t, `^\d+ of \d+ documents · [\d.]+ MB of index on disk$`, f.getText(newCard+".counts"))
	f.clickElement(newCard + ".pause")
	setBugs()
	f.waitForText(newCard+".state", "ready")
	require.Equal(t, "100%", f.getText(newCard+"figcaption strong"))
	require.Regexp(t, `^[\d.]+ MB of index on disk$`, f.getText(newCard+".counts"))
}

// waitForPartialBuild returns a list of the generations in which g2 has an estimate and every node has reported, and the progress of g2.
func (f *proxyFixture) waitForPartialBuild(documentCount int) (body []byte, progress client.Progress) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.cluster.GetRouterURLs()[0]+"/v1/generations", nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.cluster.Token)
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err = io.ReadAll(response.Body)
		var decoded struct{ Generations []client.Generation }
		require.NoError(t, errors.Join(err, response.Body.Close(), json.Unmarshal(body, &decoded)))
		require.Len(t, decoded.Generations, 2)
		progress = decoded.Generations[1].Progress
		require.Positive(t, progress.ETASeconds)
		require.EqualValues(t, documentCount, progress.DocumentsTotal)
	}, browserTimeout, 20*time.Millisecond)
	return body, progress
}

// answerOnePoll answers the next request for segment with body. Later ones fail, so the page keeps that view.
func (f *proxyFixture) answerOnePoll(segment string, body []byte) {
	f.overrides.Store(segment, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		f.overrideResponse(segment, http.StatusBadGateway, "")
		_, _ = writer.Write(body)
	}))
}

func TestReloadCancelsALongGate(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startProxyFixture(t)
	node := f.cluster.Nodes[0]
	countLogEntries := func(event string) int {
		return strings.Count(node.ReadLogTail(1<<20), "a stalled verification has "+event)
	}
	checkReload := func(expectedNotice string, selectors ...string) {
		before, err := f.api.GetRoute(f.t.Context())
		require.NoError(f.t, err)
		earlierCount := countLogEntries("started")
		require.NoError(f.t, node.SetFaults(fault.Plan{Bugs: []fault.Bug{fault.StallVerifications}}))
		// On a loaded machine, a probe could time out and cancel the gate before the reload does.
		f.waitUntil(`(window.sendRequest = fetch, window.fetch = async (url, options) => url === "../healthz" ? new Response() : sendRequest(url, options))`)
		for _, selector := range selectors {
			f.clickElement(selector)
		}
		require.Eventually(f.t, func() bool { return countLogEntries("started") > earlierCount }, browserTimeout, 20*time.Millisecond)
		f.waitForText("body", "Working…")

		runAction(f.browser, chromedp.Reload())
		f.waitForText("#interruption", expectedNotice)
		require.Eventually(f.t, func() bool { return countLogEntries("ended") == countLogEntries("started") }, browserTimeout, 20*time.Millisecond,
			"the gate continues after the reload")

		// Gates run one at a time, so this one ends after the interrupted one would have switched the route.
		require.NoError(f.t, node.SetFaults(fault.Plan{}))
		f.clickElement(newCard + ".verify")
		f.waitForText(newCard+".gate", "Checked at")
		after, err := f.api.GetRoute(f.t.Context())
		require.NoError(f.t, err)
		require.Equal(f.t, before, after)
		runAction(f.browser, chromedp.Reload())
		f.waitForText("#route-active", "g1 · all organizations")
		require.Empty(f.t, f.getText("#interruption"))
	}
	f.runSteps(t, []step{
		{"cutover", func() { checkReload(`"Cut over to g2" was interrupted`, newCard+".cut-over", "#dialog-confirm") }},
		{"gate alone", func() { checkReload("The gate of g2 was canceled", newCard+".verify") }},
	})
}
