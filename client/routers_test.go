package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// handlerTransport serves requests in memory. An empty body means that the router never responds.
type handlerTransport func(*http.Request) (body string)

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body := handle(request)
	if body == "" || request.Context().Err() != nil {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func newTwoRouterClient(handle handlerTransport) *Client {
	return New([]string{"http://a", "http://b"}, "token", WithHTTPClient(&http.Client{Transport: handle}))
}

func TestPausedRouterIsLeftAndUsedAgainAfterItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasResumed atomic.Bool
		c := newTwoRouterClient(func(request *http.Request) string {
			if request.Host == "a" && !hasResumed.Load() {
				return ""
			}
			return `{"active":"` + request.Host + `"}`
		})
		countAnswersFromA := func() (count int) {
			for range 10 {
				route, err := c.RollBack(t.Context(), RollbackRequest{From: "g2"})
				if err != nil {
					t.Fatal(err)
				}
				count += strings.Count(route.Active, "a")
				synctest.Wait()
			}
			return count
		}
		start := time.Now()
		if count := countAnswersFromA(); count != 0 || time.Since(start) > probeInterval+probeTimeout+initialBackoff {
			t.Errorf("10 calls took %s, expected one probeInterval and one probeTimeout", time.Since(start))
		}
		hasResumed.Store(true)
		time.Sleep(time.Minute)
		if count := countAnswersFromA(); count < 4 {
			t.Errorf("the resumed router answered %d of 10 calls, expected at least 4", count)
		}
	})
}

func TestLongRequestOnAReadyRouterIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutoverCount := 0
		c := newTwoRouterClient(func(request *http.Request) string {
			if request.URL.Path != "/readyz" {
				cutoverCount++
				time.Sleep(25 * time.Second)
			}
			return "{}"
		})
		if _, err := c.CutOver(t.Context(), "g2", CutoverRequest{}); err != nil || cutoverCount != 1 {
			t.Errorf("error %v after %d requests, expected success after 1", err, cutoverCount)
		}
	})
}
