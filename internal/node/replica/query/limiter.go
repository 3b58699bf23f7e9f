package query

import (
	"context"
	"math"

	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// maxReplyBytes bounds the large replies that a node is building or has yet to write.
const maxReplyBytes = 128 << 20

// maxLookupBytes bounds the term tables and the analyzed texts of those running searches that have at least minChargedLookupBytes.
const maxLookupBytes, minChargedLookupBytes = 256 << 20, 4 << 20

// maxCallLookupBytes bounds the term tables of all workers of one call, unless it has only one.
const maxCallLookupBytes = 2 * minChargedLookupBytes

// Limiter shares a node's cores and reply memory among the searches and other reads of all organizations.
type Limiter struct {
	scheduler        *scheduler
	replies, lookups *admission.Limiter
}

// NewLimiter returns an idle Limiter. isPaging reports whether searches have recently read their indexes from the disk.
func NewLimiter(coreCount int, isPaging func() bool) *Limiter {
	return &Limiter{scheduler: newScheduler(coreCount, isPaging), replies: admission.NewLimiter(admission.Config{
		Refusal:  "the node has no capacity for further large responses",
		Capacity: admission.Usage{RequestCount: math.MaxInt32, ByteCount: maxReplyBytes},
	}), lookups: admission.NewLimiter(admission.Config{
		Refusal:  "the node has no capacity for further long queries or texts",
		Capacity: admission.Usage{RequestCount: math.MaxInt32, ByteCount: maxLookupBytes},
	})}
}

// NewReply returns the reservation for a reply to org. Release it after the call's context, which ends when the reply is written.
func (l *Limiter) NewReply(org string) *admission.Reservation { return l.replies.NewReservation(org) }

// RunResolution calls resolve, which follows the memberships of user in view. If those are many, it takes a slot first.
func (l *Limiter) RunResolution(ctx context.Context, view *catalog.View, org, user string, resolve func()) error {
	if view.HasManyMemberships(user) {
		slot, err := l.scheduler.acquireSlot(ctx, org, false)
		if err != nil {
			return err
		}
		defer slot.release()
	}
	resolve()
	return nil
}
