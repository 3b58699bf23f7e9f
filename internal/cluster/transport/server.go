package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/workerpool"
)

// MaxMessageBytes bounds one request or reply.
const MaxMessageBytes = 64 << 20

const (
	streamWindowBytes     = 8 << 20
	connectionWindowBytes = 32 << 20
	// keepaliveInterval is the least that gRPC clients allow. Keepalives only free dead
	// connections; package dispatch avoids a silent peer much sooner.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	// handshakeTimeout is as long as a silent peer is tolerated later. A busy process that fails
	// its handshakes only gets more of them.
	handshakeTimeout = keepaliveInterval + keepaliveTimeout
	// A client sends keepalives only during calls, and closes a connection after idleConnectionTimeout
	// without one. So a server need not probe sooner, and hundreds of idle routers cost it nothing.
	idleConnectionTimeout = 2 * time.Minute
)

// Listen listens on the TCP address. An address without a host, such as ":7710", means loopback.
func Listen(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if host == "" {
		host = "127.0.0.1"
	}
	// Accepted connections inherit the listener's options. Multipath TCP, Go's default for a listener, lacks this one.
	config := net.ListenConfig{Control: configureSocket}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", net.JoinHostPort(host, port))
}

// Server is a gRPC server whose unary methods can also be called through Pool.DialMultiplexed.
type Server struct {
	*grpc.Server
	multiplexer *multiplexer
	links       *linkAcceptor
	// largeResponseCount is the number of running downloads that share totalSendBufferBytes.
	largeResponseCount atomic.Int64
}

// RegisterLinkService makes the server run serve for each link of protocol. The link ends when serve returns.
func (s *Server) RegisterLinkService(protocol string, serve func(*Link)) {
	s.links.services[getALPNName(protocol)] = newLinkService(serve)
}

// SetIdentity makes the server answer as one node of the cluster that pool is, or will be, bound to. Call it before Serve.
func (s *Server) SetIdentity(pool *Pool, identity Identity) {
	s.links.binding, s.links.identity = pool.binding, identity
}

// Stop closes all connections and waits for running handlers.
func (s *Server) Stop() {
	s.links.closeLinks()
	s.Server.Stop()
	s.links.running.Wait()
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	s.Server.RegisterService(description, service)
	for _, method := range description.Methods {
		s.multiplexer.methods["/"+description.ServiceName+"/"+method.MethodName] = unaryMethod{service: service, handler: method.Handler}
	}
}

// AnswerInline makes links run the handler of a registered method on their reading goroutine, which wakes no other thread.
// The handler must never block, and its reply must be small. Call it before Serve.
func (s *Server) AnswerInline(fullMethodName string) {
	method, isRegistered := s.multiplexer.methods[fullMethodName]
	if !isRegistered {
		panic("the method " + fullMethodName + " is not registered")
	}
	method.isInline = true
	s.multiplexer.methods[fullMethodName] = method
}

// chainInterceptors runs interceptors in order, and recovers panics.
func chainInterceptors(interceptors []grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
		defer RecoverPanic(info.FullMethod, &err)
		for _, interceptor := range slices.Backward(interceptors) {
			next := handler
			handler = func(ctx context.Context, request any) (any, error) { return interceptor(ctx, request, info, next) }
		}
		return handler(ctx, request)
	}
}

// NewServer returns a server that accepts only holders of credentials. A handler's panic fails its
// request, not the process.
func NewServer(credentials *Credentials, interceptors ...grpc.UnaryServerInterceptor) *Server {
	links := newLinkAcceptor(credentials)
	calls := &multiplexer{
		methods: map[string]unaryMethod{}, interceptor: chainInterceptors(interceptors), workers: workerpool.New(links.ctx),
		calls: callTable{calls: map[callKey]*runningCall{}},
	}
	links.services[getALPNName(callProtocol)] = newLinkService(calls.serveLink)
	server := grpc.NewServer(
		grpc.Creds(links),
		grpc.InTapHandle(refuseOtherVersion),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.InitialWindowSize(streamWindowBytes),
		grpc.InitialConnWindowSize(connectionWindowBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: idleConnectionTimeout, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.ChainUnaryInterceptor(receiveChecks, calls.interceptor),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
			defer RecoverPanic(info.FullMethod, &err)
			return handler(server, stream)
		}),
	)
	return &Server{Server: server, multiplexer: calls, links: links}
}

// RecoverPanic, when deferred by a goroutine of a handler, turns a panic into *err.
func RecoverPanic(method string, err *error) {
	if value := recover(); value != nil {
		slog.Error("RPC handler panicked", "method", method, "panic", value, "stack", string(debug.Stack()))
		*err = apierror.New(apierror.Unavailable, "the handler of %s panicked", method)
	}
}
