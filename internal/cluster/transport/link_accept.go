package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"

	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const grpcProtocol = "grpc"

// connectionService serves a connection until ctx ends, and closes it.
type connectionService func(ctx context.Context, connection *tls.Conn)

func newLinkService(serve func(*Link)) connectionService {
	return func(ctx context.Context, connection *tls.Conn) {
		link := newLink(ctx)
		link.attachConnection(connection)
		defer link.Close()
		serve(link)
	}
}

// linkAcceptor is the TLS handshake of a gRPC server. It takes over the connections that negotiate a
// registered protocol, so links need no port of their own.
type linkAcceptor struct {
	grpccredentials.TransportCredentials
	refusals refusalLog
	// These do not change once the server serves.
	binding   *clusterBinding
	identity  Identity
	services  map[string]connectionService
	getConfig func() *tls.Config

	// mutex orders the start of a service before the end of ctx.
	mutex   sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newLinkAcceptor(credentials *Credentials) *linkAcceptor {
	a := &linkAcceptor{TransportCredentials: grpccredentials.NewTLS(credentials.buildTLSConfig()), services: map[string]connectionService{}}
	a.binding = newClusterBinding()
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.getConfig = func() *tls.Config {
		return credentials.buildTLSConfig(append(slices.Collect(maps.Keys(a.services)), getALPNName(grpcProtocol), fallbackProtocol)...)
	}
	return a
}

// ServerHandshake implements grpccredentials.TransportCredentials.
func (a *linkAcceptor) ServerHandshake(plain net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	connection := tls.Server(&ciphertextBuffer{Conn: wrapSocket(plain), binding: a.binding}, a.getConfig())
	if err := connection.HandshakeContext(a.ctx); err != nil {
		return nil, nil, errors.Join(err, plain.Close())
	}
	state := connection.ConnectionState()
	serve, isLink := a.services[state.NegotiatedProtocol]
	if !isLink && state.NegotiatedProtocol != getALPNName(grpcProtocol) {
		// refuseOtherVersion answers the calls of this connection.
		a.refusals.logRefusal(plain.RemoteAddr().String(), errOtherVersion)
	} else if err := a.runServerHandshake(connection); err != nil {
		a.refusals.logRefusal(plain.RemoteAddr().String(), err)
		return nil, nil, errors.Join(err, connection.NetConn().Close())
	}
	if !isLink {
		common := grpccredentials.CommonAuthInfo{SecurityLevel: grpccredentials.PrivacyAndIntegrity}
		return connection, grpccredentials.TLSInfo{State: state, CommonAuthInfo: common}, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.ctx.Err(); err != nil {
		return nil, nil, errors.Join(err, plain.Close())
	}
	a.running.Go(func() {
		var panicError error // RecoverPanic logs it.
		defer RecoverPanic(state.NegotiatedProtocol, &panicError)
		serve(a.ctx, connection)
	})
	return nil, nil, grpccredentials.ErrConnDispatched
}

// refuseOtherVersion fails each call of a connection that has not negotiated grpcProtocol, before any handler runs.
func refuseOtherVersion(ctx context.Context, _ *tap.Info) (context.Context, error) {
	caller, isKnown := peer.FromContext(ctx)
	if !isKnown || caller.AuthInfo.(grpccredentials.TLSInfo).State.NegotiatedProtocol != getALPNName(grpcProtocol) {
		return ctx, apierror.New(apierror.Unavailable, "%v", errOtherVersion)
	}
	return ctx, nil
}

// closeLinks ends all links, and refuses new ones.
func (a *linkAcceptor) closeLinks() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cancel()
}
