package client

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	unauthenticatedReply = `401 {"code":"unauthenticated","detail":"token expired"}`
	conflictReply        = `409 {"code":"version_conflict"}`
	notFoundReply        = `404 {"code":"not_found"}`
)

func newScriptedClient(t *testing.T, replies ...string) *Client {
	url, _ := startScriptedRouter(t, replies...)
	return New([]string{url}, "token")
}

func listStatuses(response *BulkResponse) (statuses []int) {
	for _, item := range response.Items {
		statuses = append(statuses, item.Status)
	}
	return statuses
}

func TestRefusedRetryOfAWriteHasUnknownOutcome(t *testing.T) {
	for _, refusal := range []string{unauthenticatedReply, conflictReply, notFoundReply} {
		_, err := newScriptedClient(t, unavailableReply, refusal).AddMember(t.Context(), "acme", "hr", "user:bob", 1)
		require.True(t, IsOutcomeUnknown(err), err)
		require.ErrorContains(t, err, refusal[:3])
	}
}

func TestRefusedRetryOfAReadIsARefusal(t *testing.T) {
	_, err := newScriptedClient(t, unavailableReply, notFoundReply).GetDocument(t.Context(), "acme", "1")
	require.True(t, HasCode(err, CodeNotFound), err)
	_, err = newScriptedClient(t, unavailableReply, unauthenticatedReply).Search(t.Context(), "acme", SearchRequest{})
	require.True(t, HasCode(err, CodeUnauthenticated), err)
}

func TestRollbackReadsANewEpochOnlyIfItWasNotApplied(t *testing.T) {
	const routeReply, epochReply = `200 {"epoch":1}`, `409 {"code":"epoch_conflict"}`
	_, err := newScriptedClient(t, routeReply, epochReply, routeReply, routeReply).RollBack(t.Context(), RollbackRequest{From: "g2"})
	require.NoError(t, err)
	_, err = newScriptedClient(t, routeReply, unavailableReply, epochReply).RollBack(t.Context(), RollbackRequest{From: "g2"})
	require.True(t, IsOutcomeUnknown(err), err)
}

func TestBulkItemsAfterARetry(t *testing.T) {
	const refusedItems = `200 {"items":[{"status":409},{"status":400}]}`
	const transientItems = `200 {"items":[{"status":503},{"status":429}]}`
	for name, test := range map[string]struct {
		replies          []string
		expectedStatuses []int
	}{
		"retry refused as a whole": {[]string{transientItems, `400 {"code":"invalid_request"}`}, []int{503, 429}},
		"retry possibly applied":   {[]string{transientItems, unavailableReply, unauthenticatedReply}, []int{503, 503}},
		"line possibly applied":    {[]string{transientItems, `200 {"items":[{"status":410},{"status":410}]}`}, []int{503, 410}},
		"request possibly applied": {[]string{unavailableReply, refusedItems, `200 {"items":[{"status":409}]}`}, []int{503, 400}},
		"request refused":          {[]string{overloadedReply, refusedItems}, []int{409, 400}},
	} {
		response, err := newScriptedClient(t, test.replies...).WriteBulk(t.Context(), make([]Operation, 2))
		require.NoError(t, err, name)
		require.Equal(t, test.expectedStatuses, listStatuses(response), name)
	}
}

func TestRefusalsOfAProxyAreRetried(t *testing.T) {
	_, err := newScriptedClient(t, "429 Too Many Requests", "408 Request Timeout", appliedReply).SetACL(t.Context(), "acme", "1", ACL{Version: 1})
	require.NoError(t, err)
}

func TestOnlyRedirectsThatKeepTheMethodAreFollowed(t *testing.T) {
	for status, isFollowed := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		url, requests := startScriptedRouter(t, appliedReply, appliedReply)
		proxy := httptest.NewServer(http.RedirectHandler(url+"/acl", status))
		t.Cleanup(proxy.Close)
		for _, options := range [][]Option{nil, {WithHTTPClient(proxy.Client())}} {
			_, err := New([]string{proxy.URL}, "token", options...).SetACL(t.Context(), "acme", "1", ACL{Version: 2})
			if isFollowed {
				require.NoError(t, err)
				require.Equal(t, "PUT /acl {\"version\":2}\n", <-requests)
			} else {
				require.ErrorContains(t, err, url)
				require.False(t, IsTransient(err))
				require.Empty(t, requests)
			}
		}
	}
}

