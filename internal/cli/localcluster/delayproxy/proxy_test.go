package delayproxy

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

const testRoundTripTime = 6 * time.Millisecond

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// exhaustedListener fails its first Accept, as at the limit of file descriptors.
type exhaustedListener struct {
	net.Listener
	hasFailed bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

// connectThroughProxy returns both ends of a connection, which the proxy accepts at its second attempt.
func connectThroughProxy(t *testing.T, network *Network) (client, server net.Conn, stop func() error) {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	stop = sync.OnceValue(network.StartProxy(&exhaustedListener{Listener: listener}, target.Addr().String()))
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = target.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, stop())
		_, _, _ = client.Close(), server.Close(), target.Close()
	})
	return client, server, stop
}

func echoStream(connection net.Conn) {
	_, _ = io.Copy(connection, connection)
	_ = connection.Close()
}

func TestEveryRoundTripIsDelayed(t *testing.T) {
	const roundTripCount = 10
	network := NewNetwork(testRoundTripTime)
	client, server, _ := connectThroughProxy(t, network)
	go echoStream(server)
	for range roundTripCount {
		start := time.Now()
		_, err := client.Write([]byte{1})
		require.NoError(t, err)
		_, err = client.Read(make([]byte, 1))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), testRoundTripTime)
	}
	delays := network.TakeDelays()
	require.EqualValues(t, 2*roundTripCount, delays.Count)
	require.GreaterOrEqual(t, delays.P50, testRoundTripTime/2)
	require.Zero(t, network.TakeDelays())
}

func TestStreamLargerThanTheQueueSurvivesAHalfClose(t *testing.T) {
	client, server, _ := connectThroughProxy(t, NewNetwork(testRoundTripTime))
	go echoStream(server)
	expected := make([]byte, 3*maxQueuedChunks*maxChunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		_, _ = client.Write(expected)
		_ = client.(*net.TCPConn).CloseWrite()
	}()
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the %d received bytes differ from the %d sent", len(actual), len(expected))
}

func TestStopClosesConnections(t *testing.T) {
	client, server, stop := connectThroughProxy(t, NewNetwork(testRoundTripTime))
	require.NoError(t, stop())
	for _, connection := range []net.Conn{client, server} {
		_, err := connection.Read(make([]byte, 1))
		require.Error(t, err)
	}
}

func TestDelayPercentiles(t *testing.T) {
	network := NewNetwork(0)
	for i := range 100 {
		network.delays.addSample(time.Duration(i) * time.Millisecond)
	}
	require.Equal(t, Delays{100, 49*time.Millisecond + bucketWidth, 98*time.Millisecond + bucketWidth}, network.TakeDelays())
}
