package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// startHAProxy runs the configuration of deploy/ in front of the routers.
func (f *fixture) startHAProxy(binaryPath string) (_ *localcluster.Process, url string) {
	port, err := localcluster.ReservePorts(1)
	require.NoError(f.t, err)
	address := fmt.Sprint("127.0.0.1:", port.BasePort)
	argv := []string{"/usr/bin/env", "LISTEN_ADDRESS=" + address}
	for index, router := range f.Routers {
		argv = append(argv, fmt.Sprintf("ROUTER%d_ADDRESS=%s", index+1, router.Address))
	}
	configPath, err := filepath.Abs("../../../deploy/haproxy/haproxy.cfg")
	require.NoError(f.t, err)
	proxy, err := localcluster.StartProcess(append(argv, binaryPath, "-db", "-n", "100", "-f", configPath), filepath.Join(f.t.TempDir(), "haproxy.log"),
		func(exited *localcluster.Process, err error) {
			f.t.Errorf("HAProxy exited: %v: %s", err, exited.ReadLogTail(4096))
		})
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		assert.NoError(f.t, proxy.Kill())
		assert.NoError(f.t, port.Release())
	})
	return proxy, "http://" + address
}

func TestHAProxyLeavesAPausedRouterAndReturnsToIt(t *testing.T) {
	binaryPath, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip(err)
	}
	f := startParallelFixture(t, localcluster.Config{RouterCount: 3, PartitionCount: 1})
	proxy, url := f.startHAProxy(binaryPath)
	proxyClient := connectFixture(t, []string{url}, f.Token).api
	matchLog := func(pattern string) error {
		if log := proxy.ReadLogTail(1 << 20); !regexp.MustCompile(pattern).MatchString(log) {
			return fmt.Errorf("the log is %q", log)
		}
		return nil
	}
	const failedCheck = `genswitch/router2 is DOWN, reason: Layer7 timeout`
	require.NoError(t, f.Routers[1].SetGroupPaused(true))
	waitUntil(t, "HAProxy logs "+failedCheck, func() error { return matchLog(failedCheck) })
	require.NoError(t, f.Routers[1].SetGroupPaused(false))
	waitUntil(t, "HAProxy uses the router again", func() error {
		return cmp.Or(matchLog(failedCheck+`(?s:.*)genswitch/router2 is UP`),
			discardResult(proxyClient.Search(f.ctx, "acme", client.SearchRequest{Query: "q", User: "u"})))
	})

	// Concurrent requests go to different routers.
	require.NoError(t, f.Routers[1].SetGroupPaused(true))
	defer func() { assert.NoError(t, f.Routers[1].SetGroupPaused(false)) }()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	for range 2 * len(f.Routers) {
		requests.Go(func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/generations/absent/verify", nil)
			if !assert.NoError(t, err) {
				return
			}
			if response, err := http.DefaultClient.Do(request); err == nil {
				assert.NoError(t, response.Body.Close())
			}
			assert.NoError(t, ctx.Err(), "HAProxy must end a request to the paused router")
		})
	}
}
