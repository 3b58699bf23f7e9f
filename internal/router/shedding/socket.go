package shedding

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// TCPConnection is the part of net.TCPConn that a Socket uses and provides.
type TCPConnection interface {
	Stream
	syscall.Conn
}

// Stream is the plaintext of a connection.
type Stream interface {
	net.Conn
	CloseWrite() error
}

// Socket is the lowest layer of a connection that a Shedder can park. It is then detached from the runtime's
// poller, which would wake a thread for each request, and its reads and writes fail with EAGAIN instead of blocking.
type Socket struct {
	// TCPConnection is closed or zero while isDetached is set.
	TCPConnection
	isDetached bool
	descriptor int
	// isDrained saves the read that would fail with EAGAIN. A short read sets it, unless mayHaveEnded is set.
	isDrained, mayHaveEnded bool
}

func (s *Socket) detachDescriptor() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	s.isDetached = true
	return s.TCPConnection.Close()
}

// attachDescriptor closes the socket if it fails.
func (s *Socket) attachDescriptor() error {
	if !s.isDetached {
		return nil
	}
	s.isDetached = false
	file := os.NewFile(uintptr(s.descriptor), "parked socket")
	defer func() { _ = file.Close() }() // FileConn has its own descriptor.
	connection, err := net.FileConn(file)
	if err == nil {
		s.TCPConnection = transport.WrapConnection(connection).(TCPConnection)
	}
	return err
}

// transferBytes does not tell the Go scheduler of its system call, which never blocks. It returns -1 with an error.
func (s *Socket) transferBytes(systemCall uintptr, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(count), nil
}

// Read implements net.Conn.
func (s *Socket) Read(data []byte) (int, error) {
	if !s.isDetached {
		return s.TCPConnection.Read(data)
	} else if s.isDrained {
		return 0, unix.EAGAIN
	}
	count, err := s.transferBytes(unix.SYS_RECVFROM, data)
	if s.isDrained = count < len(data) && !s.mayHaveEnded; count == 0 {
		return 0, io.EOF
	}
	return max(count, 0), err
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.TCPConnection.Write(data)
	}
	count, err := s.transferBytes(unix.SYS_SENDTO, data)
	if err == nil && count < len(data) {
		err = io.ErrShortWrite
	}
	return max(count, 0), err
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	if !s.isDetached {
		return s.TCPConnection.Close()
	}
	s.isDetached = false
	return unix.Close(s.descriptor)
}

// resumedStream repeats what a Shedder has read and not answered.
type resumedStream struct {
	Stream
	unread []byte
	// isPending means that the stream counts toward PendingCounts.Total.
	isPending bool
	pending   *PendingCounts
}

func (s *resumedStream) Read(data []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Stream.Read(data)
	}
	if s.isPending {
		s.pending.Total.Add(-1)
		s.isPending = false
	}
	count := copy(data, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (s *resumedStream) NetConn() net.Conn { return s.Stream }
