package node

import (
	"context"
	"fmt"
	"testing"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestUnknownOperationKindIsNotProposed(t *testing.T) {
	c := startCluster(t, 3)
	home := c.getHomePartition().ID
	for _, kind := range []pb.OperationKind{pb.OperationKind_OPERATION_KIND_UNSPECIFIED, 99} {
		request := &pb.WriteRequest{PartitionId: uint32(home), Operations: []*pb.Operation{{Kind: kind, Org: testOrg, Id: "d", Version: 1}}}
		c.waitUntil(func() error {
			_, err := dispatch.CallLeader(t.Context(), c.dispatcher, home, transport.InteractiveTraffic,
				func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
					return client.Write(ctx, request)
				})
			if !apierror.HasCode(err, apierror.InvalidRequest) {
				return fmt.Errorf("kind %d: expected invalid_request, but the error is %w", kind, err)
			}
			return nil
		})
	}
	c.writeMembership()
}
