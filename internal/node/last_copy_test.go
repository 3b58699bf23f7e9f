package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// purgeLogs erases an unused organization, and waits until the scrub has deleted the present log segments of nodes.
func (c *testCluster) purgeLogs(nodes ...*testNode) {
	var paths []string
	for _, node := range nodes {
		segments, err := filepath.Glob(filepath.Join(node.DataDirectory, stateName, logName, "*.wal"))
		require.NoError(c.t, err)
		paths = append(paths, segments...)
	}
	erasure := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "unused"}
	home := c.getHomePartition()
	for !home.Range.Contains(keyspace.GetHomeKey(erasure.Org)) {
		erasure.Org += "x"
	}
	c.waitUntil(func() error {
		_, err := dispatch.CallLeader(c.t.Context(), c.dispatcher, home.ID, transport.InteractiveTraffic,
			func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
				return client.Write(ctx, &pb.WriteRequest{PartitionId: uint32(home.ID), Operations: []*pb.Operation{erasure}})
			})
		return err
	})
	for _, path := range paths {
		c.waitUntil(func() error {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s still exists", path)
			}
			return nil
		})
	}
}

func TestSnapshotOfParentWaitsUntilRecoveryHasTakenLostChild(t *testing.T) {
	c := startCluster(t, 3)
	lagging := c.nodes[0]
	c.deleteDocuments(2)
	c.checkReplicas()
	lagging.stopNode()
	c.writeMembership()
	c.purgeLogs(c.nodes[1:]...)
	c.splitWithoutChild(1 << 62)

	var isReplicaKept atomic.Bool
	lagging.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Equal(slog.String(slog.MessageKey, "keeping an outdated replica")) {
			isReplicaKept.Store(true)
		}
		return attribute
	}}))
	lagging.startNode()
	c.waitUntil(func() error {
		if !isReplicaKept.Load() {
			return errors.New("the lagging replica has postponed no snapshot")
		}
		return nil
	})
	c.recoverWithout()
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

func TestLaterCopiesMustCoverEveryKeyOfLaggingReplica(t *testing.T) {
	newRange := func(firstHash, endHash uint64) keyspace.Range {
		return keyspace.Range{First: keyspace.Key{OrgHash: firstHash}, Last: keyspace.Key{OrgHash: endHash}.GetPrevious()}
	}
	newReplica := func(id uint32, firstHash, endHash uint64) *pb.ReplicaStatus {
		return &pb.ReplicaStatus{PartitionId: id, Range: newRange(firstHash, endHash).Encode()}
	}
	const laggingID = 2
	unsplit, parent, child := newReplica(laggingID, 10, 40), newReplica(laggingID, 10, 20), newReplica(3, 20, 30)
	for name, test := range map[string]struct {
		replicas           []*pb.ReplicaStatus
		isLeader, expected bool
	}{
		"all descendants":         {replicas: []*pb.ReplicaStatus{newReplica(4, 30, 40), child, parent}, expected: true},
		"a lost grandchild":       {replicas: []*pb.ReplicaStatus{parent, child}, isLeader: true},
		"an empty child":          {replicas: []*pb.ReplicaStatus{parent, {PartitionId: 3}}},
		"other lagging replicas":  {replicas: []*pb.ReplicaStatus{unsplit, newReplica(1, 0, 40)}},
		"a split that was undone": {replicas: []*pb.ReplicaStatus{unsplit}, isLeader: true, expected: true},
		"a recreated partition":   {replicas: []*pb.ReplicaStatus{newReplica(9, 10, 40)}, expected: true},
	} {
		descriptions := clustermap.Descriptions{}
		if test.isLeader {
			descriptions[1] = map[keyspace.PartitionID]*pb.GroupInfo{laggingID: {LeaderNodeId: 1}}
		}
		survey := clustermap.NewSurvey(map[clustermap.NodeID]*pb.GetStatusResponse{1: {Replicas: test.replicas}})
		require.Equal(t, test.expected, hasLaterCopies(laggingID, newRange(10, 40), nil, descriptions, survey), name)
	}
}
