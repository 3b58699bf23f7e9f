package router

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/router/shedding"
)

const (
	// Every response starts with "HTTP/", and under TLS with the record type application_data.
	plainFirstByte, tlsFirstByte = 'H', 23

	resetPollInterval = 10 * time.Millisecond
)

type socketKey struct{}

// attachSocket is the ConnContext of the HTTP server.
func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	if layered, hasLowerLayer := connection.(interface{ NetConn() net.Conn }); hasLowerLayer {
		return attachSocket(ctx, layered.NetConn())
	}
	return context.WithValue(ctx, socketKey{}, connection)
}

// clientSocket is a connection of the API, below any TLS, that can send the first byte of the next response early.
type clientSocket struct {
	*shedding.Socket
	firstByte byte
	// handshakeLimiter is set while the socket holds one of its slots.
	handshakeLimiter atomic.Pointer[handshakeLimiter]

	// mutex serializes writes, and guards isFirstByteSent.
	mutex           sync.Mutex
	isFirstByteSent bool
}

type clientListener struct {
	*net.TCPListener
	firstByte byte
}

func (l clientListener) Accept() (net.Conn, error) {
	connection, err := l.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	return l.NewStream(&shedding.Socket{TCPConnection: transport.WrapConnection(connection).(shedding.TCPConnection)}), nil
}

// NewStream implements shedding.PlainListener.
func (l clientListener) NewStream(socket *shedding.Socket) shedding.Stream {
	return &clientSocket{Socket: socket, firstByte: l.firstByte}
}

// Write omits the byte that sendFirstByte has sent.
func (s *clientSocket) Write(data []byte) (int, error) {
	s.endHandshakeWork()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sentCount := 0
	if s.isFirstByteSent && len(data) > 0 {
		s.isFirstByteSent, sentCount = false, 1
	}
	count, err := s.Socket.Write(data[sentCount:])
	return sentCount + count, err
}

// setCork makes the kernel hold partial packets while value is 1. It fails only for a closed socket, which a write reports.
func (s *clientSocket) setCork(value int) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		})
	}
}

// sendFirstByte does nothing once ctx has ended, after which the response may have started.
func (s *clientSocket) sendFirstByte(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	count, err := s.Socket.Write([]byte{s.firstByte})
	s.isFirstByteSent = count > 0
	return err
}

// readTCPInfo returns nil for a closed socket.
func (s *clientSocket) readTCPInfo() (info *unix.TCPInfo) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = result
			}
		})
	}
	return info
}

func (s *clientSocket) isReset() bool {
	info := s.readTCPInfo()
	return info == nil || info.State == unix.BPF_TCP_CLOSE
}

// servesHalfClosedClients is false if an abandoned request could undo a later one, or e is nil. A proxy can deliver such a
// request late, with its FIN and without a reset.
func (e *endpoint) servesHalfClosedClients() bool {
	return e != nil && e.class != classBulk && (e.class != classAdmin || e.method == http.MethodGet)
}

// watchForDisconnect returns a context that ends once the client has gone. net/http also ends requestContext for a client that has
// closed only its sending side, since both send a FIN. Only the first answers data with a reset. cancel must precede the response.
func watchForDisconnect(requestContext context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(requestContext))
	unregister := context.AfterFunc(requestContext, func() {
		defer cancel()
		if socket, hasSocket := ctx.Value(socketKey{}).(*clientSocket); hasSocket && socket.sendFirstByte(ctx) == nil {
			for !socket.isReset() && ctxtime.TrySleep(ctx, resetPollInterval) {
			}
		}
	})
	return ctx, func() {
		unregister()
		cancel()
	}
}
