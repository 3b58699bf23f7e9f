package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	adjustmentInterval = 100 * time.Millisecond

	// Small requests count as delayed when one wait in slowShareDivisor of an interval exceeds slowWait.
	slowWait         = 30 * time.Millisecond
	slowShareDivisor = 20

	windowDecreaseFactor = 0.5
	windowIncreaseFactor = 1.1
	// unobservedIncreaseFactor applies to an interval without any small request.
	unobservedIncreaseFactor = 1.5

	// maxIdleFactor and maxIdleTime bound the pause after a large request, relative to its duration and absolutely.
	maxIdleFactor = 2
	maxIdleTime   = 300 * time.Millisecond
)

// WindowConfig holds the sizes of a Window in bytes.
type WindowConfig struct {
	MinBytes, InitialBytes, MaxBytes int64
	// OnResize applies a size to the limiters. It can be below MinBytes.
	OnResize func(byteCount int64)
}

// Window sizes the write work that may be in flight, from the waits of the small requests that
// share its logs and cores. It has no goroutine: callers of AdjustIfDue do the work.
type Window struct {
	config   WindowConfig
	limiters []*Limiter

	waitCount, slowWaitCount atomic.Int64

	mutex      sync.Mutex
	adjustedAt time.Time
	byteCount  float64
}

// NewWindow returns a window that grows while any of limiters has waiters.
func NewWindow(config WindowConfig, limiters ...*Limiter) *Window {
	w := &Window{config: config, limiters: limiters, adjustedAt: time.Now()}
	w.setBytes(float64(config.InitialBytes))
	return w
}

// RecordWait reports how long a small request waited. It must not include work that depends on the request.
func (w *Window) RecordWait(wait time.Duration) {
	w.waitCount.Add(1)
	if wait > slowWait {
		w.slowWaitCount.Add(1)
	}
}

// AdjustIfDue must be called for each limited request. The window shrinks while small requests
// are delayed, grows while it holds a request back, and otherwise returns to its initial size.
func (w *Window) AdjustIfDue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.adjustedAt) < adjustmentInterval {
		return
	}
	w.adjustedAt = time.Now()
	waitCount, slowCount := w.waitCount.Swap(0), w.slowWaitCount.Swap(0)
	initial := float64(w.config.InitialBytes)
	switch isLimiting := slices.ContainsFunc(w.limiters, (*Limiter).HasWaiters); {
	case slowCount > 0 && slowCount*slowShareDivisor >= waitCount:
		w.setBytes(w.byteCount * windowDecreaseFactor)
	case isLimiting && waitCount == 0:
		w.setBytes(w.byteCount * unobservedIncreaseFactor)
	case isLimiting || w.byteCount < initial:
		w.setBytes(w.byteCount * windowIncreaseFactor)
	default:
		w.setBytes(max(w.byteCount/windowIncreaseFactor, initial))
	}
}

func (w *Window) setBytes(byteCount float64) {
	w.byteCount = min(max(byteCount, float64(w.config.MinBytes)/(1+maxIdleFactor)), float64(w.config.MaxBytes))
	w.config.OnResize(int64(w.byteCount))
}

// ReleaseTicket releases the ticket of a large request. Even one at a time can keep the cores busy,
// so a window below WindowConfig.MinBytes holds the ticket for longer, in proportion.
func (w *Window) ReleaseTicket(ticket *Ticket) {
	w.mutex.Lock()
	idleFactor := float64(w.config.MinBytes)/w.byteCount - 1
	w.mutex.Unlock()
	if idleFactor <= 0 {
		ticket.Release()
		return
	}
	time.AfterFunc(min(time.Duration(idleFactor*float64(time.Since(ticket.startTime))), maxIdleTime), ticket.Release)
}
