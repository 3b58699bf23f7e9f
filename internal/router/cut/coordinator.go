// Package cut takes and reads the consistent cuts of which backups consist. docs/development/architecture.md describes the protocol.
package cut

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/router/feed"
)

// requestTimeout is below the timeout of a client's attempt.
const requestTimeout = 45 * time.Second

// Coordinator keeps no state between calls: cursors carry it, so any router can serve the next one.
type Coordinator struct {
	partitionLogs
	followSplits func(context.Context, keyspace.Range, func(*clustermap.Map) error) error
}

// partitionLogs has the methods of feed.Cluster.
type partitionLogs interface {
	AppendRecord(context.Context, keyspace.PartitionID, *pb.AppendRequest) (*pb.AppendResponse, error)
	ReadPartition(context.Context, *clustermap.Partition, *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error)
}

// NewCoordinator returns a Coordinator for the partitions of cluster.
func NewCoordinator(cluster feed.Cluster) Coordinator {
	return Coordinator{cluster, cluster.FollowSplits}
}

// BeginCut marks a draft in every partition of org, which is "" for the cluster. parentPosition is "" for a full backup.
func (c Coordinator) BeginCut(ctx context.Context, org, parentPosition string) (result *api.Cut, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	keys := keyspace.GetScopeRange(org)
	err = c.followSplits(ctx, keys, func(current *clustermap.Map) (err error) {
		whole := &pb.CutCursor{HistoryId: feed.FormatHistoryID(current), CutId: newID(), Org: org, Range: keys.Encode()}
		result = &api.Cut{ClusterID: formatID(current.Encoded.ClusterId), CutID: formatID(whole.CutId)}
		if parentPosition != "" {
			if whole.ParentCutId, err = parsePosition(parentPosition, result.ClusterID); err != nil {
				return err
			}
			result.ParentCutID = formatID(whole.ParentCutId)
		}
		parts, err := c.markSection(ctx, current, section{whole}, pb.CutAction_CUT_ACTION_MARK_DRAFT)
		for independent := range parts.iterateIndependentSections {
			result.Sections = append(result.Sections, independent.encode())
		}
		return err
	})
	return result, err
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

func parsePosition(position, clusterID string) (cutID uint64, err error) {
	cutText, clusterText, hasCluster := strings.Cut(position, ".")
	if cutID, _ = strconv.ParseUint(cutText, 16, 64); cutID == 0 || cutText != formatID(cutID) || !hasCluster {
		return 0, apierror.New(apierror.InvalidRequest, "after is %.80q, expected the position that an export printed; "+
			"a position of the feed or of an earlier release starts no increment: take a full backup", position)
	}
	if clusterText != clusterID {
		return 0, apierror.New(apierror.InvalidRequest, "after is from another cluster: its cluster ID is %.40q, expected %s; take a full backup", clusterText, clusterID)
	}
	return cutID, nil
}

// AdvanceSection moves the end of a section to the present, and returns cursors that continue those of request.
func (c Coordinator) AdvanceSection(ctx context.Context, org string, request api.AdvanceCutRequest) (result api.CutSection, err error) {
	action := pb.CutAction_CUT_ACTION_MARK_DRAFT
	if request.Final {
		action = pb.CutAction_CUT_ACTION_MARK_FINAL
	}
	err = c.runOnSection(ctx, org, request.Cursors, func(ctx context.Context, current *clustermap.Map, previous section) error {
		next, err := c.markSection(ctx, current, previous, action)
		result = next.encode()
		return err
	})
	return result, err
}

// SealSection records that a section has been read to the end of a final mark, so that increments can continue it.
func (c Coordinator) SealSection(ctx context.Context, org string, request api.CutSection) error {
	return c.runOnSection(ctx, org, request.Cursors, func(ctx context.Context, current *clustermap.Map, parts section) error {
		if index := slices.IndexFunc(parts, func(part *pb.CutCursor) bool { return !part.IsFinal || !isAtEnd(part) }); index >= 0 {
			return apierror.New(apierror.InvalidRequest, "cursors[%d] is not at the end of a final advance", index)
		}
		seal := &pb.CutRecord{Action: pb.CutAction_CUT_ACTION_SEAL, CutId: parts[0].CutId, AttemptId: parts[0].AttemptId, Range: parts.getKeys().Encode()}
		_, err := c.appendToAll(ctx, current.FindPartitions(parts.getKeys()), seal)
		return err
	})
}

func (c Coordinator) runOnSection(ctx context.Context, org string, cursors []string, attempt func(context.Context, *clustermap.Map, section) error) error {
	parts, err := decodeSection(cursors, org)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return c.followSplits(ctx, parts.getKeys(), func(current *clustermap.Map) error {
		if err := checkHistory(parts[0], current); err != nil {
			return err
		}
		return attempt(ctx, current, parts)
	})
}

func checkHistory(cursor *pb.CutCursor, current *clustermap.Map) error {
	if historyID := feed.FormatHistoryID(current); cursor.HistoryId != historyID {
		return apierror.New(apierror.InvalidRequest, "the cursor has the history_id %.40q, expected %s: it is from another cluster or from before a recovery; export again", cursor.HistoryId, historyID)
	}
	return nil
}

// markSection returns the parts of previous, divided by the partitions of current, with the new markers as their ends.
func (c Coordinator) markSection(ctx context.Context, current *clustermap.Map, previous section, action pb.CutAction) (next section, err error) {
	first, partitions := previous[0], current.FindPartitions(previous.getKeys())
	mark := &pb.CutRecord{Action: action, CutId: first.CutId, Range: previous.getKeys().Encode(), ParentCutId: first.ParentCutId, PreviousAttemptId: first.AttemptId}
	results, err := c.markPartitions(ctx, partitions, mark)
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
						HistoryId: first.HistoryId, CutId: first.CutId, AttemptId: marker.GetAttemptId(), IsFinal: action == pb.CutAction_CUT_ACTION_MARK_FINAL,
						Org: first.Org, Range: keys.Intersect(startKeys).Encode(), ReadTimestamp: start.ReadTimestamp, MarkerClock: marker.GetClock(),
					})
				}
			}
		}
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
