package node

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestRecordEndsAtTheCostOfItsStoredACLs(t *testing.T) {
	c := startCluster(t, 3)
	writeOperations := func(operations ...*pb.Operation) (resultCount int) {
		request := &pb.WriteRequest{PartitionId: uint32(c.getHomePartition().ID), IsBulk: true, Operations: operations}
		c.waitUntil(func() error {
			reply, err := dispatch.CallLeader(t.Context(), c.dispatcher, c.getHomePartition().ID, transport.BulkTraffic,
				func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
					return client.Write(ctx, request)
				})
			resultCount = len(reply.GetResults())
			return err
		})
		return resultCount
	}
	acl := &pb.ACL{Version: 1}
	for i := range 5000 {
		acl.Allow = append(acl.Allow, fmt.Sprint("user:", i, strings.Repeat("x", 250)))
	}
	writeOperations(storetest.NewPut(testOrg, "wide", 1, "", acl))
	for id, expectedCount := range map[string]int{"wide": 2, "narrow": 100} {
		var operations []*pb.Operation
		for version := int64(2); version <= 100; version += 2 {
			operations = append(operations, storetest.NewDelete(testOrg, id, version), storetest.NewPut(testOrg, id, version+1, "", nil))
		}
		// A repeated attempt finds the document deleted, and so ends one operation later.
		require.InDelta(t, expectedCount, writeOperations(operations...), 1)
	}
}
