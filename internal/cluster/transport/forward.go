package transport

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// NodeDialer returns a direct connection to a member of the cluster.
type NodeDialer func(nodeID uint64, traffic Traffic) (grpc.ClientConnInterface, error)

// EnableForwarding lets the server pass on the calls of DialForwarded. Call it before Serve.
func (s *Server) EnableForwarding(dial NodeDialer) { s.multiplexer.dialNode = dial }

// DialForwarded returns a connection whose unary calls reach a node through the server proxyTarget.
func (p *Pool) DialForwarded(proxyTarget Target, nodeID uint64, traffic Traffic) (grpc.ClientConnInterface, error) {
	proxy, err := p.getConnection(proxyTarget, traffic)
	if err != nil {
		return nil, err
	}
	return forwardedConnection{proxy, nodeID, traffic}, nil
}

// SetProxy makes later dials of target forward their unary calls through proxy. nil ends that.
func (p *Pool) SetProxy(target Target, proxy *Target) {
	if proxy == nil {
		p.proxies.Delete(target)
	} else {
		p.proxies.Store(target, *proxy)
	}
}

// HasProxy reports whether calls to target are forwarded.
func (p *Pool) HasProxy(target Target) bool {
	_, hasProxy := p.proxies.Load(target)
	return hasProxy
}

// RemoveProxies undoes SetProxy for every target that is not in kept.
func (p *Pool) RemoveProxies(kept ...Target) {
	for target := range p.proxies.Range {
		if !slices.Contains(kept, target.(Target)) {
			p.proxies.Delete(target)
		}
	}
}

func (p *Pool) applyProxy(direct grpc.ClientConnInterface, target Target, traffic Traffic) (grpc.ClientConnInterface, error) {
	proxy, hasProxy := p.proxies.Load(target)
	if !hasProxy {
		return direct, nil
	}
	forwarded, err := p.DialForwarded(proxy.(Target), target.NodeID, traffic)
	return proxiedConnection{direct, forwarded}, err
}

// proxiedConnection leaves streams, which cannot be forwarded, on the direct connection.
type proxiedConnection struct {
	grpc.ClientConnInterface
	forwarded grpc.ClientConnInterface
}

func (c proxiedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.forwarded.Invoke(ctx, method, request, response, options...)
}

type forwardedConnection struct {
	proxy   *multiplexedConnection
	nodeID  uint64
	traffic Traffic
}

func (c forwardedConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	call := &pb.MultiplexedCall{Method: method, ForwardNodeId: c.nodeID, ForwardTraffic: int32(c.traffic)}
	return c.proxy.runCall(ctx, call, request.(Message), response.(Message))
}

func (forwardedConnection) NewStream(
	_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, apierror.New(apierror.InvalidRequest, "the stream %s cannot be forwarded", method)
}

// forwardCall makes a plain call, so no call is forwarded twice.
func (m *multiplexer) forwardCall(call *runningCall) ([]byte, error) {
	traffic := Traffic(call.ForwardTraffic)
	if m.dialNode == nil || traffic != InteractiveTraffic && traffic != BulkTraffic {
		return nil, apierror.New(apierror.ReplicaNotReady, "the server forwards no traffic of kind %d", traffic)
	}
	connection, err := m.dialNode(call.ForwardNodeId, traffic)
	if err != nil {
		return nil, apierror.New(apierror.ReplicaNotReady, "forward %s: %v", call.Method, err)
	}
	if proxied, isProxied := connection.(proxiedConnection); isProxied {
		connection = proxied.ClientConnInterface
	}
	var response encodedMessage
	err = connection.Invoke(call, call.Method, &encodedMessage{call.Request}, &response)
	return response.data, err
}

// encodedMessage is a Message of unknown type.
type encodedMessage struct{ data []byte }

func (m *encodedMessage) SizeVT() int { return len(m.data) }

func (m *encodedMessage) MarshalVT() ([]byte, error) { return m.data, nil }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.data), nil
}

func (m *encodedMessage) UnmarshalVT(data []byte) error {
	m.data = bytes.Clone(data)
	return nil
}
