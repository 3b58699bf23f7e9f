package control

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	// A node lets a slow partition hold back the others' results for appendBatchTimeout, and longer by
	// appendTimePerPartition, up to maxAppendBatchTimeout. Giving up early repeats every append alone,
	// which makes a busy cluster slower still.
	appendBatchTimeout     = 500 * time.Millisecond
	appendTimePerPartition = 250 * time.Microsecond
	maxAppendBatchTimeout  = 2 * time.Second
	// appendBatchSlack is the time that a node leaves for its reply.
	appendBatchSlack = 200 * time.Millisecond
)

// batchServer runs the controller's calls for all replicas of one node.
type batchServer struct {
	pb.UnimplementedBatchServer
	data pb.DataServer
}

// NewBatchServer returns the service that every node offers beside data.
func NewBatchServer(data pb.DataServer) pb.BatchServer { return batchServer{data: data} }

func (s batchServer) AppendBatch(ctx context.Context, request *pb.AppendBatchRequest) (*pb.AppendBatchResponse, error) {
	timeout := maxAppendBatchTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)-appendBatchSlack)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	response := &pb.AppendBatchResponse{Responses: map[uint32]*pb.AppendResponse{}}
	runInParallel(request.Partitions, func(_ int, partition *pb.PartitionInfo) {
		if appended, err := s.data.Append(ctx, addressRecord(request.Record, partition)); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			response.Responses[partition.Id] = appended
		}
	})
	return response, nil
}

func (s batchServer) VerifyBatch(ctx context.Context, request *pb.VerifyBatchRequest) (*pb.VerifyBatchResponse, error) {
	results := make([]*pb.VerifyResult, len(request.Requests))
	runInParallel(request.Requests, func(i int, verification *pb.VerifyRequest) {
		if response, err := s.data.Verify(ctx, verification); err != nil {
			results[i] = &pb.VerifyResult{Error: err.Error(), IsAuditError: apierror.HasCode(err, apierror.Unavailable) && ctx.Err() == nil}
		} else {
			results[i] = &pb.VerifyResult{Response: response}
		}
	})
	return &pb.VerifyBatchResponse{Results: results}, nil
}

// addressRecord returns a copy of record for one partition, which it initializes if it is the first.
func addressRecord(record *pb.AppendRequest, partition *pb.PartitionInfo) *pb.AppendRequest {
	request := record.CloneVT()
	request.PartitionId, request.InitialRange = partition.Id, partition.Range
	return request
}

// appendRecords appends record to each partition, with one call to each probable leader. A partition
// that this call misses is retried alone, so one without a majority delays no other. onResult runs
// concurrently, once for each partition, with an error unless the reply covers exactly its range.
func (c *controller) appendRecords(ctx context.Context, partitions []*clustermap.Partition, record *pb.AppendRequest,
	onResult func(*clustermap.Partition, *pb.AppendResponse, error),
) {
	batches := map[transport.Target][]*clustermap.Partition{}
	for _, partition := range partitions {
		target := c.Dispatcher.FindProbableLeader(partition).GetTarget()
		batches[target] = append(batches[target], partition)
	}
	timeout := appendBatchTimeout + appendBatchSlack + appendTimePerPartition*time.Duration(len(partitions))
	var calls sync.WaitGroup
	defer calls.Wait()
	for target, batch := range batches {
		calls.Go(func() {
			request := &pb.AppendBatchRequest{Record: record}
			for _, partition := range batch {
				request.Partitions = append(request.Partitions, &pb.PartitionInfo{Id: uint32(partition.ID), Range: partition.Range.Encode()})
			}
			// After an error, every partition of the batch is retried.
			replies, _ := transport.Call(ctx, c.Pool, target, timeout, pb.NewBatchClient,
				func(ctx context.Context, client pb.BatchClient) (*pb.AppendBatchResponse, error) {
					return client.AppendBatch(ctx, request)
				})
			for i, partition := range batch {
				if response := replies.GetResponses()[uint32(partition.ID)]; response != nil {
					onResult(partition, response, checkRange(response.Range, partition.Range))
					continue
				}
				calls.Go(func() {
					response, err := c.appendRecord(ctx, addressRecord(record, request.Partitions[i]), partition.Range)
					onResult(partition, response, err)
				})
			}
		})
	}
}

// appendRecord accepts only a reply that covers exactly expectedRange.
func (c *controller) appendRecord(ctx context.Context, request *pb.AppendRequest, expectedRange keyspace.Range) (*pb.AppendResponse, error) {
	response, err := dispatch.CallLeader(ctx, c.Dispatcher, keyspace.PartitionID(request.PartitionId), transport.InteractiveTraffic,
		func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
			return client.Append(ctx, request)
		})
	if err != nil {
		return nil, err
	}
	return response, checkRange(response.Range, expectedRange)
}

func checkRange(encoded *pb.KeyRange, expected keyspace.Range) error {
	if actual := keyspace.DecodeRange(encoded); actual != expected {
		return apierror.New(apierror.WrongRange, "the reply covers %s, expected %s", actual, expected)
	}
	return nil
}

// runInParallel returns once run has returned for every element.
func runInParallel[Element any](elements []Element, run func(index int, element Element)) {
	var calls sync.WaitGroup
	for i, element := range elements {
		calls.Go(func() { run(i, element) })
	}
	calls.Wait()
}
