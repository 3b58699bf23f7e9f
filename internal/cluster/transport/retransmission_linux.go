package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout ends a connection whose data stays unacknowledged, or whose peer's window stays closed, for timeout.
func setRetransmissionTimeout(connection syscall.RawConn, timeout time.Duration) error {
	return connection.Control(func(descriptor uintptr) {
		// Without the option, keepalives still end the connection.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
