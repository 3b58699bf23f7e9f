package dispatch

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ListSplits returns all splits that a partition had committed before the call, oldest first.
func (d *Dispatcher) ListSplits(ctx context.Context, id keyspace.PartitionID) ([]*pb.Split, error) {
	reply, err := CallAnyReplica(ctx, d, id, func(ctx context.Context, client pb.DataClient) (*pb.SplitList, error) {
		return client.ListSplits(ctx, &pb.ListSplitsRequest{PartitionId: uint32(id)})
	})
	return reply.GetSplits(), err
}
