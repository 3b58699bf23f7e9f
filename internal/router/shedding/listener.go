package shedding

import (
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// A Shedder parks new connections for floodDuration after a refusal, and after they have exceeded this rate. A flood
	// would otherwise queue for seconds in the HTTP server, before any limiter counts it.
	floodDuration                               = time.Second
	maxConnectionsPerSecond, maxConnectionBurst = 500, 128
)

// PlainListener is a listener whose connections need no handshake. During a flood they are parked as soon as they are accepted:
// a client opens one for each request that finds none idle, and the HTTP server would spend as much on it as on 15 refusals.
type PlainListener interface {
	syscall.Conn
	// NewStream returns what Accept would return for socket.
	NewStream(socket *Socket) Stream
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// Accept implements net.Listener.
func (s *Shedder) Accept() (net.Conn, error) {
	select {
	case result := <-s.accepted:
		return result.connection, result.err
	case connection := <-s.resumed:
		return connection, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// HasWaitingConnections reports whether the last poll has left new connections or unread requests in the kernel's queues, which
// are in order of arrival, or refusals for over maxWaitingConnections parked ones.
func (s *Shedder) HasWaitingConnections() bool { return s.hasWaitingConnections.Load() }

// Addr implements net.Listener.
func (s *Shedder) Addr() net.Addr { return s.listener.Addr() }

// forwardNewConnections passes the listener's connections to Accept, except while parkNewConnections takes them.
func (s *Shedder) forwardNewConnections() {
	_, isPlain := s.listener.(PlainListener)
	for limiter := rate.NewLimiter(maxConnectionsPerSecond, maxConnectionBurst); ; {
		if isPlain && !limiter.Allow() {
			// Each further connection would start a goroutine that can run before pollConnections sets this.
			s.parksNewConnections.Store(true)
			select {
			case s.connectionBursts <- struct{}{}:
			default:
			}
		}
		for s.parksNewConnections.Load() {
			select {
			case <-time.After(10 * pollInterval):
			case <-s.closed:
				return
			}
		}
		connection, err := s.listener.Accept()
		select {
		case s.accepted <- acceptResult{connection, err}:
		case <-s.closed:
			if err == nil {
				_ = connection.Close() // Nothing has been written to it.
			}
			return
		}
	}
}

// parkNewConnections leaves errors to the next poll, or to forwardNewConnections.
func (s *Shedder) parkNewConnections() (hasMore bool) {
	listener, isPlain := s.listener.(PlainListener)
	if s.parksNewConnections.Store(isPlain && time.Since(s.floodTime) < floodDuration); !s.parksNewConnections.Load() {
		return false
	}
	raw, err := listener.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(listenerDescriptor uintptr) {
		for range newConnectionsPerPoll {
			descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listenerDescriptor, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
			if errno != 0 {
				return
			}
			socket := &Socket{TCPConnection: &net.TCPConn{}, isDetached: true, descriptor: int(descriptor)}
			if c := (&parkedConnection{stream: listener.NewStream(socket), socket: socket}); s.readRequest(c, true) && s.sendRefusal(c) {
				s.addConnection(c)
			}
		}
		hasMore = true
	})
	return hasMore
}

// handOver sends connection to channel. If closed is closed before or after that, it closes whatever channel holds.
func handOver[Connection io.Closer](channel chan Connection, connection Connection, closed <-chan struct{}) {
	select {
	case channel <- connection:
	case <-closed:
		_ = connection.Close()
	}
	select {
	case <-closed:
		closeQueued(channel)
	default:
	}
}

func closeQueued[Connection io.Closer](channel chan Connection) {
	for {
		select {
		case connection := <-channel:
			_ = connection.Close()
		default:
			return
		}
	}
}

// resumeConnection does not block. The system calls of attachDescriptor can put their goroutine behind all runnable searches.
func (s *Shedder) resumeConnection(c *parkedConnection, unread []byte) {
	stream := &resumedStream{c.stream, slices.Clone(unread), len(unread) > 0, &s.pending}
	if stream.isPending {
		s.pending.Total.Add(1)
	}
	go func() {
		if c.socket.attachDescriptor() == nil {
			handOver[net.Conn](s.resumed, stream, s.closed)
		} else if stream.isPending {
			s.pending.Total.Add(-1)
		}
	}()
}
