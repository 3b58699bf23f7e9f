package transport

import (
	"context"
	"fmt"
)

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
	monitor := linkMonitor{pool: p, target: target, protocol: protocol, link: link, isIdle: isIdle}
	go monitor.monitorPeer()
	go func() {
		connection, err := p.connectTLS(link.ctx, target, protocol)
		if err != nil {
			link.cancel(err)
			return
		}
		link.attachConnection(connection)
		link.ciphertext.onRead = func() { link.readCount.Add(1) }
		link.readFrames(handle, func() {})
	}()
	return link
}
