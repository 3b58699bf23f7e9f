package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// fullDiskWindow is long enough for a node to start and attempt its first writes.
const fullDiskWindow = 2 * time.Second

func TestNodeThatStartsOnFullDiskWaitsForSpace(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	org := f.newOrganization("acme")
	org.loadDocuments(50)
	node := f.Nodes[0]
	f.killProcesses(node)
	require.NoError(t, node.SetFaults(fault.Plan{DiskCapacityBytes: 1}))
	require.NoError(t, node.Restart())
	org.writeRange(0, 20, org.newChange)
	// The fixture fails the test if the node exits meanwhile.
	time.Sleep(fullDiskWindow)

	require.NoError(t, node.SetFaults(fault.Plan{}))
	f.waitUntilHealthy()
	f.runOnReplica(node, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
}
