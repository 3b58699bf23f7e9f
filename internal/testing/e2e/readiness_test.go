package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestCutOffRouterIsUnreadyAndRefusesWithoutCallingNodes(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 2})
	cutOff := f.connectWithToken(&client.AccessToken{Token: f.Token}, f.GetRouterURLs()[1])
	search := func() error {
		return discardResult(cutOff.Search(f.ctx, "acme", client.SearchRequest{Query: "q", User: "u"}))
	}
	f.setFaults(f.Routers[1:], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: fault.BlockedLink}})
	time.Sleep(access.LeaseDuration)
	requireCode(t, cutOff.CheckReady(f.ctx), client.CodeUnavailable)
	waitUntil(t, "the router refuses the root token itself", func() error {
		_ = cutOff.CheckReady(f.ctx)
		if err := search(); err == nil || !strings.Contains(err.Error(), "the router reaches no partition") {
			return fmt.Errorf("the search returned %v", err)
		}
		return nil
	})
	require.NoError(t, discardResult(cutOff.GetCluster(f.ctx)))
	waitUntil(t, "the other router is ready", func() error { return f.routerClients[0].CheckReady(f.ctx) })
	f.setFaults(f.Routers[1:], fault.Plan{})
	waitUntil(t, "the router serves again", func() error { return errors.Join(cutOff.CheckReady(f.ctx), search()) })
}
