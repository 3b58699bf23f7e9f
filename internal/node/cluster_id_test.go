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
	"github.com/genswitch/genswitch/internal/node/control"
)

// copyCredentials returns another copy of the credentials, without the cluster ID.
func (c *testCluster) copyCredentials() *transport.Credentials {
	directory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(filepath.Dir(c.credentials.GetClusterIDPath()))))
	credentials, err := transport.LoadCredentials(directory)
	require.NoError(c.t, err)
	require.NoError(c.t, os.RemoveAll(credentials.GetClusterIDPath()))
	return credentials
}

func TestInterruptedInitializationCompletesWithUnwritableCredentials(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	for _, node := range c.nodes {
		node.stopNode()
		node.Credentials = c.copyCredentials()
		// Unlike a mode, this also keeps root from writing.
		require.NoError(t, os.RemoveAll(filepath.Dir(node.Credentials.GetClusterIDPath())))
		node.startNode()
	}
	var nodes []*pb.NodeInfo
	c.waitUntil(func() (err error) {
		nodes, err = identifyNodes(t.Context(), c.pool, c.addresses)
		return err
	})
	first, err := control.BuildFirstMap(nodes, control.Layout{PartitionCount: 2})
	require.NoError(t, err)
	_, err = offerMap(t.Context(), c.pool, c.addresses[0], first)
	require.NoError(t, err)

	require.Equal(t, first.ClusterId, c.initializeCluster().ClusterID)
	require.ErrorContains(t, c.nodes[0].Credentials.RecordClusterID(first.ClusterId), fmt.Sprintf("echo %016x > ", first.ClusterId))
	require.NoError(t, c.credentials.RecordClusterID(first.ClusterId))
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

func TestNodeRefusesCredentialsOfAnotherCluster(t *testing.T) {
	c := startCluster(t, 1)
	node := c.nodes[0]
	node.stopNode()
	node.Credentials = c.copyCredentials()
	require.NoError(t, node.Credentials.RecordClusterID(1))
	require.ErrorContains(t, Run(c.newContext(), node.Config), "names the cluster 0000000000000001, but the data belongs to cluster")
	node.Credentials = c.credentials
	node.startNode()
	c.checkReplicas()
}

func TestNodeOfEarlierClusterStaysOutWithoutItsStoredMap(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 2)
	for _, node := range c.nodes {
		node.stopNode()
		node.Join, node.Credentials = []string{node.Listen}, c.copyCredentials()
	}
	for _, node := range c.nodes {
		node.startNode()
		_, err := InitializeCluster(c.newContext(), InitializeConfig{Join: node.Join, Credentials: node.Credentials, PartitionCount: 1, ReplicaCount: 1})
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
