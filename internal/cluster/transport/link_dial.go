package transport

import (
	"context"
)

// DialLink returns a new link to the server at address, which must have registered protocol. It does
// not block: messages wait in the link until it is connected. The link ends with ctx. handle receives the server's frames.
func (p *Pool) DialLink(ctx context.Context, address, protocol string, handle FrameHandler) *Link {
	return p.startLink(ctx, Target{Address: address}, protocol, handle, func() bool { return false })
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
