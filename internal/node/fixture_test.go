package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

const (
	testTimeout = time.Minute
	testOrg     = "org"
)

// testNode is a node that runs inside the test process.
type testNode struct {
	Config
	t *testing.T
	// stop ends the current run and checks its result. It is nil while the node is stopped.
	stop func()
}

func (n *testNode) startNode() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, n.Config) }()
	n.stop = func() {
		cancel()
		if err := <-result; err != nil {
			n.t.Errorf("node %s: %v", n.Listen, err)
		}
	}
}

func (n *testNode) stopNode() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// restartWith stops the node, changes its data directory and starts it again.
func (n *testNode) restartWith(change func(dataDirectory string) error) {
	n.t.Helper()
	n.stopNode()
	require.NoError(n.t, change(n.DataDirectory))
	n.startNode()
}

// copyData returns a function that restores the stopped node's data as it is now.
func (n *testNode) copyData() func(dataDirectory string) error {
	backup := n.t.TempDir()
	require.NoError(n.t, os.CopyFS(backup, os.DirFS(n.DataDirectory)))
	return func(dataDirectory string) error {
		return errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(backup)))
	}
}

type testCluster struct {
	t           *testing.T
	credentials *transport.Credentials
	nodes       []*testNode
	addresses   []string
	pool        *transport.Pool
	watcher     *clustermap.Watcher
	stopWatcher func()
	dispatcher  *dispatch.Dispatcher
	// groupCount is the number of acknowledged writes, each of which adds a user to another group.
	groupCount int
}

// startNodes starts nodes with empty disks.
func startNodes(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{t: t, credentials: transporttest.CreateCredentials(t)}
	// An ephemeral port could go to an outgoing connection while its node is stopped.
	ports, err := localcluster.ReservePorts(nodeCount)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Release()) })
	for i := range nodeCount {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", ports.BasePort+i))
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	for i, address := range c.addresses {
		node := &testNode{t: t, Config: Config{
			DataDirectory: filepath.Join(t.TempDir(), "data"), MarkDirectory: t.TempDir(),
			Listen: address, Join: c.addresses, Credentials: c.credentials, Logger: logger.With("node", i),
		}}
		t.Cleanup(node.stopNode)
		node.startNode()
		c.nodes = append(c.nodes, node)
	}
	c.pool = transport.NewPool(c.credentials)
	t.Cleanup(c.pool.Close)
	c.startWatcher()
	return c
}

// startWatcher gives the test a new view of the cluster, as the start of a router does.
func (c *testCluster) startWatcher() {
	watcher := clustermap.NewWatcher(c.pool, c.addresses, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(c.t.Context())
	var watching sync.WaitGroup
	watching.Go(func() { watcher.Run(ctx) })
	c.stopWatcher = func() {
		cancel()
		watching.Wait()
	}
	c.watcher, c.dispatcher = watcher, dispatch.New(c.pool, watcher.GetMap)
	c.t.Cleanup(c.dispatcher.Close)
}

// startCluster returns a healthy cluster with one acknowledged write.
func startCluster(t *testing.T, nodeCount int) *testCluster {
	t.Parallel()
	c := startNodes(t, nodeCount)
	c.initializeCluster()
	c.waitUntilHealthy(0)
	c.writeMembership()
	return c
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) initializeCluster() *InitializeResult {
	c.t.Helper()
	result, err := InitializeCluster(c.newContext(), InitializeConfig{Join: c.addresses, Credentials: c.credentials, PartitionCount: 2, ReplicaCount: min(len(c.addresses), 3)})
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) waitUntil(attempt func() error) {
	c.t.Helper()
	require.NoError(c.t, ctxtime.RetryUntilSuccess(c.newContext(), commandRetryDelay, attempt))
}

// waitUntilHealthy waits until retiredCount identities are retired, the status is as healthy as the node count allows,
// and no node keeps discarded data.
func (c *testCluster) waitUntilHealthy(retiredCount int) {
	c.t.Helper()
	c.waitUntil(func() error {
		current := c.watcher.GetMap()
		if current == nil || len(current.Encoded.RetiredNodeIds) != retiredCount {
			return fmt.Errorf("map is %+v, expected %d retired nodes", current, retiredCount)
		}
		if status := current.CollectStatus(c.t.Context(), c.pool); !status.Healthy && !isOnlyShortOfNodes(current, status) {
			return fmt.Errorf("status is %+v", status)
		}
		for _, node := range c.nodes {
			if _, err := os.Stat(filepath.Join(node.DataDirectory, discardedName)); err == nil {
				return fmt.Errorf("node %s has discarded data", node.Listen)
			}
		}
		return nil
	})
}

// isOnlyShortOfNodes reports whether a cluster with fewer nodes than replicas has a leader, and a healthy replica on each node, in every group.
func isOnlyShortOfNodes(current *clustermap.Map, status *api.Cluster) bool {
	return len(current.Nodes) < int(current.Encoded.ReplicaCount) && !slices.ContainsFunc(append(status.Partitions, status.Control), func(group api.Partition) bool {
		return group.Leader == "" || len(group.Replicas) != len(current.Nodes) ||
			slices.ContainsFunc(group.Replicas, func(replica api.Replica) bool { return !replica.Healthy })
	})
}

func (c *testCluster) checkMemberCount(memberCount, retiredCount int) error {
	if current := c.watcher.GetMap(); len(current.Nodes) != memberCount || len(current.Encoded.RetiredNodeIds) != retiredCount {
		return fmt.Errorf("members are %v, expected %d and %d retired", current.Nodes, memberCount, retiredCount)
	}
	return nil
}

func (c *testCluster) getHomePartition() *clustermap.Partition {
	return c.watcher.GetMap().FindPartition(keyspace.GetHomeKey(testOrg))
}

func (c *testCluster) writeMembership() {
	c.t.Helper()
	c.writePermission(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: testOrg, Id: fmt.Sprint(c.groupCount), Version: 1, Principal: "user:u"})
	c.groupCount++
}

func (c *testCluster) writePermission(operation *pb.Operation) {
	c.t.Helper()
	home := c.getHomePartition().ID
	request := &pb.WriteRequest{PartitionId: uint32(home), Operations: []*pb.Operation{operation}}
	c.waitUntil(func() error {
		_, err := dispatch.CallLeader(c.t.Context(), c.dispatcher, home, transport.InteractiveTraffic,
			func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
				return client.Write(ctx, request)
			})
		return err
	})
}

// readMemberships returns the node's refusal, and fails the test if its answer lacks a write.
func (c *testCluster) readMemberships(address string) error {
	response, err := transport.Call(c.t.Context(), c.pool, transport.Target{Address: address}, time.Second, pb.NewDataClient,
		func(ctx context.Context, client pb.DataClient) (*pb.ResolveUserResponse, error) {
			return client.ResolveUser(ctx, &pb.ResolveUserRequest{PartitionId: uint32(c.getHomePartition().ID), Org: testOrg, User: "u"})
		})
	// Every user also holds user:ID and everyone.
	if names := response.GetPrincipals().GetNames(); err == nil && len(names) != c.groupCount+2 {
		c.t.Errorf("node %s resolves %v, expected %d groups", address, names, c.groupCount)
	}
	return err
}

// checkReplicas makes one more write, and then reads all writes from every replica.
func (c *testCluster) checkReplicas() {
	c.t.Helper()
	c.writeMembership()
	c.readAllReplicas()
}

func (c *testCluster) readAllReplicas() {
	c.t.Helper()
	for _, node := range c.getHomePartition().Replicas {
		c.waitUntil(func() error { return c.readMemberships(node.Address) })
	}
}
