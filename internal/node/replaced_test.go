package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

func (c *testCluster) findNodeID(node *testNode) clustermap.NodeID {
	members := c.watcher.GetMap().Nodes
	return members[slices.IndexFunc(members, func(member clustermap.Node) bool { return member.Address == node.Listen })].ID
}

// startWithOnlyReplicaReplaced returns the node of the home partition, which has registered with an empty disk.
func startWithOnlyReplicaReplaced(t *testing.T) (c *testCluster, node *testNode, originalID clustermap.NodeID, restoreOriginal func(string) error) {
	t.Parallel()
	c = startNodes(t, 3)
	_, err := InitializeCluster(c.newContext(), InitializeConfig{Join: c.addresses, Credentials: c.credentials, PartitionCount: 3, ReplicaCount: 1})
	require.NoError(t, err)
	c.waitUntilHealthy(0)
	c.writeMembership()
	original := c.getHomePartition().Replicas[0]
	node = c.nodes[slices.Index(c.addresses, original.Address)]
	node.stopNode()
	restoreOriginal = node.copyData()
	node.restartWith(os.RemoveAll)
	c.waitUntil(func() error {
		if c.findNodeID(node) == original.ID {
			return errors.New("the empty disk has not registered")
		}
		return nil
	})
	return c, node, original.ID, restoreOriginal
}

func TestOnlyReplicaReturnsAfterStartWithoutItsVolume(t *testing.T) {
	c, node, originalID, restoreOriginal := startWithOnlyReplicaReplaced(t)
	node.restartWith(restoreOriginal)
	c.checkReplicas()
	c.waitUntilHealthy(1)
	require.Equal(t, originalID, c.findNodeID(node))
}

func TestOnlyReplicaReturnsAtNewAddressAfterItsReplacement(t *testing.T) {
	c, node, originalID, restoreOriginal := startWithOnlyReplicaReplaced(t)
	node.stopNode()
	c.moveNodes(node)
	node.restartWith(restoreOriginal)
	require.Eventually(t, func() bool { return c.getHomePartition().HasReplica(originalID) }, testTimeout, commandRetryDelay)
	c.checkReplicas()
}

func TestDiscardedDataIsKeptUntilItsIdentityIsRetired(t *testing.T) {
	c := startCluster(t, 3)
	stoppedID, replacedID, retiredID := c.findNodeID(c.nodes[2]), clustermap.NodeID(1), clustermap.NodeID(2)
	c.nodes[2].stopNode()
	encoded := c.watcher.GetMap().Encoded.CloneVT()
	encoded.ReplacedNodes, encoded.RetiredNodeIds = []*pb.NodeInfo{{Id: uint64(replacedID)}}, []uint64{uint64(retiredID)}
	m := &member{id: c.findNodeID(c.nodes[0]), process: &process{pool: c.pool, watcher: clustermap.NewWatcher(c.pool, nil, slog.New(slog.DiscardHandler))}}
	require.NoError(t, m.watcher.OfferMap(encoded))
	isNeeded := func(id clustermap.NodeID) bool { return m.mayNeedDiscardedData(t.Context(), []clustermap.NodeID{id}) }
	require.Eventually(t, func() bool { return !isNeeded(retiredID) }, testTimeout, commandRetryDelay)
	for _, id := range []clustermap.NodeID{stoppedID, replacedID, unknownNodeID} {
		require.True(t, isNeeded(id), "identity %s", id)
	}
	c.nodes[1].stopNode()
	require.Eventually(t, func() bool { return isNeeded(retiredID) }, testTimeout, commandRetryDelay, "no group has a leader")
}

func TestDrainedNodeStoresItsRetirement(t *testing.T) {
	c := startCluster(t, 4)
	node := c.nodes[3]
	id := c.findNodeID(node)
	node.stopNode()
	c.waitUntil(func() error {
		_, err := dispatch.CallControl(t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.DrainStatus, error) {
			return client.DrainNode(ctx, &pb.DrainNodeRequest{Node: id.String()})
		})
		return err
	})
	require.NoError(t, Run(c.newContext(), node.Config))
	stored, err := (&dataDirectory{filesystem: vfs.Default, root: node.DataDirectory, logger: node.Logger}).loadMap()
	require.NoError(t, err)
	require.Len(t, stored.DrainedNodes, 1)
}
