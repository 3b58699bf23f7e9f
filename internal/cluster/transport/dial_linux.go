package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout ends a connection whose data stays unacknowledged for keepaliveTimeout.
// After a partition, a new connection is faster than the kernel's exponential backoff.
func setRetransmissionTimeout(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(descriptor uintptr) {
		// Without the option, keepalives still end the connection.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(keepaliveTimeout.Milliseconds()))
	})
}
