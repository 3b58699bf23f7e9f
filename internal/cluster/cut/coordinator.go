// Package cut takes and reads the consistent cuts of which backups consist. docs/development/architecture.md describes the protocol.
package cut

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// requestTimeout is below the timeout of a client's attempt.
const requestTimeout = 45 * time.Second

// Cluster is the access to the partitions' logs.
type Cluster interface {
	// AppendRecord appends a record without operations to the log of a partition.
	AppendRecord(context.Context, keyspace.PartitionID, *pb.AppendRequest) (*pb.AppendResponse, error)
	// FollowSplits runs attempt, which uses only partitions that overlap keys, again with a newer map whenever one of them has split.
	FollowSplits(ctx context.Context, keys keyspace.Range, attempt func(*clustermap.Map) error) error
}

// Coordinator keeps no state between calls: cursors carry it, so any process can make the next one.
type Coordinator struct {
	Cluster Cluster
	// OmittedOrgs and ObsoleteCutIDs are the fields of pb.CutRecord.
	OmittedOrgs    []string
	ObsoleteCutIDs []uint64
}

// BeginCut marks a draft in every partition of org, which is "" for the cluster. parentCutID is 0 for a full backup.
func (c Coordinator) BeginCut(ctx context.Context, org string, parentCutID uint64) (parts Section, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	keys := keyspace.GetScopeRange(org)
	err = c.Cluster.FollowSplits(ctx, keys, func(current *clustermap.Map) (err error) {
		whole := &pb.CutCursor{HistoryId: current.FormatHistoryID(), ParentCutId: parentCutID, Org: org, Range: keys.Encode()}
		parts, err = c.markSection(ctx, current, Section{whole}, NewID(), pb.CutAction_CUT_ACTION_MARK_DRAFT)
		return err
	})
	return parts, err
}

// AdvanceSection moves the end of a section to the present, and returns cursors of cutID that continue those of previous.
func (c Coordinator) AdvanceSection(ctx context.Context, previous Section, cutID uint64, isFinal bool) (next Section, err error) {
	action := pb.CutAction_CUT_ACTION_MARK_DRAFT
	if isFinal {
		action = pb.CutAction_CUT_ACTION_MARK_FINAL
	}
	err = c.runOnSection(ctx, previous, func(ctx context.Context, current *clustermap.Map) (err error) {
		next, err = c.markSection(ctx, current, previous, cutID, action)
		return err
	})
	return next, err
}

// SealSection records that a section has been read to the end of a final mark, so that increments can continue it.
func (c Coordinator) SealSection(ctx context.Context, parts Section) error {
	return c.runOnSection(ctx, parts, func(ctx context.Context, current *clustermap.Map) error {
		if index := slices.IndexFunc(parts, func(part *pb.CutCursor) bool { return !part.IsFinal || !IsAtEnd(part) }); index >= 0 {
			return apierror.New(apierror.InvalidRequest, "cursors[%d] is not at the end of a final advance", index)
		}
		seal := &pb.CutRecord{Action: pb.CutAction_CUT_ACTION_SEAL, CutId: parts[0].CutId, AttemptId: parts[0].AttemptId, Range: parts.getKeys().Encode(), OmittedOrgs: c.OmittedOrgs}
		_, err := c.appendToAll(ctx, current, current.FindPartitions(parts.getKeys()), seal)
		return err
	})
}

func (c Coordinator) runOnSection(ctx context.Context, parts Section, attempt func(context.Context, *clustermap.Map) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return c.Cluster.FollowSplits(ctx, parts.getKeys(), func(current *clustermap.Map) error {
		if err := checkHistory(parts[0], current); err != nil {
			return err
		}
		for _, part := range parts {
			// Another router may have marked the section with a later map.
			if keys := keyspace.DecodeRange(part.Range); part.IsGap && current.FindPartition(keys.First).Range.Overlaps(keys) {
				return apierror.New(apierror.WrongRange, "the cluster map still has a removed partition in the range %s", keys)
			}
		}
		return attempt(ctx, current)
	})
}

func checkHistory(cursor *pb.CutCursor, current *clustermap.Map) error {
	if historyID := current.FormatHistoryID(); cursor.HistoryId != historyID {
		return apierror.New(apierror.InvalidRequest, "the cursor has the history_id %.40q, expected %s: it is from another cluster or from before a recovery; export again", cursor.HistoryId, historyID)
	}
	return nil
}

// markSection returns the parts of previous, divided by the partitions of current, with the new markers as their ends.
func (c Coordinator) markSection(ctx context.Context, current *clustermap.Map, previous Section, cutID uint64, action pb.CutAction) (next Section, err error) {
	first, partitions := previous[0], current.FindPartitions(previous.getKeys())
	mark := &pb.CutRecord{
		Action: action, CutId: cutID, Range: previous.getKeys().Encode(), ParentCutId: first.ParentCutId, PreviousAttemptId: first.AttemptId,
		OmittedOrgs: c.OmittedOrgs, ObsoleteCutIds: c.ObsoleteCutIDs,
	}
	results, err := c.markPartitions(ctx, current, partitions, mark)
	if err != nil {
		return nil, err
	}
	for index, partition := range partitions {
		starts, marker := previous, results[index].GetMarker()
		if first.ParentCutId != 0 {
			starts = nil
			for _, parent := range results[index].GetParentMarkers() {
				starts = append(starts, &pb.CutCursor{Range: parent.Range, ReadTimestamp: parent.Clock})
			}
		}
		for _, keys := range separateSplitOrgs(partition.Range.Intersect(previous.getKeys())) {
			for _, start := range starts {
				if startKeys := keyspace.DecodeRange(start.Range); startKeys.Overlaps(keys) {
					next = append(next, &pb.CutCursor{
						HistoryId: first.HistoryId, CutId: cutID, AttemptId: marker.GetAttemptId(), IsFinal: action == pb.CutAction_CUT_ACTION_MARK_FINAL,
						Org: first.Org, Range: keys.Intersect(startKeys).Encode(), ReadTimestamp: start.ReadTimestamp, MarkerClock: marker.GetClock(),
					})
				}
			}
		}
	}
	for _, gap := range current.ListGaps(previous.getKeys()) {
		empty := next[0].CloneVT()
		empty.Range, empty.ReadTimestamp, empty.MarkerClock, empty.IsGap = gap.Encode(), 0, 0, true
		index, _ := slices.BinarySearchFunc(next, gap.First, func(part *pb.CutCursor, key keyspace.Key) int {
			return keyspace.DecodeKey(part.Range.First).Compare(key)
		})
		next = slices.Insert(next, index, empty)
	}
	return next, next.checkCoverage(previous.getKeys())
}

// separateSplitOrgs divides keys into the end of a split organization, whole organizations, and the start of a split one.
func separateSplitOrgs(keys keyspace.Range) (ranges []keyspace.Range) {
	if keys.First.DocumentHash != 0 && keys.First.OrgHash != keys.Last.OrgHash {
		last := keyspace.Key{OrgHash: keys.First.OrgHash, DocumentHash: math.MaxUint64}
		ranges, keys.First = append(ranges, keyspace.Range{First: keys.First, Last: last}), last.GetNext()
	}
	if home, isSplit := keys.FindSplitHome(); isSplit && home != keys.First {
		ranges, keys.First = append(ranges, keyspace.Range{First: keys.First, Last: home.GetPrevious()}), home
	}
	return append(ranges, keys)
}
