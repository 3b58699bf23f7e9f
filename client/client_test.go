package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

// startScriptedRouter answers with one "STATUS BODY" after another, and reports each request.
func startScriptedRouter(t *testing.T, replies ...string) (url string, requests <-chan string) {
	received, pending := make(chan string, len(replies)), make(chan string, len(replies))
	for _, reply := range replies {
		pending <- reply
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		select {
		case reply := <-pending:
			received <- fmt.Sprint(request.Method, " ", request.RequestURI, " ", string(body))
			var status int
			_, _ = fmt.Sscan(reply, &status)
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, reply[4:])
		default:
			t.Errorf("unexpected request %s %s", request.Method, request.RequestURI)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, received
}

const (
	overloadedReply  = `429 {"code":"overloaded"}`
	unavailableReply = `503 {"code":"unavailable"}`
	appliedReply     = `200 {"result":"applied","version":9223372036854775807}`
)

func TestRetries(t *testing.T) {
	for _, test := range []struct {
		replies        []string
		code           string
		outcomeUnknown bool
	}{
		{[]string{overloadedReply, `502 Bad Gateway`, appliedReply}, "", false},
		{[]string{overloadedReply, overloadedReply, overloadedReply}, CodeOverloaded, false},
		{[]string{unavailableReply, overloadedReply, overloadedReply}, CodeUnavailable, true},
		{[]string{`409 {"code":"version_conflict"}`}, CodeVersionConflict, false},
	} {
		url, requests := startScriptedRouter(t, test.replies...)
		_, err := New([]string{url}, "token", WithMaxAttempts(3)).DeleteDocument(t.Context(), "..", "a/b", 1)
		if (err != nil || test.code != "") && !HasCode(err, test.code) || IsOutcomeUnknown(err) != test.outcomeUnknown || len(requests) != len(test.replies) {
			t.Errorf("replies %v: error %v after %d requests", test.replies, err, len(requests))
		}
		if actual, expected := <-requests, "DELETE /v1/orgs/%2E%2E/documents/a%2Fb?version=1 "; actual != expected {
			t.Errorf("request = %q, expected %q", actual, expected)
		}
	}
}

func TestRetryGoesToAnotherRouter(t *testing.T) {
	failingURL, _ := startScriptedRouter(t, unavailableReply, unavailableReply)
	workingURL, _ := startScriptedRouter(t, appliedReply, appliedReply)
	c := New([]string{failingURL, workingURL}, "token", WithMaxAttempts(2))
	for range 2 {
		if result, err := c.SetACL(t.Context(), "o", "d", ACL{Version: 1}); err != nil || result.Version != 1<<63-1 {
			t.Errorf("result = %+v, %v", result, err)
		}
	}
}

func TestBulkRetriesOnlyTransientItems(t *testing.T) {
	url, requests := startScriptedRouter(t,
		`200 {"items":[{"status":400},{"status":429},{"status":200},{"status":503}]}`,
		`200 {"items":[{"line":1,"status":200},{"line":2,"status":429}]}`)
	result, err := New([]string{url}, "token", WithMaxAttempts(2)).WriteBulk(t.Context(), []Operation{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}})
	if err != nil {
		t.Fatal(err)
	}
	expected := []BulkItem{{Line: 1, Status: 400}, {Line: 2, Status: 200}, {Line: 3, Status: 200}, {Line: 4, Status: 503}}
	if !slices.Equal(result.Items, expected) || !result.Errors {
		t.Errorf("result = %+v, expected the items %+v", result, expected)
	}
	<-requests
	if retry := <-requests; strings.Count(retry, "\n") != 2 || !strings.Contains(retry, `"b"`) || !strings.Contains(retry, `"d"`) {
		t.Errorf("retry = %s, expected the lines of b and d", retry)
	}
}

func TestAttributesKeepIntegersExact(t *testing.T) {
	url, _ := startScriptedRouter(t, `200 {"version":1,"attributes":{"n":9007199254740993}}`)
	document, err := New([]string{url}, "token").GetDocument(t.Context(), "o", "d")
	if err != nil || fmt.Sprint(document.Attributes["n"]) != "9007199254740993" {
		t.Errorf("document = %+v, %v", document, err)
	}
}

func TestWriteCanceledByAnotherRefusalHasUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel(&Error{Status: http.StatusConflict, Code: CodeVersionConflict})
		<-request.Context().Done()
	}))
	defer server.Close()
	_, err := New([]string{server.URL}, "token").DeleteDocument(ctx, "acme", "t-1", 1)
	if !IsOutcomeUnknown(err) || HasCode(err, CodeVersionConflict) || !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected a cancellation with an unknown outcome", err)
	}
}
