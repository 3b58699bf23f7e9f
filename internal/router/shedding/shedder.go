// Package shedding refuses a flood of requests at little more than the cost of its socket calls.
//
// A router parks the connection of a refused request here. One goroutine polls all parked connections in batches, and answers
// the further requests that would be refused. Any other request returns its connection to the HTTP server, with the bytes that
// were read. journal/overload-goodput.md has the measurements.
package shedding

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval is also the delay of a request that returns its connection. Few connections are polled up to every millisecond.
	pollInterval  = 5 * time.Millisecond
	eventsPerPoll = 256
	// New connections raise two events each, so more would accumulate on a saturated core.
	newConnectionsPerPoll = eventsPerPoll / 2
	// A client without a connection limit opens one for each request while refusals wait, so they wait only up to this number.
	maxWaitingConnections = 10_000
	// A connection without a request for one to two idleIntervals returns to the HTTP server, whose timeouts then apply.
	idleInterval = 5 * time.Second
	// handoverCapacity is the number of connections that can be on their way in each direction.
	handoverCapacity = 1024
)

// RefuseFunc returns the response that refuses request, or nil to leave it to the HTTP server. request.Close means that the client
// has closed its side of the connection. The function must not block, or read the body.
type RefuseFunc func(request *http.Request, pending *PendingCounts) []byte

// PendingCounts counts the requests that a Shedder has left to the HTTP server, and that have not reached it yet.
type PendingCounts struct {
	Total atomic.Int64
	// ByOrg is for the RefuseFunc to fill, and is cleared before each poll.
	ByOrg map[string]int64
}

// Shedder is a net.Listener that also yields the connections that it returns.
type Shedder struct {
	listener net.Listener
	refuse   RefuseFunc

	parked                                     chan *parkedConnection
	resumed                                    chan net.Conn
	connectionBursts                           chan struct{}
	accepted                                   chan acceptResult
	parksNewConnections, hasWaitingConnections atomic.Bool
	pending                                    PendingCounts
	closed                                     chan struct{}
	running                                    sync.WaitGroup
	closeOnce                                  sync.Once

	// The goroutine of pollConnections owns the remaining fields.
	epollDescriptor int
	connections     map[int]*parkedConnection
	floodTime       time.Time
	parser          requestParser
	buffer          [maxRequestBytes]byte
}

type parkedConnection struct {
	stream Stream
	socket *Socket
	// isIdle is set once in each idleInterval, and cleared by a request.
	isIdle bool
}

// Start takes over listener, also if it fails. The caller must accept from the Shedder, and close it.
func Start(listener net.Listener, refuse RefuseFunc) (*Shedder, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create an epoll instance: %w", err), listener.Close())
	}
	s := &Shedder{
		listener: listener, refuse: refuse, epollDescriptor: epollDescriptor, connections: map[int]*parkedConnection{},
		parked: make(chan *parkedConnection, handoverCapacity), resumed: make(chan net.Conn, handoverCapacity),
		closed: make(chan struct{}), accepted: make(chan acceptResult), connectionBursts: make(chan struct{}, 1),
	}
	s.pending.ByOrg = map[string]int64{}
	s.running.Go(s.pollConnections)
	s.running.Go(s.forwardNewConnections)
	return s, nil
}

// ParkConnection takes over the connection of a request whose body has been read and whose response has been written. Its lowest layer is socket.
func (s *Shedder) ParkConnection(controller *http.ResponseController, socket *Socket) error {
	if err := controller.Flush(); err != nil {
		return err
	}
	hijacked, buffered, err := controller.Hijack()
	if err != nil {
		return err
	}
	c := &parkedConnection{stream: hijacked.(Stream), socket: socket}
	unread, _ := buffered.Peek(buffered.Reader.Buffered()) // Buffered bytes need no read.
	if resumed, isResumed := hijacked.(*resumedStream); isResumed {
		c.stream, unread = resumed.Stream, slices.Concat(unread, resumed.unread)
	}
	if len(unread) > 0 || socket.detachDescriptor() != nil {
		s.resumeConnection(c, unread)
	} else {
		handOver(s.parked, c, s.closed)
	}
	return nil
}

