package simulator

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

const (
	// Each write arrives after a delay in this range, and after the earlier ones. fault.Plan adds the faults of links.
	minLatency, maxLatency = 50 * time.Microsecond, 250 * time.Microsecond
	// A writer blocks while windowBytes are unread.
	windowBytes   = 4 << 20
	backlogLength = 4096
)

type (
	dialFunc   = func(context.Context, string) (net.Conn, error)
	listenFunc = func(string) (net.Listener, error)
)

var listenersByAddress = map[string]*listener{}

type packet struct {
	// data is empty at the end of the stream.
	data        []byte
	arrivalTime time.Time
}

// waiter blocks the reader or the writer of a stream.
type waiter struct {
	timer    *time.Timer
	deadline time.Time
}

func (w *waiter) hasExpired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

// waitUntil returns at wakeTime, at the deadline, or after wakeAt. A zero wakeTime stands for none.
func (w *waiter) waitUntil(wakeTime time.Time) {
	if wakeTime.IsZero() || !w.deadline.IsZero() && w.deadline.Before(wakeTime) {
		wakeTime = w.deadline
	}
	if w.timer.Stop(); !wakeTime.IsZero() {
		w.timer.Reset(time.Until(wakeTime))
	}
	<-w.timer.C
}

func (w *waiter) wakeAt(wakeTime time.Time) { w.timer.Reset(time.Until(wakeTime)) }

func (w *waiter) setDeadline(deadline time.Time) error {
	w.deadline = deadline
	w.wakeAt(time.Now())
	return nil
}

// stream is one direction of a connection.
type stream struct {
	packets        []packet
	unreadBytes    int
	isReaderClosed bool
	reader, writer waiter
	// readTime is the arrival of the last packet, after the stalls of receiver.
	receiver *execution
	readTime time.Time
}

func newStream(receiver *execution) *stream {
	return &stream{receiver: receiver, reader: waiter{timer: time.NewTimer(0)}, writer: waiter{timer: time.NewTimer(0)}}
}

func (s *stream) sendPacket(data []byte) {
	s.readTime = s.receiver.stalls.advanceReadTime(s.readTime, time.Now().Add(minLatency+rand.N(maxLatency-minLatency)))
	sent := packet{bytes.Clone(data), s.readTime}
	if s.packets, s.unreadBytes = append(s.packets, sent), s.unreadBytes+len(data); len(s.packets) == 1 {
		s.reader.wakeAt(sent.arrivalTime)
	}
}

type connection struct {
	input, output *stream
	address       net.Addr
	isClosed      bool
	closeOnce     func() error
}

func newConnection(owner *execution, input, output *stream, address net.Addr) *connection {
	c := &connection{input: input, output: output, address: address}
	c.closeOnce = owner.closeAtExit(func() error {
		c.isClosed, input.isReaderClosed, input.packets = true, true, nil
		output.sendPacket(nil)
		for _, w := range []*waiter{&input.reader, &input.writer, &output.writer} {
			w.wakeAt(time.Now())
		}
		return nil
	})
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	for s := c.input; ; {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case s.reader.hasExpired():
			return 0, os.ErrDeadlineExceeded
		case len(s.packets) == 0:
			s.reader.waitUntil(time.Time{})
		case time.Now().Before(s.packets[0].arrivalTime):
			s.reader.waitUntil(s.packets[0].arrivalTime)
		case len(s.packets[0].data) == 0:
			return 0, io.EOF
		default:
			count := copy(buffer, s.packets[0].data)
			if s.packets[0].data = s.packets[0].data[count:]; len(s.packets[0].data) == 0 {
				s.packets = s.packets[1:]
			}
			if s.unreadBytes >= windowBytes {
				s.writer.wakeAt(time.Now())
			}
			s.unreadBytes -= count
			return count, nil
		}
	}
}

// Write discards data after the peer has closed. Read reports that.
func (c *connection) Write(data []byte) (int, error) {
	for s := c.output; ; s.writer.waitUntil(time.Time{}) {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case s.writer.hasExpired():
			return 0, os.ErrDeadlineExceeded
		case s.isReaderClosed || len(data) == 0:
			return len(data), nil
		case s.unreadBytes < windowBytes:
			s.sendPacket(data)
			return len(data), nil
		}
	}
}

func (c *connection) Close() error         { return c.closeOnce() }
func (c *connection) LocalAddr() net.Addr  { return c.address }
func (c *connection) RemoteAddr() net.Addr { return c.address }

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.input.reader.setDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.output.writer.setDeadline(deadline)
}

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

type listener struct {
	owner     *execution
	address   net.Addr
	backlog   chan net.Conn
	closeOnce func() error
}

func listenAtAddress(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	} else if listenersByAddress[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	l := &listener{owner: getExecution(), address: net.TCPAddrFromAddrPort(parsed), backlog: make(chan net.Conn, backlogLength)}
	listenersByAddress[address] = l
	l.closeOnce = l.owner.closeAtExit(func() error {
		delete(listenersByAddress, address)
		close(l.backlog)
		for waiting := range l.backlog {
			_ = waiting.Close() // It fails only if it is repeated.
		}
		return nil
	})
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error   { return l.closeOnce() }
func (l *listener) Addr() net.Addr { return l.address }

// dialAddress succeeds while the listener's process is paused, as a kernel's handshake does.
func dialAddress(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(2 * minLatency)
	l := listenersByAddress[address]
	if err := ctx.Err(); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	} else if l == nil || len(l.backlog) == backlogLength {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	requests, responses := newStream(l.owner), newStream(getExecution())
	l.backlog <- newConnection(l.owner, requests, responses, l.address)
	return newConnection(getExecution(), responses, requests, l.address), nil
}
