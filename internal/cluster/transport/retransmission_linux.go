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

// trySetSendBuffer reports false for a connection whose least round trip exceeds maxRoundTrip, and leaves its buffer to the kernel.
func trySetSendBuffer(connection syscall.RawConn, byteCount int, maxRoundTrip time.Duration) (isSet bool) {
	_ = connection.Control(func(descriptor uintptr) { // The write fails too.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isSet = err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxRoundTrip &&
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, byteCount) == nil
	})
	return isSet
}
