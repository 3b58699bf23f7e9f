package cut

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	// A hold times out after minHoldTimeout plus holdRoundTripCount times the duration of an append.
	minHoldTimeout     = 250 * time.Millisecond
	holdRoundTripCount = 3
	// maxHoldTimeout leaves a held write half of dispatch.CallTimeout.
	maxHoldTimeout = dispatch.CallTimeout / 2
	// maxDraftConcurrency bounds the appends of a draft, which goes to every partition of a cluster.
	maxDraftConcurrency = 256
)

// appendToAll returns the result of record in each of partitions, and waits for all of them even if one fails.
func (c Coordinator) appendToAll(ctx context.Context, current *clustermap.Map, partitions []*clustermap.Partition, record *pb.CutRecord) ([]*pb.CutResult, error) {
	results := make([]*pb.CutResult, len(partitions))
	var calls errgroup.Group
	if record.GetAction() == pb.CutAction_CUT_ACTION_MARK_DRAFT {
		calls.SetLimit(maxDraftConcurrency)
	}
	for index, partition := range partitions {
		calls.Go(func() error {
			reply, err := c.Cluster.AppendRecord(ctx, partition.ID, &pb.AppendRequest{Cut: record})
			if err != nil {
				return err
			}
			results[index] = reply.Cut
			return cmp.Or(checkRecoveryNumber(current, partition, reply), partition.CheckRange(reply.Range))
		})
	}
	return results, calls.Wait()
}

// checkRecoveryNumber refuses a reply from a later history than that of current, against which the cursors were checked. A draft omits a
// register that has changed since its marker. If a recovery has lost that change, no later marker has the register either.
func checkRecoveryNumber(current *clustermap.Map, partition *clustermap.Partition, reply *pb.AppendResponse) error {
	if reply.RecoveryNumber > current.Configuration.GetRecoveryNumber() {
		return apierror.New(apierror.Unavailable, "partition %d is from recovery %d, which is unfinished, or whose cluster map has not arrived", partition.ID, reply.RecoveryNumber)
	}
	return nil
}

// releaseHolds outlives ctx, so that a client's disconnection does not leave writes waiting for the timeout.
func (c Coordinator) releaseHolds(ctx context.Context, current *clustermap.Map, partitions []*clustermap.Partition, start *pb.CutRecord) ([]*pb.CutResult, error) {
	release := &pb.CutRecord{Action: pb.CutAction_CUT_ACTION_RELEASE, AttemptId: start.AttemptId, Range: start.Range, OmittedOrgs: start.OmittedOrgs}
	return c.appendToAll(context.WithoutCancel(ctx), current, partitions, release)
}

// measureHoldTimeout returns once all partitions have a leader, so that no hold waits for an election that has already begun.
func (c Coordinator) measureHoldTimeout(ctx context.Context, current *clustermap.Map, partitions []*clustermap.Partition) (time.Duration, error) {
	for isRepeated := false; ; isRepeated = true {
		startTime := time.Now()
		_, err := c.appendToAll(ctx, current, partitions, nil)
		// A second measurement tells a slow link from an election.
		if roundTrip := time.Since(startTime); err != nil || isRepeated || holdRoundTripCount*roundTrip < minHoldTimeout {
			return getHoldTimeout(roundTrip), err
		}
	}
}

func getHoldTimeout(roundTrip time.Duration) time.Duration {
	return min(minHoldTimeout+holdRoundTripCount*roundTrip, maxHoldTimeout)
}

// markPartitions appends mark under a new attempt ID. It repeats a final mark until every partition has confirmed it.
func (c Coordinator) markPartitions(ctx context.Context, current *clustermap.Map, partitions []*clustermap.Partition, mark *pb.CutRecord) ([]*pb.CutResult, error) {
	for {
		// An abandoned call may still read the previous record.
		mark = mark.CloneVT()
		if mark.AttemptId = NewID(); mark.Action == pb.CutAction_CUT_ACTION_MARK_DRAFT || len(partitions) == 1 {
			return c.appendToAll(ctx, current, partitions, mark)
		}
		holdTimeout, err := c.measureHoldTimeout(ctx, current, partitions)
		if err != nil {
			return nil, err
		}
		mark.HoldTimeoutNanoseconds = int64(holdTimeout)
		_, markErr := c.appendToAll(ctx, current, partitions, mark)
		results, err := c.releaseHolds(ctx, current, partitions, mark)
		if err := cmp.Or(markErr, err); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(results, func(result *pb.CutResult) bool { return !result.GetMarker().GetIsConfirmed() })
		if index < 0 {
			return results, nil
		}
		// Writes run freely for most of the time.
		if !ctxtime.TrySleep(ctx, holdTimeout+rand.N(holdTimeout)) {
			return nil, apierror.New(apierror.Unavailable, "partition %d took a write before all partitions of its organization had marked the cut", partitions[index].ID)
		}
	}
}

// NewID returns the ID of a new cut or attempt, which is not 0.
func NewID() uint64 { return rand.Uint64() | 1 }

// HoldKey delays the writes of one key until release is called, or for a few times roundTrip. The hold
// may fail silently, so the caller must verify that the key has not changed.
func (c Coordinator) HoldKey(ctx context.Context, current *clustermap.Map, key keyspace.Key, roundTrip time.Duration) (release func()) {
	partitions := []*clustermap.Partition{current.FindPartition(key)}
	hold := &pb.CutRecord{Action: pb.CutAction_CUT_ACTION_HOLD, AttemptId: NewID(), Range: keyspace.Range{First: key, Last: key}.Encode(), HoldTimeoutNanoseconds: int64(getHoldTimeout(roundTrip))}
	_, _ = c.appendToAll(ctx, current, partitions, hold)
	// A hold whose release fails times out.
	return func() { _, _ = c.releaseHolds(ctx, current, partitions, hold) }
}
