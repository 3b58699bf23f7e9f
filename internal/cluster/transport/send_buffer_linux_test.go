package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLargeResponsesShareTheSendBuffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	descriptor, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var count atomic.Int64
	response := &downloadWriter{ciphertext: &ciphertextBuffer{Conn: &socket{descriptor: descriptor}}, largeResponseCount: &count}
	response.shareSendBuffer(100)
	require.Zero(t, count.Load(), "the response is small")
	count.Store(99)
	if response.shareSendBuffer(downloadBufferBytes); response.sendBufferBytes == 0 {
		t.Skip("the handshake took longer than maxBoundedRoundTrip")
	}
	require.EqualValues(t, 100, count.Load())
	require.NoError(t, descriptor.Control(func(descriptor uintptr) {
		byteCount, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF)
		require.NoError(t, err)
		require.Equal(t, 2*minSendBufferBytes, byteCount)
	}))
	count.Store(2)
	response.shareSendBuffer(1)
	require.Equal(t, totalSendBufferBytes/2, response.sendBufferBytes)
}
