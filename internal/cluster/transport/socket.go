package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// socket is a TCP connection whose system calls bypass the Go scheduler; see readDescriptor.
type socket struct {
	*net.TCPConn
	descriptor syscall.RawConn
}

// configureSocket limits retransmissions: after a partition, a new connection is faster than the kernel's exponential backoff.
func configureSocket(_, _ string, descriptor syscall.RawConn) error {
	return setRetransmissionTimeout(descriptor, keepaliveTimeout)
}

// wrapSocket returns connection itself unless it is a TCP connection.
func wrapSocket(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if descriptor, err := tcp.SyscallConn(); err == nil {
			return &socket{tcp, descriptor}
		}
	}
	return connection
}

// Read implements net.Conn.
func (s *socket) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	var result struct {
		count int
		err   error
	}
	err := s.descriptor.Read(func(descriptor uintptr) bool {
		result.count, result.err = readDescriptor(descriptor, data)
		return !errors.Is(result.err, syscall.EAGAIN)
	})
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
	if len(data) > 0 && len(data) <= maxInlineWriteBytes {
		_ = s.descriptor.Write(func(descriptor uintptr) bool {
			if written, err := writeDescriptor(descriptor, data); err == nil {
				count = written
			}
			return true
		})
	}
	return count
}

type socketListener struct{ net.Listener }

// WrapListener makes the reads and writes of the accepted TCP connections cheaper.
func WrapListener(listener net.Listener) net.Listener { return socketListener{listener} }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return wrapSocket(connection), err
}
