package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// socket is a TCP connection whose system calls bypass the Go scheduler; see readDescriptor.
type socket struct {
	*net.TCPConn
	descriptor       syscall.RawConn
	reading, writing socketTransfer
}

// socketTransfer holds the arguments and results of one direction's system calls, so that a call allocates nothing.
type socketTransfer struct {
	mutex sync.Mutex
	data  []byte
	count int
	err   error
	// attempt is the argument of the descriptor's Read or Write.
	attempt func(descriptor uintptr) (isDone bool)
}

func newSocket(connection *net.TCPConn, descriptor syscall.RawConn) *socket {
	s := &socket{TCPConn: connection, descriptor: descriptor}
	s.reading.attempt = func(descriptor uintptr) bool {
		s.reading.count, s.reading.err = readDescriptor(descriptor, s.reading.data)
		return !errors.Is(s.reading.err, syscall.EAGAIN)
	}
	s.writing.attempt = func(descriptor uintptr) bool {
		s.writing.count, s.writing.err = writeDescriptor(descriptor, s.writing.data)
		return true
	}
	return s
}

// configureSocket limits retransmissions: after a partition, a new connection is faster than the kernel's exponential backoff.
func configureSocket(_, _ string, descriptor syscall.RawConn) error {
	return setRetransmissionTimeout(descriptor, keepaliveTimeout)
}

// wrapSocket returns connection itself unless it is a TCP connection.
func wrapSocket(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if descriptor, err := tcp.SyscallConn(); err == nil {
			return newSocket(tcp, descriptor)
		}
	}
	return connection
}

// Read implements net.Conn.
func (s *socket) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	result := &s.reading
	result.mutex.Lock()
	defer result.mutex.Unlock()
	result.data = data
	err := s.descriptor.Read(result.attempt)
	result.data = nil
	switch {
	case err != nil:
		return 0, err
	case result.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", result.err)}
	case result.count == 0:
		return 0, io.EOF
	}
	return result.count, nil
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (int, error) {
	count := s.tryWrite(data)
	if count == len(data) {
		return count, nil
	}
	remainingCount, err := s.TCPConn.Write(data[count:])
	return count + remainingCount, err
}

// tryWrite writes a prefix of data without blocking, and returns its length. It leaves errors to Write.
func (s *socket) tryWrite(data []byte) (count int) {
	if len(data) == 0 || len(data) > maxInlineWriteBytes {
		return 0
	}
	result := &s.writing
	result.mutex.Lock()
	defer result.mutex.Unlock()
	if result.data = data; s.descriptor.Write(result.attempt) == nil && result.err == nil {
		count = result.count
	}
	result.data = nil
	return count
}

// WrapConnection makes the reads and writes of a TCP connection cheaper.
func WrapConnection(connection net.Conn) net.Conn { return wrapSocket(connection) }
