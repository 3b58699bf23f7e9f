//go:build faults

package fault

import (
	"bytes"
	"io"
	"net"
	"time"
)

// A direction holds at most relayQueueLength reads of up to relayReadBytes. Beyond that the
// sender blocks, as on a full TCP window.
const (
	relayReadBytes   = 32 << 10
	relayQueueLength = 1024
)

// relayedConnection is the process's end of an in-memory pipe, which supplies the deadlines. Two
// relays copy between the pipe's other end and the socket.
type relayedConnection struct {
	net.Conn
	socket net.Conn
}

func (c relayedConnection) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c relayedConnection) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// WrapConnection returns the connection to use in place of one dialed to an address. The TCP
// handshake precedes it, so dialing over a blocked link succeeds and the TLS handshake times out.
func WrapConnection(address string, connection net.Conn) net.Conn {
	processEnd, relayEnd := net.Pipe()
	go relayStream(connection, relayEnd, func(plan *Plan) Direction { return plan.getLink(address).Send })
	go relayStream(relayEnd, connection, func(plan *Plan) Direction { return plan.getLink(address).Receive })
	return relayedConnection{Conn: processEnd, socket: connection}
}

func (p *Plan) getLink(address string) Link {
	if link, exists := p.Links[address]; exists {
		return link
	}
	return p.Links[AnyAddress]
}

// relayStream copies source to destination, then closes destination, which ends the opposite
// relay. Write errors are dropped: a sender learns of a closed peer only through the opposite
// direction, and so not while that is blocked.
func relayStream(destination io.WriteCloser, source io.Reader, getDirection func(*Plan) Direction) {
	type packet struct {
		data     []byte
		readTime time.Time
	}
	packets := make(chan packet, relayQueueLength)
	go func() {
		defer close(packets)
		buffer := make([]byte, relayReadBytes)
		for {
			byteCount, err := source.Read(buffer)
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now()}
			if err != nil {
				return
			}
		}
	}()
	for packet := range packets {
		waitUntilDeliverable(packet.readTime, getDirection)
		if len(packet.data) > 0 {
			_, _ = destination.Write(packet.data)
		}
	}
	_ = destination.Close()
}

func waitUntilDeliverable(readTime time.Time, getDirection func(*Plan) Direction) {
	for {
		plan := GetState().plan.Load()
		var delayElapsed <-chan time.Time
		if direction := getDirection(&plan.Plan); !direction.Blocked {
			remaining := direction.Delay - time.Since(readTime)
			if remaining <= 0 {
				return
			}
			delayElapsed = time.After(remaining)
		}
		select {
		case <-delayElapsed:
		case <-plan.replaced:
		}
	}
}
