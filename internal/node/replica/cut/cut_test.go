package cut

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

var heldWrite = []*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: "acme", Id: "t-1"}}

func newHold(attemptID uint64) *pb.Hold {
	return &pb.Hold{AttemptId: attemptID, Range: keyspace.GetOrgRange("acme").Encode(), TimeoutNanoseconds: int64(time.Second)}
}

func TestHoldRefusesOnlyOrdinaryWritesOfItsKeys(t *testing.T) {
	erasure := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "acme", Range: keyspace.GetOrgRange("acme").Encode()}
	for _, test := range []struct {
		record             *pb.Record
		expectedErr        error
		remainingHoldCount int
	}{
		{&pb.Record{Operations: heldWrite}, ErrHeld, 1},
		{&pb.Record{Operations: []*pb.Operation{{Org: "other"}}, EndsHolds: true}, nil, 1},
		{&pb.Record{Operations: heldWrite, EndsHolds: true}, nil, 0},
		{&pb.Record{Operations: []*pb.Operation{erasure}}, nil, 0},
		{&pb.Record{Split: &pb.Split{}}, nil, 0},
	} {
		partition := &pb.StoredPartition{Holds: []*pb.Hold{newHold(1)}}
		require.Equal(t, test.expectedErr, EnforceHolds(partition, test.record), "%v", test.record)
		require.Len(t, partition.Holds, test.remainingHoldCount, "%v", test.record)
	}
}

func TestWriteWaitsForAtMostOneHold(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var timers HoldTimers
		var holds atomic.Pointer[[]*pb.Hold]
		setHolds := func(next ...*pb.Hold) {
			holds.Store(&next)
			timers.SetHolds(next)
		}
		measureWrite := func(timeout time.Duration, expectedErr error) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			request, startTime := &pb.WriteRequest{Operations: heldWrite}, time.Now()
			_, err := timers.RunWrite(ctx, request, func() (*pb.WriteResponse, error) {
				partition := &pb.StoredPartition{Holds: *holds.Load()}
				defer func() { setHolds(partition.Holds...) }()
				return nil, EnforceHolds(partition, &pb.Record{Operations: heldWrite, EndsHolds: request.EndsHolds})
			})
			require.Equal(t, expectedErr, err)
			return time.Since(startTime)
		}
		setHolds(newHold(1))
		time.AfterFunc(time.Millisecond, func() { setHolds(newHold(2)) })
		require.Equal(t, time.Millisecond, measureWrite(time.Minute, nil), "another hold directly follows the release")

		setHolds(newHold(3))
		measureWrite(600*time.Millisecond, ErrHeld)
		require.Equal(t, 400*time.Millisecond, measureWrite(600*time.Millisecond, nil), "the coordinator is dead, and each attempt is shorter than the timeout")
		require.Zero(t, measureWrite(time.Minute, nil))

		holds.Store(&[]*pb.Hold{newHold(4)})
		require.Equal(t, time.Second, measureWrite(time.Minute, nil), "the leader learns of the hold from the refusal")
	})
}

func TestFrequentChainDoesNotEvictParentOfAnother(t *testing.T) {
	state, attemptID := State{Partition: &pb.StoredPartition{Range: keyspace.FullRange.Encode()}}, uint64(0)
	takeCut := func(org string, parentID, id uint64) error {
		attemptID++
		record := &pb.CutRecord{Action: pb.CutAction_CUT_ACTION_MARK_FINAL, CutId: id, ParentCutId: parentID, AttemptId: attemptID, Range: keyspace.GetScopeRange(org).Encode()}
		_, markErr := state.ApplyRecord(record)
		record.Action = pb.CutAction_CUT_ACTION_SEAL
		_, sealErr := state.ApplyRecord(record)
		return cmp.Or(markErr, sealErr)
	}
	const nightlyID, standbyID, tenantID, nextID = 1, 10_000, 20_000, 30_000
	require.NoError(t, cmp.Or(takeCut("", 0, nightlyID), takeCut("", 0, standbyID)))
	for index := range uint64(2 * maxMarkerCount) {
		require.NoError(t, cmp.Or(takeCut("", standbyID+index, standbyID+index+1), takeCut("acme", 0, tenantID+index)))
	}
	require.Len(t, state.Markers, maxMarkerCount)
	require.NoError(t, takeCut("", nightlyID, nextID))
	require.ErrorContains(t, takeCut("", standbyID, nextID+1), "too old")
	require.ErrorContains(t, takeCut("", tenantID+2*maxMarkerCount-1, nextID+2), "covered only one organization")
}
