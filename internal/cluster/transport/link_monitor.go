package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// A link of calls is checked stallCheckRatio times in each keepalive timeout, so that it can be replaced before its calls time out.
const stallCheckRatio = 5

var (
	errLinkIdle    = errors.New("the link was closed for being idle")
	errLinkStalled = errors.New("the link has stalled, while the peer answers a new connection")
)

// linkMonitor ends a dialed link that has failed or is unused. It sends no keepalives while isIdle.
type linkMonitor struct {
	pool     *Pool
	target   Target
	protocol string
	link     *Link
	isIdle   func() bool
}

// monitorPeer sends a keepalive when the link has received no byte for a while, and ends it after three keepalive timeouts of that.
func (m *linkMonitor) monitorPeer() {
	timeout := m.pool.keepaliveTimeout
	period, keepaliveDelay := timeout, 2*timeout
	if m.protocol == callProtocol {
		period, keepaliveDelay = timeout/stallCheckRatio, timeout/stallCheckRatio
	}
	var lastReadCount uint64
	var silence, idleness time.Duration
	// All links of a process wake together.
	for ctxtime.TrySleep(m.link.ctx, time.Until(time.Now().Round(period).Add(period))) {
		switch readCount := m.link.readCount.Load(); {
		case readCount != lastReadCount:
			lastReadCount, silence, idleness = readCount, 0, 0
		case m.isIdle():
			if silence, idleness = 0, idleness+period; idleness >= idleConnectionTimeout {
				m.link.cancel(errLinkIdle)
			}
		default:
			switch silence, idleness = silence+period, 0; {
			case silence >= 3*timeout:
				m.link.cancel(fmt.Errorf("the peer did not answer a keepalive within %s", silence-keepaliveDelay))
			case silence == keepaliveDelay:
				m.link.sendKeepalive()
			case silence == keepaliveDelay+period:
				go m.endIfStalled(readCount, period)
			}
		}
	}
}

// endIfStalled ends the link if it is still silent half a period after the peer has completed a new handshake. A peer that is
// paused or overloaded completes none sooner than it answers, so its calls are not repeated.
func (m *linkMonitor) endIfStalled(readCount uint64, period time.Duration) {
	isSilent := func() bool { return m.link.readCount.Load() == readCount }
	select {
	case m.pool.stallCheckLock <- struct{}{}:
	case <-m.link.ctx.Done():
		return
	}
	isPeerRunning := isSilent() && m.tryHandshake(period)
	<-m.pool.stallCheckLock
	if isPeerRunning && ctxtime.TrySleep(m.link.ctx, period/2) && isSilent() {
		m.link.cancel(errLinkStalled)
	}
}

func (m *linkMonitor) tryHandshake(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(m.link.ctx, timeout)
	defer cancel()
	connection, err := m.pool.connectTLS(ctx, m.target, grpcProtocol)
	return err == nil && connection.NetConn().Close() == nil
}

// newProgressReporter returns the onRead of an accepted link. It sends a keepalive if bytes keep arriving and no frame leaves,
// since on a slow network the peer's own keepalive waits behind its requests.
func (l *Link) newProgressReporter() func() {
	var firstReadTime time.Time
	lastFrameCount := ^uint64(0)
	return func() {
		if frameCount := l.frameCount.Load(); frameCount != lastFrameCount {
			lastFrameCount, firstReadTime = frameCount, time.Now()
		} else if time.Since(firstReadTime) >= keepaliveTimeout/stallCheckRatio/2 {
			l.sendKeepalive()
		}
	}
}
