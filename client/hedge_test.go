package client

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestStallingRoutersDoNotSetTheTail(t *testing.T) {
	const searchCount, usualLatency, stallPeriod = 6000, 7 * time.Millisecond, 90 * time.Millisecond
	fakeclock.RunTest(t, func(t *testing.T) {
		var stallDuration, requestCount, probeCount, stallingSearchCount atomic.Int64
		origin, urls := time.Now(), formatRouterURLs("router", 6)
		c := New(urls, "token", WithHTTPClient(&http.Client{Transport: handlerTransport(func(request *http.Request) string {
			latency := usualLatency
			if request.URL.Path == "/healthz" {
				probeCount.Add(1)
			} else if requestCount.Add(1); request.Host < "router2" && stallDuration.Load() > 0 {
				stallingSearchCount.Add(1)
			}
			if request.Host < "router2" {
				latency += max(0, time.Duration(stallDuration.Load())-time.Since(origin)%stallPeriod)
			}
			ctxtime.TrySleep(request.Context(), latency)
			return `{"generation":"http://` + request.Host + `"}`
		})}))
		measureSearches := func(stall time.Duration) (latencies []time.Duration, answerCounts [6]int) {
			stallDuration.Store(int64(stall))
			for range searchCount {
				start, routerIndex := time.Now(), -1
				page, err := c.Search(WithRouterObserver(t.Context(), func(index int) { routerIndex = index }), "acme", SearchRequest{})
				require.NoError(t, err)
				require.Equal(t, urls[routerIndex], page.Generation)
				latencies = append(latencies, time.Since(start))
				answerCounts[routerIndex]++
			}
			slices.Sort(latencies)
			return latencies, answerCounts
		}
		measureSearches(0)
		latencies, answerCounts := measureSearches(stallPeriod * 2 / 3)
		require.Equal(t, usualLatency, latencies[searchCount*99/100])
		require.LessOrEqual(t, latencies[searchCount*999/1000], 3*usualLatency)
		require.Less(t, slices.Max(answerCounts[:]), searchCount*27/100, "the fast routers get equal shares")
		require.Less(t, int(stallingSearchCount.Load()), searchCount/300, "only probes test the stalling routers")
		_, answerCounts = measureSearches(0)
		require.Greater(t, slices.Min(answerCounts[:]), searchCount/10, "the recovered routers are used again")
		require.Less(t, int(requestCount.Load()), 3*searchCount*103/100)
		require.Less(t, int(probeCount.Load()), searchCount/4)
	})
}

func TestOnlySearchesAreHedgedAndOnlyIfEnabled(t *testing.T) {
	for _, test := range []struct {
		options            []Option
		expectedHedgeCount int64
	}{{nil, 1}, {[]Option{WithoutRetries()}, 0}, {[]Option{WithHedging(false)}, 0}, {[]Option{WithoutRetries(), WithHedging(true)}, 1}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var requestCount, hedgeCount atomic.Int64
			transport := handlerTransport(func(request *http.Request) string {
				if requestCount.Add(1); request.Header.Get(api.RepeatedHeader) == "true" {
					hedgeCount.Add(1)
				}
				ctxtime.TrySleep(request.Context(), probeInterval/2)
				return "{}"
			})
			c := New(formatRouterURLs("router", 2), "token", append(test.options, WithHTTPClient(&http.Client{Transport: transport}))...)
			start := time.Now()
			_, err := c.Search(t.Context(), "acme", SearchRequest{})
			require.NoError(t, err)
			require.Equal(t, probeInterval/2, time.Since(start), "the first answer cancels the hedge")
			_, err = c.SetACL(t.Context(), "acme", "1", ACL{Version: 1})
			require.NoError(t, err)
			require.Equal(t, test.expectedHedgeCount, hedgeCount.Load())
			require.Equal(t, 2+2*test.expectedHedgeCount, requestCount.Load(), "a probe accompanies the hedge")
		})
	}
}

type refusingTransport struct{ requestCount int }

func (r *refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r.requestCount++
	return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, nil
}

func TestBudgetBoundsRetriesOfSearchesButNotOfRevocations(t *testing.T) {
	const searchCount = 1000
	fakeclock.RunTest(t, func(t *testing.T) {
		transport := &refusingTransport{}
		c := New([]string{"http://a"}, "token", WithHTTPClient(&http.Client{Transport: transport}))
		for range searchCount {
			_, err := c.Search(t.Context(), "acme", SearchRequest{})
			require.True(t, IsTransient(err), err)
		}
		require.LessOrEqual(t, transport.requestCount-searchCount, balance.MaxRepetitionBurst/2+searchCount/balance.RequestsPerRepetition)
		transport.requestCount = 0
		_, err := c.SetACL(t.Context(), "acme", "1", ACL{Version: 1})
		require.Error(t, err)
		require.Equal(t, defaultMaxAttempts, transport.requestCount)
	})
}
