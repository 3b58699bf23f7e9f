package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	// conditionTimeout only turns a hang into a failure.
	conditionTimeout = 90 * time.Second
	pollInterval     = 20 * time.Millisecond
	// fullDiskBytes leaves less than the disk reserve, but more than half of it.
	fullDiskBytes = 250 << 20
)

// waitUntil polls until check returns true or an error.
func waitUntil(ctx context.Context, condition string, check func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if !ctxtime.TrySleep(ctx, pollInterval) {
			return fmt.Errorf("wait until %s: %w", condition, ctx.Err())
		}
	}
}

func callUntilAnswered[Result any](ctx context.Context, call func() (Result, error)) (result Result, err error) {
	// After a timeout, err is the last transient error.
	_ = waitUntil(ctx, "the call is answered", func() (bool, error) {
		result, err = call()
		return !client.IsTransient(err), nil
	})
	return result, err
}

type cluster struct {
	*localcluster.Cluster
	ctx context.Context
	// api uses both routers. The other clients make one attempt, and overloadedRouter refuses edits.
	api, healthyRouter, overloadedRouter *client.Client
}

func startCluster(t *testing.T, config localcluster.Config) *cluster {
	config.RouterCount = 2
	c := &cluster{Cluster: testcluster.Start(t, config), ctx: t.Context()}
	connectClient := func(urls []string, options ...client.Option) *client.Client {
		connected := client.New(urls, c.Token, options...)
		t.Cleanup(connected.Close)
		return connected
	}
	urls := c.GetRouterURLs()
	c.api, c.healthyRouter, c.overloadedRouter = connectClient(urls), connectClient(urls[:1], client.WithoutRetries()), connectClient(urls[1:], client.WithoutRetries())
	require.NoError(t, c.Routers[1].SetFaults(fault.Plan{Bugs: []fault.Bug{fault.RefuseEdits}}))
	return c
}

// setDisksFull waits until a leader refuses puts, or accepts them again.
func (c *cluster) setDisksFull(t *testing.T, isFull bool) {
	var plan fault.Plan
	if isFull {
		plan.DiskCapacityBytes = fullDiskBytes
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.SetFaults(plan))
	}
	require.NoError(t, waitUntil(c.ctx, fmt.Sprintf("puts show isFull=%t", isFull), func() (bool, error) {
		_, err := c.healthyRouter.PutDocument(c.ctx, "probe", "d", client.Document{Version: 1})
		return isFull && client.HasCode(err, client.CodeOverloaded) || !isFull && err == nil, nil
	}))
}

// splitOrg waits for nodes that still report a full disk.
func (c *cluster) splitOrg(org string, partitionCount int) error {
	return waitUntil(c.ctx, "the disks have space for a split", func() (bool, error) {
		_, err := callUntilAnswered(c.ctx, func() (*client.OrgPartitions, error) { return c.api.SplitOrg(c.ctx, org, partitionCount) })
		if client.HasCode(err, client.CodeInsufficientDisk) {
			return false, nil
		}
		return true, err
	})
}
