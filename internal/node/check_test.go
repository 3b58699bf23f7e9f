package node

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestCheckFindsStalledDiskAndUnreachablePeer(t *testing.T) {
	c := startCluster(t, 3)
	var disk sync.RWMutex
	c.nodes[0].stopNode()
	c.nodes[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	}))
	c.nodes[0].startNode()
	c.waitUntilHealthy(0)
	nodes := c.watcher.GetMap().Nodes
	connection, err := c.pool.Dial(nodes[0].GetTarget())
	require.NoError(t, err)
	waitForResult := func(expected *pb.CheckNodeResponse) {
		c.waitUntil(func() error {
			actual, err := pb.NewNodeClient(connection).CheckNode(t.Context(), &pb.CheckNodeRequest{PeerNodeIds: []uint64{uint64(nodes[1].ID), uint64(nodes[2].ID)}})
			if err == nil && !actual.EqualVT(expected) {
				return fmt.Errorf("the result is {%v}, expected {%v}", actual, expected)
			}
			return err
		})
	}
	waitForResult(&pb.CheckNodeResponse{})
	c.nodes[2].stopNode()
	disk.Lock()
	defer disk.Unlock()
	waitForResult(&pb.CheckNodeResponse{IsDiskStalled: true, UnreachableNodeIds: []uint64{uint64(nodes[2].ID)}})
}
