package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxRequestBytes is exceeded only by a request with one line.
	maxRequestBytes    = 1 << 20
	minWindowBytes     = 32 << 10
	initialWindowBytes = 2 * maxRequestBytes
	maxWindowBytes     = 64 * maxRequestBytes
	// Twice slowRequestDuration is the time that a router allows an upload of maxRequestBytes.
	fastRequestDuration = 3 * time.Second
	slowRequestDuration = 6 * time.Second
)

// sendWindow limits the bytes that the backlogs of all queues have in flight, as TCP's congestion window does.
// Without it, concurrent requests on a slow link would all time out.
type sendWindow struct {
	// firstWaiter admits the callers of acquireBytes in their order of arrival.
	firstWaiter *semaphore.Weighted
	released    chan struct{}

	mutex                     sync.Mutex
	limitBytes, inFlightBytes int
}

func newSendWindow() *sendWindow {
	return &sendWindow{firstWaiter: semaphore.NewWeighted(1), released: make(chan struct{}, 1), limitBytes: initialWindowBytes}
}

func (w *sendWindow) getMaxRequestBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(w.limitBytes, maxRequestBytes)
}

func (w *sendWindow) tryAcquireBytes(byteCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.inFlightBytes > 0 && w.inFlightBytes+byteCount > w.limitBytes {
		return false
	}
	w.inFlightBytes += byteCount
	return true
}

func (w *sendWindow) acquireBytes(ctx context.Context, byteCount int) error {
	if err := w.firstWaiter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.firstWaiter.Release(1)
	for !w.tryAcquireBytes(byteCount) {
		select {
		case <-w.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// releaseBytes ends a request that has used the link for up to duration. A fast one enlarges the window, and a slow one halves it.
func (w *sendWindow) releaseBytes(byteCount int, duration time.Duration, hasResponse bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if duration > slowRequestDuration {
		w.limitBytes = max(min(w.limitBytes, w.inFlightBytes)/2, minWindowBytes)
	} else if duration < fastRequestDuration && hasResponse {
		w.limitBytes = min(w.limitBytes+byteCount, maxWindowBytes)
	}
	w.inFlightBytes -= byteCount
	select {
	case w.released <- struct{}{}:
	default:
	}
}
