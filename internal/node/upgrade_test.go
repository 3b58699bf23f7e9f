package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// nextRelease supports the latest version of this binary, and a further one with another record format.
var nextRelease = &version.Support{
	Min:     version.Current.GetRange().Max,
	History: append(slices.Clone(version.Current.History), version.Definition{RecordFormat: 1000}),
}

func (c *testCluster) restartWithRelease(node *testNode, release *version.Support) {
	c.t.Helper()
	node.stopNode()
	node.Versions = release
	node.startNode()
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

// upgradeRouter replaces the test's connections with those of the next release. The earlier pool stays open.
func (c *testCluster) upgradeRouter() {
	c.stopWatcher()
	c.pool = transport.NewPool(c.credentials)
	c.t.Cleanup(c.pool.Close)
	c.pool.SetSupportedVersions(nextRelease.GetRange())
	c.startWatcher()
	c.waitUntilHealthy(0)
}

func (c *testCluster) finalizeUpgrade() error {
	status, err := dispatch.CallControl(c.t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.UpgradeStatus, error) {
		return client.FinalizeUpgrade(ctx, &pb.FinalizeUpgradeRequest{Version: uint32(nextRelease.GetRange().Max)})
	})
	if err == nil && (status.Version != status.LatestVersion || len(status.PendingPartitions) > 0) {
		return fmt.Errorf("the status is %v", status)
	}
	return err
}

// waitForFailure fails the test if call ever succeeds.
func (c *testCluster) waitForFailure(expected string, call func() error) {
	c.t.Helper()
	c.waitUntil(func() error {
		err := call()
		if require.Error(c.t, err); strings.Contains(err.Error(), expected) {
			return nil
		}
		return err
	})
}

func TestRollingUpgradeWithDowngrade(t *testing.T) {
	c := startCluster(t, 3)
	last := c.nodes[2]
	c.restartWithRelease(c.nodes[0], nextRelease)
	c.restartWithRelease(c.nodes[1], nextRelease)
	c.waitForFailure("node "+last.Listen+" supports only", c.finalizeUpgrade)

	// The next release certainly leads during this write, and the earlier one then applies it.
	last.stopNode()
	c.writeMembership()
	c.waitForFailure("node "+last.Listen+" does not answer", c.finalizeUpgrade)
	c.restartWithRelease(last, version.Current)
	c.restartWithRelease(last, nextRelease)
	c.restartWithRelease(last, version.Current)
	last.stopNode()
	restoreEarlierDisk := last.copyData()
	c.restartWithRelease(last, nextRelease)

	earlierRouter := c.pool
	callFromEarlierRouter := func() error {
		_, err := clustermap.DescribeVersions(t.Context(), earlierRouter, transport.Target{Address: last.Listen})
		return err
	}
	c.upgradeRouter()
	c.waitUntil(callFromEarlierRouter)
	c.waitForFailure("finalized: a router on 127.0.0.1 supports at most", c.finalizeUpgrade)
	earlierRouter.Close()
	c.waitUntil(c.finalizeUpgrade)
	c.checkReplicas()

	earlierRouter = transport.NewPool(c.credentials)
	defer earlierRouter.Close()
	c.waitForFailure("no cluster version in common", callFromEarlierRouter)
	last.stopNode()
	last.Versions = version.Current
	require.ErrorIs(t, Run(c.newContext(), last.Config), version.ErrUnsupported)
	require.NoError(t, os.Remove(filepath.Join(last.DataDirectory, mapFileName)))
	require.ErrorIs(t, Run(c.newContext(), last.Config), version.ErrUnsupported)
	c.restartWithRelease(last, nextRelease)

	last.restartWith(restoreEarlierDisk)
	c.waitUntilHealthy(0)
	c.checkReplicas()
}
