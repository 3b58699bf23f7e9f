package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// eraseLastPartition acts as a router that fails after the first step of an erasure.
func (o *organization) eraseLastPartition() {
	pool, attemptCount := o.openPool(), 0
	require.NoError(o.t, ctxtime.RetryUntilSuccess(o.ctx, 10*time.Millisecond, func() error {
		attemptCount++
		address := o.Nodes[attemptCount%len(o.Nodes)].Address
		encoded, err := clustermap.FetchMap(o.ctx, pool, address, nil, time.Minute)
		if err != nil {
			return err
		}
		current, err := clustermap.Decode(encoded)
		require.NoError(o.t, err)
		keys := keyspace.GetOrgRange(o.name)
		partition := current.FindPartition(keys.Last)
		keys.First = partition.Range.First
		erasure := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: o.name, Version: 1, Range: keys.Encode()}
		_, err = transport.Call(o.ctx, pool, transport.Target{Address: address}, time.Minute, pb.NewDataClient,
			func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
				return client.Write(ctx, &pb.WriteRequest{PartitionId: uint32(partition.ID), Operations: []*pb.Operation{erasure}})
			})
		return err
	}))
}

func TestFeedCompletesInterruptedErasure(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"filtered": 2, "snapshot": 2, "unfiltered": 2}})
	for _, request := range []client.ChangesRequest{{Org: "filtered"}, {Org: "snapshot", Snapshot: client.NewSnapshot}, {Org: "unfiltered"}} {
		org := f.newOrganization(request.Org)
		if request.Org == "unfiltered" {
			request.Org = ""
		}
		org.writeRange(0, 20, func(index int) client.Operation { return org.newRevocation(formatID(index)) })
		org.eraseLastPartition()
		var changes []client.Operation
		for isCaughtUp := false; !isCaughtUp; {
			page, err := callUntilAnswered(f.ctx, func() (*client.ChangesResponse, error) { return f.api.ReadChanges(f.ctx, request) })
			require.NoError(t, err)
			changes, request.After, request.Snapshot, isCaughtUp = append(changes, page.Changes...), page.Next, page.Snapshot, page.CaughtUp
		}
		hasErasure := slices.ContainsFunc(changes, func(change client.Operation) bool { return change.Op == client.OpEraseOrg && change.Org == org.name })
		require.True(t, hasErasure, "org=%s: the feed caught up with %d changes and no erasure", org.name, len(changes))
		org.requireErased()
	}
}
