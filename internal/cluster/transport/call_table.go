package transport

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// expiryInterval is how late a call may end after its deadline. A running client cancels it on time.
const expiryInterval = 250 * time.Millisecond

// runningCall is a call that has been received and not answered, and its handler's context. That lasts until a large
// reply is written, so that a handler can account for its memory.
type runningCall struct {
	context.Context
	pb.MultiplexedCall
	cancel context.CancelFunc
	// deadline is zero for a call without a timeout.
	deadline time.Time
}

// Deadline implements context.Context.
func (c *runningCall) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

// callKey identifies a call among those of all links.
type callKey struct {
	link *Link
	id   uint64
}

// callTable holds the running calls of a server. They share one timer, and are not registered with a parent context.
type callTable struct {
	mutex sync.Mutex
	calls map[callKey]*runningCall
	// expiryTimer is nil while it is not running.
	expiryTimer *time.Timer
}

// addCall sets the context of call.
func (t *callTable) addCall(link *Link, call *runningCall) {
	call.Context, call.cancel = context.WithCancel(withChecks(context.Background(), &call.MultiplexedCall))
	if call.TimeoutNanoseconds > 0 {
		call.deadline = time.Now().Add(time.Duration(call.TimeoutNanoseconds))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.calls[callKey{link, call.Id}] = call; t.expiryTimer == nil {
		t.expiryTimer = time.AfterFunc(expiryInterval, t.cancelExpiredCalls)
	}
}

func (t *callTable) cancelCall(key callKey) {
	t.mutex.Lock()
	call := t.calls[key]
	delete(t.calls, key)
	t.mutex.Unlock()
	if call != nil {
		call.cancel()
	}
}

func (t *callTable) cancelExpiredCalls() {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, call := range t.calls {
		if !call.deadline.IsZero() && !now.Before(call.deadline) {
			call.cancel()
		}
	}
	if t.expiryTimer = nil; len(t.calls) > 0 {
		t.expiryTimer = time.AfterFunc(expiryInterval, t.cancelExpiredCalls)
	}
}

// cancelCallsOf must follow the last addCall for link.
func (t *callTable) cancelCallsOf(link *Link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, call := range t.calls {
		if key.link == link {
			call.cancel()
		}
	}
}
