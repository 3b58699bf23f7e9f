package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/genswitch/genswitch/internal/pb"
)

// maxTestMessageBytes leaves room for the largest entry.
const maxTestMessageBytes = 16 << 20

var errLinkDown = errors.New("the link is down")

type link struct{ from, to string }

// testNetwork connects nodes through in-memory gRPC, and loses, duplicates and delays Raft messages.
type testNetwork struct {
	mutex       sync.Mutex
	random      *rand.Rand
	listeners   map[string]*bufconn.Listener
	connections map[link]*grpc.ClientConn
	cutLinks    map[link]bool
	// faultPercent is the probability of each kind of fault, for each message.
	faultPercent int
}

func newTestNetwork(seed uint64) *testNetwork {
	return &testNetwork{
		random: rand.New(rand.NewPCG(seed, 1)), listeners: map[string]*bufconn.Listener{},
		connections: map[link]*grpc.ClientConn{}, cutLinks: map[link]bool{},
	}
}

func (n *testNetwork) createListener(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = bufconn.Listen(256 << 10)
	return n.listeners[address]
}

func (n *testNetwork) setLinkCut(from, to string, isCut bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutLinks[link{from, to}] = isCut
}

func (n *testNetwork) isLinkCut(path link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.cutLinks[path]
}

func (n *testNetwork) setFaultPercent(percent int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faultPercent = percent
}

func (n *testNetwork) drawFault() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.IntN(100) < n.faultPercent
}

func (n *testNetwork) dialAddress(path link) (grpc.ClientConnInterface, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if connection := n.connections[path]; connection != nil {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+path.to,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1, MaxDelay: 10 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			n.mutex.Lock()
			listener := n.listeners[path.to]
			n.mutex.Unlock()
			if listener == nil {
				return nil, errLinkDown
			}
			return listener.DialContext(ctx)
		}),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if n.isLinkCut(path) {
				return errLinkDown
			}
			return invoke(ctx, method, request, reply, connection, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return &faultyStream{ClientStream: stream, network: n, path: path}, err
		}))
	n.connections[path] = connection
	return connection, err
}

func (n *testNetwork) closeConnections() (err error) {
	for _, connection := range n.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

type faultyStream struct {
	grpc.ClientStream
	network *testNetwork
	path    link
	// delayed holds messages that follow a later batch.
	delayed []*pb.RaftMessage
}

func (s *faultyStream) SendMsg(request any) error {
	batch, isBatch := request.(*pb.RaftBatch)
	switch isCut := s.network.isLinkCut(s.path); {
	case isCut && isBatch:
		return nil
	case isCut:
		return errLinkDown
	case !isBatch:
		return s.ClientStream.SendMsg(request)
	}
	disturbed := &pb.RaftBatch{Envelope: batch.Envelope}
	for _, message := range batch.Messages {
		if !s.network.drawFault() {
			disturbed.Messages = append(disturbed.Messages, message)
		}
		if s.network.drawFault() {
			s.delayed = append(s.delayed, message)
		}
	}
	if s.network.drawFault() {
		disturbed.Messages, s.delayed = append(disturbed.Messages, s.delayed...), nil
	}
	return s.ClientStream.SendMsg(disturbed)
}
