package router

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// A refused put gets the priority of a permission change if its ACL takes access away. Most puts repeat
// their ACL, so promoting them all would flood that class. The ACL cannot go ahead alone either: its new
// readers would see the previous text, and a conflict of the content must refuse both.
const (
	// A bulk request gets that priority for its puts up to the one that reaches maxRevokingBytes. Their text
	// bypasses the limits on indexing, so the others wait for the client's retry.
	maxRevokingBytes = 1 << 20
	// revocationCheckTimeout bounds both the wait for the check of a bulk request and the check.
	revocationCheckTimeout = 2 * time.Second
)

// findRevokingPuts reports for each of puts whether it revokes access. A put that cannot be checked counts as not revoking.
func (s *server) findRevokingPuts(ctx context.Context, puts []*pb.Operation) []bool {
	return s.compareACLs(ctx, puts, false)
}

// compareACLs reports for each of puts whether its partition selects it, as in pb.FindRevokingPutsRequest.
func (s *server) compareACLs(ctx context.Context, puts []*pb.Operation, findsNonGranting bool) []bool {
	isSelected := make([]bool, len(puts))
	ctx, cancel := context.WithTimeout(dispatch.WithWaitLimit(ctx, func() bool { return false }), revocationCheckTimeout)
	defer cancel()
	current, err := s.waitForMap(ctx)
	if err != nil {
		return isSelected
	}
	indexesByPartition := map[keyspace.PartitionID][]int{}
	for index, put := range puts {
		partition := current.FindPartition(keyspace.GetOperationKey(put)).ID
		indexesByPartition[partition] = append(indexesByPartition[partition], index)
	}
	var calls sync.WaitGroup
	for partition, allIndexes := range indexesByPartition {
		calls.Go(func() {
			for remaining := allIndexes; len(remaining) > 0 && ctx.Err() == nil; {
				indexes := remaining[:min(len(remaining), maxRecordOperations)]
				request := &pb.FindRevokingPutsRequest{PartitionId: uint32(partition), FindsNonGranting: findsNonGranting}
				for _, index := range indexes {
					request.Puts = append(request.Puts, &pb.Operation{Org: puts[index].Org, Id: puts[index].Id, Acl: puts[index].Acl})
				}
				reply, _ := dispatch.CallLeader(ctx, s.dispatcher, partition, chooseTraffic(request.SizeVT()), func(ctx context.Context, client pb.DataClient) (*pb.FindRevokingPutsResponse, error) {
					return client.FindRevokingPuts(ctx, request)
				})
				for i, index := range indexes {
					isSelected[index] = slices.Contains(reply.GetIndexes(), uint32(i))
				}
				remaining = remaining[len(indexes)-int(reply.GetRemainingCount()):]
			}
		})
	}
	calls.Wait()
	return isSelected
}

func (s *server) writeIfRevoking(ctx context.Context, x *exchange, put *pb.Operation, refusal error) (response, error) {
	if put.Acl == nil {
		return response{}, refusal
	}
	if x.refusal == nil {
		ticket, err := s.limiters[classRevokingPut].Acquire(ctx, x.org, 0)
		if err != nil {
			return response{}, refusal
		}
		defer ticket.Release()
	}
	if !s.findRevokingPuts(ctx, []*pb.Operation{put})[0] {
		return response{}, refusal
	}
	return s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_PERMISSION, put)
}

// aclPut keeps the operation of item, which a refusal may clear.
type aclPut struct {
	item      *bulkItem
	operation *pb.Operation
}

// listACLPuts returns none if items has a reset, which no line may pass.
func listACLPuts(items []bulkItem) (puts []aclPut) {
	for i := range items {
		if item := &items[i]; isReset(item.kind) {
			return nil
		} else if item.kind == kindPut && item.operation.GetAcl() != nil && !item.isRevokingPut {
			puts = append(puts, aclPut{item, item.operation})
		}
	}
	return puts
}

// retryRevokingItems writes those of puts that were refused and revoke access.
func (s *server) retryRevokingItems(ctx context.Context, x *exchange, puts []aclPut) {
	if puts = slices.DeleteFunc(puts, func(put aclPut) bool { return put.item.Status != http.StatusTooManyRequests }); len(puts) == 0 {
		return
	}
	ticket, err := s.limiters[classRevokingBulk].Acquire(ctx, x.org, 0)
	if err != nil {
		return
	}
	operations := make([]*pb.Operation, len(puts))
	for i, put := range puts {
		operations[i] = put.operation
	}
	var revoking []*bulkItem
	byteCount := 0
	for i, isRevoking := range s.findRevokingPuts(ctx, operations) {
		if item := puts[i].item; isRevoking && byteCount < maxRevokingBytes {
			item.operation, item.isRevokingPut = operations[i], true
			revoking, byteCount = append(revoking, item), byteCount+measureUncompressedBytes(item.operation)
		}
	}
	ticket.Release()
	s.writeItems(ctx, s.getMap(), revoking)
}

func measureUncompressedBytes(operation *pb.Operation) int {
	return operation.SizeVT() - len(operation.Content.GetText()) + int(operation.Content.GetTextBytes())
}
