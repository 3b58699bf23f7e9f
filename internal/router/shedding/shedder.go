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
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval is also the delay of a request that returns its connection. Few connections are polled up to every millisecond.
	pollInterval  = 5 * time.Millisecond
	eventsPerPoll = 256
	// New connections raise two events each, so more would accumulate on a saturated core.
	newConnectionsPerPoll = eventsPerPoll / 2
	// Each refusal makes its client send a further request. So a poll sends fewer than it reads, and a backlog forms only among
	// the requests that are known to be refused. In the kernel, it would also hold revocations.
	refusalsPerPoll = eventsPerPoll / 2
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
	// refused holds the connections that got a refusal, oldest first. It may have been sent since.
	refused   []*parkedConnection
	floodTime time.Time
	parser    requestParser
	buffer    [maxRequestBytes]byte
}

type parkedConnection struct {
	stream Stream
	socket *Socket
	// isIdle is set once in each idleInterval, and cleared by a request.
	isIdle bool
	// refusal is the response that has yet to be sent, or nil.
	refusal []byte
}

// Start takes over listener, also if it fails. The caller must accept from the Shedder, and close it.
func Start(listener net.Listener, refuse RefuseFunc) (*Shedder, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create an epoll instance: %w", err), listener.Close())
	}
	growDescriptorTable(epollDescriptor)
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

// growDescriptorTable makes space for the connections of a flood, as far as the limit on open files allows. Linux otherwise doubles
// the table as they arrive, and blocks the poll each time for an RCU grace period, which takes tens of milliseconds on a busy machine.
func growDescriptorTable(openDescriptor int) {
	for count := maxWaitingConnections; count > 0; count /= 2 {
		if descriptor, err := unix.FcntlInt(uintptr(openDescriptor), unix.F_DUPFD_CLOEXEC, count); err == nil {
			_ = unix.Close(descriptor)
			return
		}
	}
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
		ready := s.pollEvents(events[:])
		for _, event := range ready {
			if c := s.connections[int(event.Fd)]; s.sendRefusal(c) && s.readRequest(c, event.Events != unix.EPOLLIN) && c.refusal != nil {
				s.refused = append(s.refused, c)
			}
		}
		s.sendOldestRefusals()
		hasUnread := hasMoreConnections || len(ready) == len(events)
		s.hasWaitingConnections.Store(hasUnread || len(s.refused) > 0 && len(s.connections) > maxWaitingConnections)
		if time.Since(idleCheckTime) >= idleInterval {
			s.resumeIdleConnections()
			idleCheckTime = time.Now()
		}
		if !hasUnread && len(s.refused) == 0 {
			time.Sleep(max(pollInterval*time.Duration(min(len(s.connections), eventsPerPoll))/eventsPerPoll, time.Millisecond))
		}
	}
}

// pollEvents does not tell the Go scheduler of its system call, which never blocks. If the kernel preempted the thread in an
// ordinary one, the goroutine would continue only behind all runnable searches. After EINTR, the next poll gets the events.
func (s *Shedder) pollEvents(events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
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

// readRequest reads the input of c, and then sets c.refusal, returns c or closes c. mayHaveEnded costs a further read.
func (s *Shedder) readRequest(c *parkedConnection, mayHaveEnded bool) (staysParked bool) {
	c.isIdle, c.socket.isDrained, c.socket.mayHaveEnded = false, false, mayHaveEnded
	count, err := io.ReadFull(c.stream, s.buffer[:])
	input, isOpen := s.buffer[:count], errors.Is(err, unix.EAGAIN)
	if len(input) > 0 {
		if request := s.parser.parseRequest(input); request != nil && err != nil {
			request.Close = !isOpen
			c.refusal = s.refuse(request, &s.pending)
		}
		if c.refusal == nil {
			s.removeConnection(c)
			s.resumeConnection(c, input)
			return false
		}
		s.floodTime = time.Now()
	}
	if !isOpen && s.sendRefusal(c) {
		s.closeConnection(c)
	}
	return isOpen
}

// sendRefusal sends c.refusal unless it is nil, and closes c if that fails.
func (s *Shedder) sendRefusal(c *parkedConnection) (isOpen bool) {
	if c.refusal == nil {
		return true
	}
	_, err := c.stream.Write(c.refusal)
	if c.refusal = nil; err != nil {
		s.closeConnection(c)
	}
	return err == nil
}

func (s *Shedder) sendOldestRefusals() {
	count := min(len(s.refused), refusalsPerPoll)
	for _, c := range s.refused[:count] {
		s.sendRefusal(c)
	}
	clear(s.refused[:count])
	s.refused = s.refused[count:]
}

func (s *Shedder) closeConnection(c *parkedConnection) {
	s.removeConnection(c)
	_ = c.Close() // The client has gone, or reads no responses.
}

func (s *Shedder) resumeIdleConnections() {
	for _, c := range s.connections {
		if c.isIdle && c.refusal == nil {
			s.removeConnection(c)
			s.resumeConnection(c, nil)
		}
		c.isIdle = true
	}
}

// Close implements io.Closer.
func (c *parkedConnection) Close() error { return c.stream.Close() }
