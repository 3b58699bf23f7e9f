package transport

import (
	"context"
	"errors"
	"net"
	"net/url"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/genswitch/genswitch/internal/base/fault"
)

// Traffic selects one of the connections to a peer, so that small requests never wait in a socket
// buffer behind large ones.
type Traffic int

const (
	// InteractiveTraffic is queries, permission changes and control calls.
	InteractiveTraffic Traffic = iota
	// BulkTraffic is anything that carries much text.
	BulkTraffic
)

var errPoolClosed = errors.New("the connection pool is closed")

type connectionKey struct {
	target  Target
	traffic Traffic
}

// Pool holds one lazily established connection for each target and kind of traffic.
type Pool struct {
	credentials      *Credentials
	binding          *clusterBinding
	refusals         refusalLog
	dial             DialFunc
	usesDNS          bool
	options          []grpc.DialOption
	keepaliveTimeout time.Duration
	// ctx ends at Close, and with it the links of multiplexed calls.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	downloads idleDownloads
	// stallCheckLock is held during the handshake of a linkMonitor. In an overloaded process, all links are silent at once.
	stallCheckLock chan struct{}
	// proxies maps a Target to the Target that SetProxy has given it.
	proxies sync.Map

	mutex       sync.RWMutex
	connections map[connectionKey]*multiplexedConnection // nil once closed
}

// NewPool returns a pool that connects only to holders of credentials.
func NewPool(credentials *Credentials) *Pool {
	pool := NewPoolWithDialer(credentials, dialTCP)
	pool.usesDNS = true
	return pool
}

// LookupHost returns the addresses of host on the pool's network.
func (p *Pool) LookupHost(ctx context.Context, host string) ([]string, error) {
	if !p.usesDNS {
		return []string{host}, nil
	}
	return net.DefaultResolver.LookupHost(ctx, host)
}

// DialFunc opens an unencrypted connection to address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// NewPoolWithDialer is NewPool on another network than TCP.
func NewPoolWithDialer(credentials *Credentials, dial DialFunc) *Pool {
	ctx, cancel := context.WithCancelCause(context.Background())
	binding := newClusterBinding()
	credentials.bindings.Store(binding, nil)
	return &Pool{
		credentials: credentials, dial: dial, keepaliveTimeout: keepaliveTimeout, ctx: ctx, cancel: cancel,
		binding: binding, stallCheckLock: make(chan struct{}, 1), connections: map[connectionKey]*multiplexedConnection{},
		options: []grpc.DialOption{
			// gRPC adds no TLS of its own, since it dials with connectTLS.
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
			grpc.WithUnaryInterceptor(sendChecks),
			grpc.WithInitialWindowSize(streamWindowBytes),
			grpc.WithInitialConnWindowSize(connectionWindowBytes),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
			grpc.WithIdleTimeout(idleConnectionTimeout),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
				MinConnectTimeout: handshakeTimeout,
			}),
		},
	}
}

// tcpDialer has no Timeout, which would include the lookup: that takes 5 s for each silent name server. The
// retransmission timeout ends an unanswered connection attempt, and handshakeTimeout bounds the whole.
var tcpDialer = net.Dialer{Control: configureSocket}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	connection, err := tcpDialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return wrapSocket(fault.WrapConnection(address, connection)), nil
}

// Dial returns the interactive connection to target. It does not block.
func (p *Pool) Dial(target Target) (grpc.ClientConnInterface, error) {
	return p.DialTraffic(target, InteractiveTraffic)
}

// DialTraffic returns the connection to target for one kind of traffic. It does not block.
func (p *Pool) DialTraffic(target Target, traffic Traffic) (grpc.ClientConnInterface, error) {
	connection, err := p.getConnection(target, traffic)
	if err != nil {
		return nil, err
	}
	return p.applyProxy(connection.ClientConn, target, traffic)
}

// DialMultiplexed is DialTraffic for frequent unary calls, which then share one Link.
func (p *Pool) DialMultiplexed(target Target, traffic Traffic) (grpc.ClientConnInterface, error) {
	connection, err := p.DialDirect(target, traffic)
	if err != nil {
		return nil, err
	}
	return p.applyProxy(connection, target, traffic)
}

// DialDirect is DialMultiplexed, but ignores SetProxy.
func (p *Pool) DialDirect(target Target, traffic Traffic) (grpc.ClientConnInterface, error) {
	connection, err := p.getConnection(target, traffic)
	if err != nil {
		return nil, err
	}
	return connection, nil
}

func (p *Pool) getConnection(target Target, traffic Traffic) (*multiplexedConnection, error) {
	key := connectionKey{target, traffic}
	p.mutex.RLock()
	connection := p.connections[key]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errPoolClosed
	}
	if connection := p.connections[key]; connection != nil {
		return connection, nil
	}
	// With the passthrough resolver, every reconnection resolves the host name again.
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return p.connectTLS(ctx, target, grpcProtocol) })
	client, err := grpc.NewClient("passthrough:///"+url.PathEscape(target.Address), append([]grpc.DialOption{dialer}, p.options...)...)
	if err != nil {
		return nil, err
	}
	p.connections[key] = &multiplexedConnection{ClientConn: client, pool: p, target: target}
	return p.connections[key], nil
}

// Close closes all connections and fails their calls.
func (p *Pool) Close() {
	p.cancel(errPoolClosed)
	p.credentials.bindings.Delete(p.binding)
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for _, connection := range connections {
		// Close fails only for a connection that is closed already.
		_ = connection.Close()
	}
}

// Call runs call with a client of target, within timeout.
func Call[Client, Reply any](ctx context.Context, pool *Pool, target Target, timeout time.Duration,
	newClient func(grpc.ClientConnInterface) Client, call func(context.Context, Client) (Reply, error),
) (Reply, error) {
	connection, err := pool.Dial(target)
	if err != nil {
		var none Reply
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, newClient(connection))
}
