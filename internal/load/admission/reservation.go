package admission

import (
	"context"
	"sync"
)

// maxUnchargedBytes is the size up to which a Reservation takes no ticket.
const maxUnchargedBytes = 64 << 10

// Reservation is memory whose size becomes known in parts. It is safe for concurrent use.
type Reservation struct {
	limiter *Limiter
	org     string

	mutex sync.Mutex
	// ticket is nil up to maxUnchargedBytes.
	ticket    *Ticket
	byteCount int64
}

// NewReservation returns an empty reservation of org.
func (l *Limiter) NewReservation(org string) *Reservation { return &Reservation{limiter: l, org: org} }

// GrowTo raises the reservation to at least byteCount, or fails with Overloaded.
func (r *Reservation) GrowTo(ctx context.Context, byteCount int64) (err error) {
	if byteCount <= maxUnchargedBytes {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ticket == nil {
		r.ticket, err = r.limiter.Acquire(ctx, r.org, 0)
	}
	if err == nil && byteCount > r.byteCount {
		if err = r.ticket.ReserveBytes(byteCount - r.byteCount); err == nil {
			r.byteCount = byteCount
		}
	}
	return err
}

// ReleaseAfter frees the reservation once ctx ends. It must be called once, after the last GrowTo.
func (r *Reservation) ReleaseAfter(ctx context.Context) {
	if r.ticket != nil {
		context.AfterFunc(ctx, r.ticket.Release)
	}
}
