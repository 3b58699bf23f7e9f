package router

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Each partition has one change, which counts as large. Their order is the reverse of the partitions'.
func TestFeedReadsOnlyTheLargeChangesOfItsPage(t *testing.T) {
	const count = 16
	var readCount int
	node := &fakeNode{partitionCount: count, onReadChanges: func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		reply := &pb.ReadChangesResponse{Range: getRangeAmong(request.PartitionId, count), Clock: 1000, ScannedTimestamp: 1000}
		switch timestamp := uint64(100 - request.PartitionId); {
		case request.Limit == 0 || timestamp < request.FirstTimestamp:
		case request.DefersLargeChange:
			reply.ScannedTimestamp, reply.HasDeferredChange = timestamp-1, true
		default:
			readCount++
			reply.Changes = []*pb.Change{{Timestamp: timestamp, Operation: &pb.Operation{Kind: kindDelete, Org: "o", Id: fmt.Sprint(request.PartitionId), Version: 1}}}
		}
		return reply, nil
	}}
	f, after := startFixture(t, node), ""
	for id := count; id > 0; id-- {
		page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after, Limit: 1})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.Equal(t, fmt.Sprint(id), page.Changes[0].ID)
		require.Equal(t, id == 1, page.CaughtUp)
		after = page.Next
	}
	node.runLocked(func() { require.LessOrEqual(t, readCount, 3*count) })
}

// The first partition has a change at every timestamp. The others have none, and scan 1,000 timestamps in each read.
func TestFeedDoesNotScanEmptyPartitionsBeyondItsPage(t *testing.T) {
	const partitionCount, pageLimit = 16, 1000
	var emptyReadCount int
	node := &fakeNode{partitionCount: partitionCount, onReadChanges: func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		reply := &pb.ReadChangesResponse{Range: getRangeAmong(request.PartitionId, partitionCount), Clock: 1 << 20}
		if request.PartitionId != 1 {
			emptyReadCount++
			reply.ScannedTimestamp = request.FirstTimestamp + pageLimit
			return reply, nil
		}
		for offset := range uint64(request.Limit) {
			reply.ScannedTimestamp = request.FirstTimestamp + offset
			reply.Changes = append(reply.Changes, &pb.Change{Timestamp: reply.ScannedTimestamp, Operation: &pb.Operation{Kind: kindDelete, Org: "o", Id: "d", Version: 1}})
		}
		return reply, nil
	}}
	_, err := startFixture(t, node).client.ReadChanges(t.Context(), client.ChangesRequest{Limit: pageLimit})
	require.NoError(t, err)
	node.runLocked(func() { require.LessOrEqual(t, emptyReadCount, 3*partitionCount) })
}

func TestShardOfTheFeedRequestsOnlyItsKeys(t *testing.T) {
	var requested []keyspace.Range
	node := &fakeNode{partitionCount: 1, onReadChanges: func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		requested = append(requested, keyspace.DecodeRange(request.Range))
		return &pb.ReadChangesResponse{Range: keyspace.FullRange.Encode(), Clock: 1000, ScannedTimestamp: 1000}, nil
	}}
	_, err := startFixture(t, node).client.ReadChanges(t.Context(), client.ChangesRequest{Shard: "1/2"})
	require.NoError(t, err)
	expected := keyspace.Range{First: keyspace.Key{OrgHash: 1 << 63}, Last: keyspace.FullRange.Last}
	node.runLocked(func() { require.Equal(t, []keyspace.Range{expected}, slices.Compact(requested)) })
}
