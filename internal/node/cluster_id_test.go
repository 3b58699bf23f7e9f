package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestNodeOfEarlierClusterStaysOutWithoutItsStoredMap(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 2)
	for _, node := range c.nodes {
		node.stopNode()
		node.Join = []string{node.Listen}
	}
	for _, node := range c.nodes {
		node.startNode()
		_, err := InitializeCluster(c.newContext(), InitializeConfig{Join: node.Join, Credentials: c.credentials, PartitionCount: 1, ReplicaCount: 1})
		require.NoError(t, err)
	}
	pool := transport.NewPool(c.credentials)
	defer pool.Close()
	waitForError := func(expected string, call func() error) {
		c.waitUntil(func() error {
			if message := fmt.Sprint(call()); !strings.Contains(message, expected) {
				return fmt.Errorf("the error is %s, expected %q", message, expected)
			}
			return nil
		})
	}
	waitForError("expected one cluster", func() error {
		_, err := fetchNewestMap(t.Context(), pool, c.addresses, 0)
		return err
	})

	earlier := c.nodes[1]
	earlier.stopNode()
	require.NoError(t, os.RemoveAll(filepath.Join(earlier.DataDirectory, mapFileName)))
	earlier.Join = c.nodes[0].Join
	earlier.startNode()
	c.waitUntil(func() error {
		current, err := fetchNewestMap(t.Context(), pool, earlier.Join, 0)
		if err != nil {
			return err
		}
		return pool.BindCluster(current.ClusterId)
	})
	waitForError("different clusters", func() error {
		_, err := clustermap.DescribeNode(t.Context(), pool, transport.Target{Address: earlier.Listen}, &pb.DescribeNodeRequest{})
		require.Error(t, err)
		return err
	})
}
