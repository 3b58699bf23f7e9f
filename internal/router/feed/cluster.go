package feed

import (
	"context"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// Cluster is a router's access to the partitions' logs.
type Cluster struct {
	*dispatch.Dispatcher
	Routing *routing.Table
}

// FollowSplits runs attempt, which uses only partitions that overlap keys, again with a newer map whenever one of them has split.
func (c Cluster) FollowSplits(ctx context.Context, keys keyspace.Range, attempt func(*clustermap.Map) error) error {
	_, err := routing.FollowSplits(ctx, c.Routing, keys, func(current *clustermap.Map) (struct{}, error) { return struct{}{}, attempt(current) })
	return err
}

// ReadPartition returns WrongRange if the partition has split. It returns no response for a confirmation or a release.
func (c Cluster) ReadPartition(ctx context.Context, partition *clustermap.Partition, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	request.PartitionId = uint32(partition.ID)
	if request.SnapshotAction != noSnapshot && request.SnapshotAction != keepSnapshot {
		return c.readKeptChanges(ctx, partition, request)
	}
	reply, err := dispatch.CallAnyReplica(ctx, c.Dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ReadChangesResponse, error) {
		return client.ReadChanges(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	return reply, partition.CheckRange(reply.Range)
}

// readKeptChanges sends request to the replica that keeps its snapshot. The error is NotFound if no reachable one does.
func (c Cluster) readKeptChanges(ctx context.Context, partition *clustermap.Partition, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	var runningCount, missCount atomic.Int64
	reply, err := dispatch.CallAnyReplica(ctx, c.Dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ReadChangesResponse, error) {
		runningCount.Add(1)
		reply, err := client.ReadChanges(ctx, request)
		// A slow or overloaded replica may be the one that has the snapshot.
		isAnotherRunning := runningCount.Add(-1) > 0
		if apierror.HasCode(err, apierror.Overloaded) {
			missCount.Store(0)
		}
		if apierror.HasCode(err, apierror.NotFound) && (isAnotherRunning || missCount.Add(1) < int64(snapshotLookupRounds*len(partition.GetServingNodes()))) {
			return nil, apierror.New(apierror.ReplicaNotReady, "%v", err)
		}
		return reply, err
	})
	if err != nil || request.SnapshotAction != readSnapshot {
		return nil, err
	}
	return reply, partition.CheckRange(reply.Range)
}

// closePartition makes every later change of the partition have a greater timestamp.
func (c Cluster) closePartition(ctx context.Context, id keyspace.PartitionID, timestamp uint64) error {
	_, err := c.AppendRecord(ctx, id, &pb.AppendRequest{CloseTimestamp: timestamp})
	return err
}
