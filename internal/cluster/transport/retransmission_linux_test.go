package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionHasARetransmissionTimeout(t *testing.T) {
	listener, err := Listen(":0")
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = dialed.Close(), accepted.Close(), listener.Close() })
	require.NoError(t, wrapSocket(accepted).(*socket).descriptor.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.EqualValues(t, keepaliveTimeout.Milliseconds(), milliseconds)
	}))
}
