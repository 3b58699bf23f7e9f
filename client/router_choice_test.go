package client

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// timedTransport answers after a round trip and a time in the router, and reports the latter.
type timedTransport func(*http.Request) (roundTrip, routerTime time.Duration)

func (getTimes timedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	roundTrip, routerTime := getTimes(request)
	time.Sleep(roundTrip + routerTime)
	header := http.Header{api.ServerTimingHeader: {api.FormatServerTiming(routerTime) + ", proxy;dur=1"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// The searches take 5 to 105 ms, so their latencies would not show stalls of up to 40 ms.
func TestRoundTripsFindStallingRoutersAmongUnequalSearches(t *testing.T) {
	const routerCount, searchCount = 9, 4000
	for _, networkDelay := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var searchCounts [routerCount]atomic.Int64
			origin := time.Now()
			c := New(formatRouterURLs("router", routerCount), "token", WithoutRetries(), WithHTTPClient(&http.Client{
				Transport: timedTransport(func(request *http.Request) (roundTrip, routerTime time.Duration) {
					index := request.Host[len("router")] - '0'
					if request.Method == http.MethodPost {
						searchCounts[index].Add(1)
						routerTime = 5*time.Millisecond + rand.N(100*time.Millisecond)
					}
					if index < 3 {
						roundTrip = max(0, 40*time.Millisecond-time.Since(origin)%(61*time.Millisecond))
					}
					return roundTrip + networkDelay, routerTime
				}),
			}))
			var searches sync.WaitGroup
			for range searchCount {
				time.Sleep(rand.N(20 * time.Millisecond))
				searches.Go(func() {
					_, err := c.Search(t.Context(), "acme", SearchRequest{})
					assert.NoError(t, err)
				})
			}
			searches.Wait()
			time.Sleep(probeTimeout)
			for index := range searchCounts {
				share := float64(searchCounts[index].Load()) / searchCount
				if index < 3 && networkDelay == time.Millisecond {
					require.Less(t, share, 0.04, "router %d", index)
				} else {
					require.InDelta(t, 0.14, share, 0.08, "router %d, networkDelay=%s", index, networkDelay)
				}
			}
		})
	}
}
