package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// holdPauseFactor times its duration passes after a hold before another can start.
const holdPauseFactor = 2

// membershipHold delays a leader's membership writes for the organization that continues in the next partition.
// It only lets the feed find a cut. Its reader checks that cut, so a hold may be ignored or lost.
type membershipHold struct{ last atomic.Pointer[holdPeriod] }

type holdPeriod struct{ endTime, nextStartTime time.Time }

// startHold does nothing during another hold and its pause, so no number of readers starves a write.
func (h *membershipHold) startHold(duration time.Duration) {
	if last, now := h.last.Load(), time.Now(); last == nil || !now.Before(last.nextStartTime) {
		h.last.CompareAndSwap(last, &holdPeriod{now.Add(duration), now.Add((1 + holdPauseFactor) * duration)})
	}
}

// waitForHold waits for at most one hold. keys is the partition's range.
func (h *membershipHold) waitForHold(ctx context.Context, keys keyspace.Range, operations []*pb.Operation) {
	last := h.last.Load()
	if last == nil || time.Now().After(last.endTime) {
		return
	}
	home, isSplit := keys.FindSplitHome()
	if isSplit && slices.ContainsFunc(operations, func(operation *pb.Operation) bool {
		return operation.Principal != "" && keyspace.GetHomeKey(operation.Org) == home
	}) {
		ctxtime.TrySleep(ctx, time.Until(last.endTime))
	}
}
