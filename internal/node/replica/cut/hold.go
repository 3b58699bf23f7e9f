package cut

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ErrHeld is the refusal of a record that writes a key of a hold.
var ErrHeld = apierror.New(apierror.Unavailable, "the write was not applied: it waited for a backup's cut")

// EnforceHolds returns ErrHeld, or else removes from partition each hold that record interrupts. It must precede
// every other effect of a record, so a hold that remains proves that its keys are unchanged.
func EnforceHolds(partition *pb.StoredPartition, record *pb.Record) (refusal error) {
	isInterrupted := func(hold *pb.Hold) bool {
		if record.Restore != nil {
			return !slices.ContainsFunc(partition.Restores, func(restore *pb.RestoreProgress) bool {
				return restore.RestoreId == record.Restore.RestoreId && slices.Contains(hold.OmittedOrgs, restore.Org)
			})
		}
		return record.Split != nil || writesKeyOf(keyspace.DecodeRange(hold.Range), record.Operations)
	}
	if !slices.ContainsFunc(partition.Holds, isInterrupted) {
		return nil
	}
	if record.Split == nil && record.Restore == nil && !record.EndsHolds && !hasErasure(record.Operations) {
		return ErrHeld
	}
	partition.Holds = slices.DeleteFunc(partition.Holds, isInterrupted)
	return nil
}

func writesKeyOf(keys keyspace.Range, operations []*pb.Operation) bool {
	return slices.ContainsFunc(operations, func(operation *pb.Operation) bool { return keys.Contains(keyspace.GetOperationKey(operation)) })
}

func hasErasure(operations []*pb.Operation) bool {
	return slices.ContainsFunc(operations, func(operation *pb.Operation) bool { return operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG })
}

// HoldTimers times a partition's holds on this process's clock. It affects only whether a cut succeeds, never whether it is consistent.
type HoldTimers struct{ current atomic.Pointer[[]*holdTimer] }

type holdTimer struct {
	attemptID uint64
	keys      keyspace.Range
	deadline  time.Time
	ended     chan struct{}
}

func (h *HoldTimers) getTimers() []*holdTimer {
	if timers := h.current.Load(); timers != nil {
		return *timers
	}
	return nil
}

// SetHolds starts the timers of new holds, and ends the waits for all that are absent. Calls must not overlap.
func (h *HoldTimers) SetHolds(holds []*pb.Hold) {
	var timers []*holdTimer
	for _, timer := range h.getTimers() {
		if slices.ContainsFunc(holds, func(hold *pb.Hold) bool { return hold.AttemptId == timer.attemptID }) {
			timers = append(timers, timer)
		} else {
			close(timer.ended)
		}
	}
	for _, hold := range holds {
		if !slices.ContainsFunc(timers, func(timer *holdTimer) bool { return timer.attemptID == hold.AttemptId }) {
			timers = append(timers, &holdTimer{hold.AttemptId, keyspace.DecodeRange(hold.Range), time.Now().Add(time.Duration(hold.TimeoutNanoseconds)), make(chan struct{})})
		}
	}
	h.current.Store(&timers)
}

// RunWrite calls write once the present holds on the keys of request have ended or timed out. The request waits only
// once, and then ends any further hold, so no number of cuts starves it.
func (h *HoldTimers) RunWrite(ctx context.Context, request *pb.WriteRequest, write func() (*pb.WriteResponse, error)) (*pb.WriteResponse, error) {
	for {
		for _, timer := range h.getTimers() {
			if !writesKeyOf(timer.keys, request.Operations) || hasErasure(request.Operations) {
				continue
			}
			request.EndsHolds = true
			select {
			case <-timer.ended:
			case <-time.After(time.Until(timer.deadline)):
			case <-ctx.Done():
				return nil, ErrHeld
			}
		}
		if response, err := write(); !errors.Is(err, ErrHeld) {
			return response, err
		}
		request.EndsHolds = true
	}
}
