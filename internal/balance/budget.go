package balance

import "sync/atomic"

const (
	// RequestsPerRepetition is the number of requests that pay for one hedge or retry.
	RequestsPerRepetition = 20
	// MaxRepetitionBurst is the number of hedges that a full Budget allows at once. Retries may use half of it.
	MaxRepetitionBurst = 100
)

// Budget is a token bucket that bounds a caller's hedges and its retries after an overload together, so that they cannot multiply one.
type Budget struct {
	// debt is the number of requests that would fill the bucket.
	debt atomic.Int64
}

// RecordRequests pays for repetitions with requestCount first attempts.
func (b *Budget) RecordRequests(requestCount int) {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(debt, int64(requestCount)))
	}
}

// RefundHedge returns the token of a hedge that was answered within the hedge delay, and so met no overload.
func (b *Budget) RefundHedge() { b.RecordRequests(RequestsPerRepetition) }

// AllowHedge takes a token if there is one.
func (b *Budget) AllowHedge() bool { return b.takeToken(MaxRepetitionBurst) }

// AllowRetry takes a token if the bucket is over half full. So one organization's refusals leave hedges to the others.
func (b *Budget) AllowRetry() bool { return b.takeToken(MaxRepetitionBurst / 2) }

// takeToken may overdraw by one token for each concurrent caller.
func (b *Budget) takeToken(maxTokenCount int64) bool {
	if b.debt.Load() > (maxTokenCount-1)*RequestsPerRepetition {
		return false
	}
	b.debt.Add(RequestsPerRepetition)
	return true
}
