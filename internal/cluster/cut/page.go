package cut

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	maxPageLineCount = 4096
	// A page ends with the register that brings its size, with compressed texts, past maxPageBytes.
	maxPageBytes = 1 << 20
)

// ReadPage returns the next lines of a cursor, and passes their size to reserveBytes. The page also ends with the register that
// brings its JSON past maxJSONBytes, since a text can expand a thousandfold.
func (e Exporter) ReadPage(ctx context.Context, org, encodedCursor string, maxJSONBytes int, reserveBytes func(int64) error) (*api.CutPage, error) {
	cursor, err := decodeCursor(encodedCursor, org)
	if err != nil {
		return nil, err
	}
	page := &api.CutPage{}
	if !IsAtEnd(cursor) {
		reply, err := e.readStates(ctx, cursor)
		if page.Expired = apierror.HasCode(err, apierror.NotFound); err == nil {
			page.Lines, cursor.ReadTimestamp, err = formatLines(cursor, reply, maxJSONBytes, reserveBytes)
		}
		if err != nil && !page.Expired {
			return nil, err
		}
	}
	page.Next, page.Done = encodeCursor(cursor), IsAtEnd(cursor)
	return page, nil
}

// readStates returns NotFound if the cursor's snapshot is lost, or if a split has divided its range.
func (e Exporter) readStates(ctx context.Context, cursor *pb.CutCursor) (reply *pb.ReadChangesResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	keys := keyspace.DecodeRange(cursor.Range)
	err = e.Coordinator.Cluster.FollowSplits(ctx, keys, func(current *clustermap.Map) (err error) {
		partition := current.FindPartition(keys.First)
		if !partition.Range.Contains(keys.Last) {
			return apierror.New(apierror.NotFound, "partition %d has split", partition.ID)
		}
		if reply, err = e.ReadPartition(ctx, partition, BuildReadRequest(cursor)); err == nil && reply.Clock < cursor.MarkerClock {
			return apierror.New(apierror.NotFound, "partition %d has lost the cut's marker", partition.ID)
		}
		return cmp.Or(checkHistory(cursor, current), err)
	})
	return reply, err
}

// BuildReadRequest returns the request for the next page of cursor. A reply whose clock is below the cursor's marker is from another history.
func BuildReadRequest(cursor *pb.CutCursor) *pb.ReadChangesRequest {
	request := &pb.ReadChangesRequest{
		Org: cursor.Org, Range: cursor.Range, ReturnsStates: true, Limit: maxPageLineCount, MaxBytes: maxPageBytes,
		FirstTimestamp: cursor.ReadTimestamp + 1, LastTimestamp: cursor.MarkerClock,
	}
	if cursor.IsFinal {
		request.SnapshotAction, request.SnapshotId = pb.SnapshotAction_SNAPSHOT_ACTION_READ, cursor.AttemptId
	}
	return request
}

// ListChanges returns what a backup gets of a page. An erasure that has reached only some partitions of its organization counts as a whole one.
func ListChanges(cursor *pb.CutCursor, reply *pb.ReadChangesResponse) []*pb.Change {
	if org := reply.ErasedOrg; org != "" && cmp.Or(cursor.Org, org) == org && keyspace.GetOrgRange(org).Overlaps(keyspace.DecodeRange(cursor.Range)) {
		return slices.Insert(reply.Changes, 0, &pb.Change{Operation: &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org}})
	}
	return reply.Changes
}

// formatLines returns the timestamp up to which lines is complete.
func formatLines(cursor *pb.CutCursor, reply *pb.ReadChangesResponse, maxJSONBytes int, reserveBytes func(int64) error) (lines []json.RawMessage, readTimestamp uint64, err error) {
	if err := reserveBytes(int64(reply.SizeVT())); err != nil {
		return nil, 0, err
	}
	byteCount := 0
	for _, change := range ListChanges(cursor, reply) {
		if byteCount > maxJSONBytes {
			return lines, change.Timestamp - 1, nil
		}
		line, err := backup.FormatLine(change.Operation)
		if err := cmp.Or(err, reserveBytes(int64(len(line)))); err != nil {
			return nil, 0, err
		}
		lines, byteCount = append(lines, line), byteCount+len(line)
	}
	return lines, reply.ScannedTimestamp, nil
}
