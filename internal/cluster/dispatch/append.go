package dispatch

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// AppendRecord appends a record without operations to the log of a partition.
func (d *Dispatcher) AppendRecord(ctx context.Context, id keyspace.PartitionID, request *pb.AppendRequest) (*pb.AppendResponse, error) {
	request.PartitionId = uint32(id)
	return CallLeader(ctx, d, id, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
		return client.Append(ctx, request)
	})
}
