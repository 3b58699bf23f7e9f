package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func formatRouterURLs(prefix string, count int) (urls []string) {
	for index := range count {
		urls = append(urls, fmt.Sprintf("http://%s%d", prefix, index))
	}
	return urls
}

func TestFailoverTimeIsIndependentOfThePausedRouterCount(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		transport := handlerTransport(func(request *http.Request) string {
			if strings.HasPrefix(request.Host, "paused") {
				return ""
			}
			return `{"result":"applied"}`
		})
		urls := append(formatRouterURLs("paused", 14), "http://ready")
		c := New(urls, "token", WithHTTPClient(&http.Client{Transport: transport}))
		for range urls {
			startTime := time.Now()
			_, err := c.RemoveMember(t.Context(), "acme", "hr", "user:bob", 1)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), probeInterval+probeTimeout+initialBackoff)
		}
		// The remaining probes must end inside the bubble.
		time.Sleep(time.Minute)
	})
}

func TestPausedRouterIsAvoidedWithATimeoutBelowTheProbeInterval(t *testing.T) {
	const shortTimeout = probeInterval / 5
	for _, test := range []struct{ callTimeout, attemptTimeout time.Duration }{{shortTimeout, time.Minute}, {time.Minute, shortTimeout}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			c := newTwoRouterClient(func(request *http.Request) string {
				if request.Host == "a" {
					return ""
				}
				return "{}"
			})
			WithAttemptTimeout(test.attemptTimeout)(c)
			measureSearches := func() time.Duration {
				startTime := time.Now()
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), test.callTimeout)
					_, _ = c.Search(ctx, "acme", SearchRequest{})
					cancel()
				}
				return time.Since(startTime)
			}
			require.LessOrEqual(t, measureSearches(), probeInterval+probeTimeout, "%+v", test)
			require.Zero(t, measureSearches(), "%+v", test)
			// The remaining probes must end inside the bubble.
			time.Sleep(time.Minute)
		})
	}
}

func TestRefusedConnectionsAreNeitherAttemptsNorUnknownOutcomes(t *testing.T) {
	url, _ := startScriptedRouter(t, conflictReply)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "stopped") {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	c := New(append(formatRouterURLs("stopped", 2*defaultMaxAttempts), url), "token", WithHTTPClient(&http.Client{Transport: transport}))
	_, err := c.SetACL(t.Context(), "acme", "1", ACL{Version: 1})
	require.True(t, HasCode(err, CodeVersionConflict), err)
}