func TestValuesWithoutAJSONEncodingAreRefused(t *testing.T) {
	c := newScriptedClient(t)
	for field, document := range map[string]Document{
		"/title":        {Title: "m\xfcller"},
		"/acl/deny":     {ACL: &ACL{Deny: []string{"user:m\xfcller"}}},
		"/attributes":   {Attributes: Attributes{"\xfc": 1}},
		"/attributes/a": {Attributes: Attributes{"a": []any{"\xfc"}}},
		"/attributes/n": {Attributes: Attributes{"n": math.NaN()}},
	} {
		_, err := c.PutDocument(t.Context(), "acme", "1", document)
		require.ErrorContains(t, err, field)
		require.True(t, HasCode(err, CodeInvalidRequest) && !IsTransient(err), err)
	}
	_, err := c.Search(t.Context(), "acme", SearchRequest{User: "m\xf6ller"})
	require.True(t, HasCode(err, CodeInvalidRequest), err)
}

func TestRawJSONIsSentUnaltered(t *testing.T) {
	const raw = `["\ud83d","` + "\xfc" + `"]`
	line, err := encodeLine(Attributes{"a": json.RawMessage(raw)})
	require.NoError(t, err)
	require.Equal(t, `{"a":`+raw+"}\n", string(line))
	_, err = encodeLine(Attributes{"a": json.RawMessage(raw), "b": "\xfc"})
	require.Error(t, err)
}

func TestNilSliceInAFilterIsAnEmptyList(t *testing.T) {
	var teams []string
	line, err := encodeLine(SearchRequest{Filter: map[string]any{"a": teams, "b": Condition{Not: teams}, "c": nil}})
	require.NoError(t, err)
	require.JSONEq(t, `{"query":"","filter":{"a":[],"b":{"not":[]},"c":null}}`, string(line))
}

func TestSliceOfANamedUint8IsAList(t *testing.T) {
	type priority uint8
	priorities := []priority{1, 2}
	line, err := encodeLine(SearchRequest{Filter: map[string]any{"a": priorities, "b": Condition{Not: priorities}, "c": []priority(nil), "d": []byte{1, 2}}})
	require.NoError(t, err)
	require.JSONEq(t, `{"query":"","filter":{"a":[1,2],"b":{"not":[1,2]},"c":[],"d":"AQI="}}`, string(line))
	line, err = encodeLine(Attributes{"a": priorities, "d": []byte{1, 2}})
	require.NoError(t, err)
	require.JSONEq(t, `{"a":[1,2],"d":"AQI="}`, string(line))
}

func TestPlaceholderOfAnUnencodableOperationPrecedesLaterOnes(t *testing.T) {
	url, requests := startScriptedRouter(t, `200 {"items":[{"status":400},{"status":400},{"status":424}]}`)
	response, err := New([]string{url}, "token").WriteBulk(t.Context(), []Operation{
		{Op: OpPut, Org: "o", ID: "d", Version: 2, Title: "f\xc3"}, {Op: OpPut, Org: "m\xfcller", ID: "d"}, {Op: OpSetACL, Org: "o", ID: "d"},
	})
	require.NoError(t, err)
	require.Equal(t, []int{400, 400, 424}, listStatuses(response))
	require.Contains(t, response.Items[0].Detail, "UTF-8")
	require.Contains(t, <-requests, `/v1/bulk?placeholders=true {"op":"put","org":"o","id":"d"}`+"\n"+`{"op":"put","org":"","id":"d"}`+"\n"+`{"op":"set_acl"`)
}

func TestBulkRefusesOnlyTheOperationWithInvalidUTF8(t *testing.T) {
	url, requests := startScriptedRouter(t, `200 {"items":[{"line":1,"status":200}]}`)
	valid := Operation{Op: OpPut, Org: "müller", Attributes: Attributes{"b": "<\ufffd>", "a": json.Number("9007199254740993"), "c": []string(nil)}}
	response, err := New([]string{url}, "token").WriteBulk(t.Context(), []Operation{valid, {Op: OpPut, Org: "m\xfcller"}})
	require.NoError(t, err)
	require.Equal(t, []int{200, 400}, listStatuses(response))
	require.Equal(t, 2, response.Items[1].Line)
	require.Contains(t, <-requests, `/v1/bulk {"op":"put","org":"müller","attributes":{"a":9007199254740993,"b":"<`+"\ufffd"+`>","c":null}}`)
}

func TestErrorOfAPutKeepsTheACLResultOfAnEarlierAttempt(t *testing.T) {
	url, _ := startScriptedRouter(t, `429 {"code":"overloaded","acl_result":"applied"}`, `429 {"code":"overloaded"}`)
	_, err := New([]string{url}, "token", WithMaxAttempts(2)).PutDocument(t.Context(), "o", "d", Document{Version: 1})
	require.Equal(t, ResultApplied, getError(err).ACLResult)
}
