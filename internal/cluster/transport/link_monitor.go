package transport

import (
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
				go m.endIfStalled(readCount, period/2)
			}
		}
	}
}

// endIfStalled ends the link if it is still silent for gracePeriod after the peer has completed a new handshake. A peer that is
// paused or overloaded completes none sooner than it answers, so its calls are not repeated.
func (m *linkMonitor) endIfStalled(readCount uint64, gracePeriod time.Duration) {
	connection, err := m.pool.connectTLS(m.link.ctx, m.target, grpcProtocol)
	if err != nil {
		return
	}
	_ = connection.NetConn().Close() // It has carried nothing.
	if ctxtime.TrySleep(m.link.ctx, gracePeriod) && m.link.readCount.Load() == readCount {
		m.link.cancel(errLinkStalled)
	}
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
