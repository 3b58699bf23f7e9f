package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

var errLinkIdle = errors.New("the link was closed for being idle")

// DialLink returns a new link to the server at address, which must have registered protocol. It does
// not block: messages wait in the link until it is connected. The link ends with ctx, and the server
// is expected to send nothing.
func (p *Pool) DialLink(ctx context.Context, address, protocol string) *Link {
	rejectFrame := func([][]byte) error { return fmt.Errorf("the server of protocol %q sent a message", protocol) }
	return p.startLink(ctx, Target{Address: address}, protocol, rejectFrame, func() bool { return false })
}

// startLink sends no keepalives while isIdle, and closes the link after idleConnectionTimeout of that.
func (p *Pool) startLink(ctx context.Context, target Target, protocol string, handle FrameHandler, isIdle func() bool) *Link {
	link := newLink(ctx)
	go func() {
		connection, err := p.connectTLS(link.ctx, target, protocol)
		if err != nil {
			link.cancel(err)
			return
		}
		link.attachConnection(connection)
		go link.monitorPeer(p.keepaliveTimeout, isIdle)
		link.readFrames(handle, func() {})
	}()
	return link
}

// monitorPeer sends a keepalive after two periods without a received frame, and ends the link after a third.
func (l *Link) monitorPeer(period time.Duration, isIdle func() bool) {
	var lastFrameCount uint64
	var silence, idleness time.Duration
	for ctxtime.TrySleep(l.ctx, period) {
		switch frameCount := l.frameCount.Load(); {
		case frameCount != lastFrameCount:
			lastFrameCount, silence, idleness = frameCount, 0, 0
		case isIdle():
			if silence, idleness = 0, idleness+period; idleness >= idleConnectionTimeout {
				l.cancel(errLinkIdle)
			}
		default:
			if silence, idleness = silence+period, 0; silence == 2*period {
				l.sendKeepalive()
			} else if silence > 2*period {
				l.cancel(fmt.Errorf("the peer did not answer a keepalive within %s", period))
			}
		}
	}
}
