package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestHoldOutlastsLeadersButNotItsTimeout(t *testing.T) {
	c := startCluster(t, 3)
	c.splitTestOrg()
	home := c.getHomePartition().ID
	appendCutRecord := func(action pb.CutAction, attemptID uint64, holdTimeout time.Duration) (marker *pb.CutMarker) {
		request := &pb.AppendRequest{PartitionId: uint32(home), Cut: &pb.CutRecord{
			Action: action, CutId: 1, AttemptId: attemptID, Range: keyspace.GetOrgRange(testOrg).Encode(), HoldTimeoutNanoseconds: int64(holdTimeout),
		}}
		c.waitUntil(func() error {
			reply, err := dispatch.CallLeader(t.Context(), c.dispatcher, home, transport.InteractiveTraffic,
				func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
					return client.Append(ctx, request)
				})
			marker = reply.GetCut().GetMarker()
			return err
		})
		return marker
	}
	appendCutRecord(pb.CutAction_CUT_ACTION_MARK_FINAL, 1, time.Hour)
	for _, node := range c.nodes {
		node.stopNode()
		node.startNode()
		c.readAllReplicas()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := dispatch.CallLeader(ctx, c.dispatcher, home, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
			return client.Write(ctx, &pb.WriteRequest{PartitionId: uint32(home),
				Operations: []*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: testOrg, Id: "agents", Principal: "user:ann", Version: 1}}})
		})
		cancel()
		require.Error(t, err)
	}
	require.True(t, appendCutRecord(pb.CutAction_CUT_ACTION_RELEASE, 1, 0).IsConfirmed)

	// As after the death of the coordinator, no release arrives before the write.
	appendCutRecord(pb.CutAction_CUT_ACTION_MARK_FINAL, 2, 100*time.Millisecond)
	c.writeMembership()
	require.False(t, appendCutRecord(pb.CutAction_CUT_ACTION_RELEASE, 2, 0).IsConfirmed)
}
