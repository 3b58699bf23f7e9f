package router

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestNewestHandshakesAreAdmittedFirstAndInBatchesOnABusyRouter(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l, admitted := &handshakeLimiter{freeCount: 1}, make(chan int, 5)
		hasSlot, err := l.waitForAdmission()
		require.True(t, hasSlot && err == nil)
		_, err = l.waitForAdmission()
		require.ErrorIs(t, err, errHandshakeTimeout)
		for index := range cap(admitted) {
			go func() {
				if hasSlot, err := l.waitForAdmission(); err == nil && hasSlot == (index < 3) {
					admitted <- index
				}
			}()
			synctest.Wait()
		}
		l.admitBatch(2 * handshakeInterval)
		require.ElementsMatch(t, []int{3, 4}, []int{<-admitted, <-admitted})
		for index := 2; index >= 0; index-- {
			require.Empty(t, admitted)
			l.releaseSlot()
			require.Equal(t, index, <-admitted)
		}
		l.releaseSlot()
		require.Equal(t, 1, l.freeCount)
	})
}

// stalledClient sends its hello, and stops once the reply has arrived.
type stalledClient struct{ net.Conn }

func (c stalledClient) Read(data []byte) (int, error) {
	_, _ = c.Conn.Read(data)
	return 0, net.ErrClosed
}

func TestStalledAndFailedHandshakesHoldNoSlot(t *testing.T) {
	config, clientConfig := createCertificate(t)
	listener, err := openListener(config)
	require.NoError(t, err)
	httpServer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn)}}
	httpServer.Start()
	defer httpServer.Close()
	unsupportedConfig := clientConfig.Clone()
	unsupportedConfig.NextProtos = []string{"unsupported"}
	for range getHandshakeSlotCount() {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = connection.Close() }()
		require.Error(t, tls.Client(stalledClient{connection}, clientConfig).Handshake())
		_, err = tls.Dial("tcp", listener.Addr().String(), unsupportedConfig)
		require.Error(t, err)
	}
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

// departingClient sends its hello, and closes its side of the connection.
type departingClient struct{ *net.TCPConn }

func (c departingClient) Read([]byte) (int, error) { return 0, cmp.Or(c.CloseWrite(), net.ErrClosed) }

func TestHandshakeOfADepartedClientIsSkipped(t *testing.T) {
	config, clientConfig := createCertificate(t)
	listener, err := openListener(config)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	require.Error(t, tls.Client(departingClient{connection.(*net.TCPConn)}, clientConfig).Handshake())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = accepted.Close() }()
	socket := accepted.(*tls.Conn).NetConn().(*clientSocket)
	require.Eventually(t, func() bool { return socket.readTCPInfo().State == unix.BPF_TCP_CLOSE_WAIT }, time.Minute, time.Millisecond)
	require.ErrorIs(t, accepted.(*tls.Conn).Handshake(), errHandshakeAbandoned)
}
