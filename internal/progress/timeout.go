// Package progress provides timeouts that do not end a running transfer.
package progress

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// ReportBytes is the part of a transfer that counts as progress.
const ReportBytes = 64 << 10

type contextKey struct{}

// timeoutContext has its own done channel, so that derived contexts take their error from Err.
type timeoutContext struct {
	context.Context
	done      chan struct{}
	extension time.Duration
	// parent is nil, or an enclosing timeout.
	parent *timeoutContext

	// mutex guards deadline and the resets of timer.
	mutex    sync.Mutex
	deadline time.Time
	timer    *time.Timer
}

// WithTimeout is context.WithTimeout, except that at least extension remains after each progress of a NewReader of the result.
func WithTimeout(ctx context.Context, timeout, extension time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(ctx)
	result := &timeoutContext{Context: inner, done: make(chan struct{}), extension: extension, deadline: time.Now().Add(timeout)}
	result.parent, _ = ctx.Value(contextKey{}).(*timeoutContext)
	result.timer = time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	context.AfterFunc(inner, func() { close(result.done) })
	return result, func() {
		result.timer.Stop()
		cancel(nil)
	}
}

func (c *timeoutContext) Done() <-chan struct{} { return c.done }

func (c *timeoutContext) Err() error {
	err := c.Context.Err()
	if err == nil {
		return nil
	}
	if <-c.done; errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (c *timeoutContext) Value(key any) any {
	if key == (contextKey{}) {
		return c
	}
	return c.Context.Value(key)
}

func (c *timeoutContext) extendDeadline() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if extended := time.Now().Add(c.extension); extended.After(c.deadline) && c.Context.Err() == nil {
		c.deadline = extended
		c.timer.Reset(c.extension)
	}
}

type reportingReader struct {
	source          io.Reader
	timeout         *timeoutContext
	unreportedBytes int
}

// NewReader returns a reader of source that extends every WithTimeout of ctx after each 64 KiB.
func NewReader(ctx context.Context, source io.Reader) io.Reader {
	timeout, _ := ctx.Value(contextKey{}).(*timeoutContext)
	return &reportingReader{source: source, timeout: timeout}
}

func (r *reportingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.unreportedBytes += count; r.unreportedBytes >= ReportBytes {
		r.unreportedBytes = 0
		for timeout := r.timeout; timeout != nil; timeout = timeout.parent {
			timeout.extendDeadline()
		}
	}
	return count, err
}
