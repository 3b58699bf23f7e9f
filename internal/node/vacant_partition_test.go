package node

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const erasedOrg = "erased"

func (c *testCluster) writeToKey(operation *pb.Operation) {
	id := c.watcher.GetMap().FindPartition(keyspace.GetOperationKey(operation)).ID
	c.waitUntil(func() error {
		_, err := dispatch.CallLeader(c.t.Context(), c.dispatcher, id, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
			return client.Write(ctx, &pb.WriteRequest{PartitionId: uint32(id), Operations: []*pb.Operation{operation}})
		})
		return err
	})
}

func (c *testCluster) eraseOrg(org string) {
	for _, partition := range c.watcher.GetMap().FindPartitions(keyspace.GetOrgRange(org)) {
		c.writeToKey(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Version: 1, Range: keyspace.GetOrgRange(org).Intersect(partition.Range).Encode()})
	}
}

func (c *testCluster) splitOrg(org string, partitionCount uint32) {
	c.waitUntil(func() error {
		_, err := dispatch.CallControl(c.t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.SplitOrgResponse, error) {
			return client.SplitOrg(ctx, &pb.SplitOrgRequest{Org: org, PartitionCount: partitionCount})
		})
		return err
	})
}

// waitForRemovedPartitions returns once the map of the first node has removed two partitions.
func (c *testCluster) waitForRemovedPartitions() {
	c.waitUntil(func() error {
		current, err := fetchClusterMap(c.t.Context(), c.pool, c.addresses[:1])
		if err == nil && len(current.Encoded.RemovedPartitionIds) != 2 {
			err = fmt.Errorf("the reachable node has map version %d, which lacks the removal", current.Version)
		}
		return err
	})
}

func (c *testCluster) waitForReplicaCount(expected int, nodes ...*testNode) {
	for _, node := range nodes {
		c.waitUntil(func() error {
			status, err := transport.Call(c.t.Context(), c.pool, transport.Target{Address: node.Listen}, dispatch.CallTimeout, pb.NewDataClient,
				func(ctx context.Context, client pb.DataClient) (*pb.GetStatusResponse, error) {
					return client.GetStatus(ctx, &pb.GetStatusRequest{})
				})
			if err == nil && (len(status.Replicas) != expected || slices.ContainsFunc(status.Replicas, func(replica *pb.ReplicaStatus) bool { return replica.Range == nil })) {
				err = fmt.Errorf("node %s has the replicas %v, expected %d initialized ones", node.Listen, status.Replicas, expected)
			}
			return err
		})
	}
}

func TestOldDiskKeepsNoRemovedPartition(t *testing.T) {
	for name, test := range map[string]struct{ hasSplits, isRecovery bool }{
		"disk from before the erasure rejoins":        {hasSplits: true},
		"disk from before the splits rejoins":         {},
		"recovery from a disk from before the splits": {isRecovery: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.deleteDocuments(2)
			c.checkReplicas()
			c.waitForReplicaCount(len(c.watcher.GetMap().Partitions), c.nodes...)
			restoreDisk, remainingCount := c.copyDisks(c.nodes[0]), len(c.watcher.GetMap().Partitions)+1
			c.splitOrg(erasedOrg, 4)
			c.waitUntilPartitionCount(remainingCount + 2)
			if c.waitForReplicaCount(remainingCount+2, c.nodes...); test.hasSplits {
				restoreDisk = c.copyDisks(c.nodes[0])
			}
			c.eraseOrg(erasedOrg)
			c.waitUntilPartitionCount(remainingCount)
			if c.waitForReplicaCount(remainingCount, c.nodes...); test.isRecovery {
				stopNodes(c.nodes[1:]...)
			}
			if restoreDisk(); test.isRecovery {
				c.waitForRemovedPartitions()
				c.recoverWithout(c.nodes[1:]...)
			}
			c.waitForReplicaCount(remainingCount, c.nodes[0])
			require.Len(t, c.watcher.GetMap().ListGaps(keyspace.FullRange), 1)
			require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
		})
	}
}

func TestReplicaOfRemovedPartitionStaysWhileItIsLastCopyOfOtherKeys(t *testing.T) {
	c := startCluster(t, 3)
	org := erasedOrg
	for !c.getHomePartition().Range.Contains(keyspace.GetHomeKey(org)) || keyspace.HashName(org) > keyspace.HashName(testOrg) {
		org += "x"
	}
	// The second half of org shares a partition with testOrg, until the next split leaves it only the third quarter.
	c.splitOrg(org, 2)
	c.waitUntilPartitionCount(3)
	c.deleteDocuments(2)
	c.checkReplicas()
	restoreDisk := c.copyDisks(c.nodes[0])
	c.splitOrg(org, 4)
	c.waitUntilPartitionCount(5)
	c.eraseOrg(org)
	c.waitUntilPartitionCount(3)
	stopNodes(c.nodes[1:]...)
	restoreDisk()
	c.waitForRemovedPartitions()
	c.recoverWithout(c.nodes[1:]...)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
	c.checkReplicas()
	c.waitForReplicaCount(3, c.nodes[0])
}
