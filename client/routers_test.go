package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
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
	fakeclock.RunTest(t, func(t *testing.T) {
		var hasResumed atomic.Bool
		var answerCount atomic.Int64
		c := newTwoRouterClient(func(request *http.Request) string {
			if request.Host == "a" && !hasResumed.Load() {
				return ""
			}
			if request.Host == "a" && request.URL.Path != "/readyz" {
				answerCount.Add(1)
			}
			return "{}"
		})
		countAnswersFromA := func() int64 {
			for range 10 {
				_, err := c.RollBack(t.Context(), RollbackRequest{From: "g2", IfEpoch: new(uint64(2))})
				if err != nil {
					t.Fatal(err)
				}
				synctest.Wait()
			}
			return answerCount.Swap(0)
		}
		start := time.Now()
		if count := countAnswersFromA(); count != 0 || time.Since(start) > probeInterval+probeTimeout+initialBackoff {
			t.Errorf("10 calls took %s, expected one probeInterval and one probeTimeout", time.Since(start))
		}
		hasResumed.Store(true)
		time.Sleep(time.Minute)
		if count := countAnswersFromA(); count < 8 {
			t.Errorf("the resumed router answered %d of 20 requests, expected at least 8", count)
		}
	})
}

func TestLongRequestOnAReadyRouterIsNotRepeated(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		cutoverCount := 0
		c := newTwoRouterClient(func(request *http.Request) string {
			if request.Method == http.MethodPost {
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

func TestEveryAttemptOfASwitchNamesTheEpochBeforeIt(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		epoch, attemptCount := uint64(4), 0
		var mutex sync.Mutex // Readiness probes run on their own goroutines.
		c := newTwoRouterClient(func(request *http.Request) string {
			mutex.Lock()
			defer mutex.Unlock()
			if request.Method == http.MethodPost {
				var body RollbackRequest
				if err := json.NewDecoder(request.Body).Decode(&body); err != nil || body.IfEpoch == nil || *body.IfEpoch != epoch {
					t.Errorf("%s has if_epoch %v and error %v, expected %d", request.URL.Path, body.IfEpoch, err, epoch)
				}
				// The router of each first attempt pauses after it has read the body.
				if attemptCount++; attemptCount%2 == 1 {
					return ""
				}
				epoch++
			}
			return fmt.Sprintf(`{"epoch":%d}`, epoch)
		})
		_, rollbackErr := c.RollBack(t.Context(), RollbackRequest{From: "g2"})
		_, cutoverErr := c.CutOver(t.Context(), "g2", CutoverRequest{})
		if rollbackErr != nil || cutoverErr != nil || attemptCount != 4 {
			t.Errorf("errors %v and %v after %d attempts, expected none after 4", rollbackErr, cutoverErr, attemptCount)
		}
	})
}