// Close implements net.Listener. It also closes the parked connections.
func (s *Shedder) Close() (err error) {
	s.closeOnce.Do(func() {
		close(s.closed)
		err = s.listener.Close()
		s.running.Wait()
		for _, c := range s.connections {
			_ = c.Close() // The client may have gone.
		}
		closeQueued(s.parked)
		closeQueued(s.resumed)
		err = errors.Join(err, unix.Close(s.epollDescriptor))
	})
	return err
}

func (s *Shedder) pollConnections() {
	defer s.parksNewConnections.Store(false)
	var events [eventsPerPoll]unix.EpollEvent
	for idleCheckTime := time.Now(); s.receiveParkedConnections(); {
		clear(s.pending.ByOrg)
		hasMoreConnections := s.parkNewConnections()
		count, _ := unix.EpollWait(s.epollDescriptor, events[:], 0) // After EINTR, the next poll gets the events.
		s.hasWaitingConnections.Store(hasMoreConnections || count == len(events) && len(s.connections) > maxWaitingConnections)
		for _, event := range events[:max(count, 0)] {
			s.answerRequest(s.connections[int(event.Fd)], event.Events != unix.EPOLLIN)
		}
		if time.Since(idleCheckTime) >= idleInterval {
			s.resumeIdleConnections()
			idleCheckTime = time.Now()
		}
		if count < len(events) && !hasMoreConnections {
			time.Sleep(max(pollInterval*time.Duration(min(len(s.connections), eventsPerPoll))/eventsPerPoll, time.Millisecond))
		}
	}
}

// receiveParkedConnections waits while there is nothing to poll. It returns false after Close.
func (s *Shedder) receiveParkedConnections() bool {
	for len(s.connections) == 0 && !s.parksNewConnections.Load() || len(s.parked)+len(s.connectionBursts) > 0 {
		select {
		case <-s.connectionBursts:
			s.floodTime = time.Now()
			return true
		case c := <-s.parked:
			s.floodTime = time.Now()
			s.addConnection(c)
		case <-s.closed:
			return false
		}
	}
	select {
	case <-s.closed:
		return false
	default:
		return true
	}
}

func (s *Shedder) addConnection(c *parkedConnection) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.socket.descriptor)}
	if unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_ADD, c.socket.descriptor, &event) != nil {
		s.resumeConnection(c, nil)
		return
	}
	s.connections[c.socket.descriptor] = c
}

func (s *Shedder) removeConnection(c *parkedConnection) {
	if s.connections[c.socket.descriptor] != nil {
		delete(s.connections, c.socket.descriptor)
		_ = unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_DEL, c.socket.descriptor, nil) // It fails only for invalid arguments.
	}
}

// answerRequest reads the input of c, and refuses it, returns c or closes c. mayHaveEnded costs a further read.
func (s *Shedder) answerRequest(c *parkedConnection, mayHaveEnded bool) (staysParked bool) {
	c.isIdle, c.socket.isDrained, c.socket.mayHaveEnded = false, false, mayHaveEnded
	count, err := io.ReadFull(c.stream, s.buffer[:])
	input, isOpen := s.buffer[:count], errors.Is(err, unix.EAGAIN)
	if len(input) > 0 {
		var response []byte
		if request := s.parser.parseRequest(input); request != nil && err != nil {
			request.Close = !isOpen
			response = s.refuse(request, &s.pending)
		}
		if response == nil {
			s.removeConnection(c)
			s.resumeConnection(c, input)
			return false
		}
		_, err = c.stream.Write(response)
		isOpen, s.floodTime = isOpen && err == nil, time.Now()
	}
	if !isOpen {
		s.removeConnection(c)
		_ = c.Close() // The client has gone, or reads no responses.
	}
	return isOpen
}

func (s *Shedder) resumeIdleConnections() {
	for _, c := range s.connections {
		if c.isIdle {
			s.removeConnection(c)
			s.resumeConnection(c, nil)
			runtime.Gosched()
		}
		c.isIdle = true
	}
}

// Close implements io.Closer.
func (c *parkedConnection) Close() error { return c.stream.Close() }
