package changelog

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// maxTestMessageBytes leaves room for the largest entry.
const maxTestMessageBytes = 16 << 20

var errLinkDown = errors.New("the link is down")

type link struct{ from, to string }

// testNetwork connects nodes through in-memory gRPC and links, and loses, duplicates and delays Raft messages.
type testNetwork struct {
	mutex       sync.Mutex
	random      *rand.Rand
	listeners   map[string]*bufconn.Listener
	hosts       map[string]*Host
	connections map[link]*grpc.ClientConn
	cutLinks    map[link]bool
	// blockedDials holds the paths whose dialed connections fail, as behind a firewall. Those that the other end dials work.
	blockedDials sync.Map
	// frameDelay, of type time.Duration, is added to every frame of a link.
	frameDelay atomic.Int64
	// faultPercent is the probability of each kind of fault, for each message.
	faultPercent int
	// filterMessage, if set, sees a copy of each Raft message. It may change it, and returns false to drop it.
	filterMessage atomic.Pointer[messageFilter]
	// refusalCountdown falls with each large message. The one that brings it to 0 finds its link full.
	refusalCountdown atomic.Int64
}

type messageFilter func(link, *pb.RaftMessage) (isDelivered bool)

func newTestNetwork(seed uint64) *testNetwork {
	return &testNetwork{
		random: rand.New(rand.NewPCG(seed, 1)), listeners: map[string]*bufconn.Listener{},
		connections: map[link]*grpc.ClientConn{}, cutLinks: map[link]bool{}, hosts: map[string]*Host{},
	}
}

// createListener also directs new links to host.
func (n *testNetwork) createListener(address string, host *Host) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hosts[address] = host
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

func (n *testNetwork) isDialBlocked(path link) bool {
	_, isBlocked := n.blockedDials.Load(path)
	return isBlocked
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
			if n.isLinkCut(path) || n.isDialBlocked(path) {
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
}

func (s *faultyStream) SendMsg(request any) error {
	if s.network.isLinkCut(s.path) || s.network.isDialBlocked(s.path) {
		return errLinkDown
	}
	return s.ClientStream.SendMsg(request)
}

// faultyLink is one direction of a Link. It delivers nothing without a Flush, and ends with either host.
type faultyLink struct {
	cancel    context.CancelCauseFunc
	ctx       context.Context
	network   *testNetwork
	hasFrames chan struct{}
	dialPath  link

	mutex           sync.Mutex
	queued, flushed []transport.Message
	flushedCount    int
}

func (n *testNetwork) dialLink(ctx context.Context, path link, handle transport.FrameHandler) Link {
	n.mutex.Lock()
	recipient := n.hosts[path.to]
	n.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	dialed := &faultyLink{ctx: ctx, cancel: cancel, network: n, dialPath: path, hasFrames: make(chan struct{}, 1)}
	accepted := &faultyLink{ctx: ctx, cancel: cancel, network: n, dialPath: path, hasFrames: make(chan struct{}, 1)}
	if recipient == nil {
		cancel(syscall.ECONNREFUSED)
		return dialed
	}
	go func() { cancel(dialed.deliverFrames(path, recipient, recipient.NewFrameHandler(accepted))) }()
	go func() { cancel(accepted.deliverFrames(link{path.to, path.from}, recipient, handle)) }()
	return dialed
}

func (l *faultyLink) Close() { l.cancel(errLinkDown) }

func (l *faultyLink) GetContext() context.Context { return l.ctx }

func (l *faultyLink) QueueMessage(message transport.Message) bool {
	if message.SizeVT() >= largeAppendBytes && l.network.refusalCountdown.Add(-1) == 0 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queued = append(l.queued, message)
	return l.ctx.Err() == nil
}

func (l *faultyLink) Flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	endCount := l.flushedCount + len(l.queued)
	delay := time.Duration(l.network.frameDelay.Load())
	if delay == 0 {
		l.releaseMessagesLocked(endCount)
		return
	}
	time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.releaseMessagesLocked(endCount)
	})
}

// releaseMessagesLocked lets the first endCount messages of the link arrive.
func (l *faultyLink) releaseMessagesLocked(endCount int) {
	count := max(endCount-l.flushedCount, 0)
	l.flushed, l.queued, l.flushedCount = append(l.flushed, l.queued[:count]...), l.queued[count:], l.flushedCount+count
	select {
	case l.hasFrames <- struct{}{}:
	default:
	}
}

func (l *faultyLink) takeFrame() (frame []transport.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame, l.flushed = l.flushed, nil
	return frame
}

func (l *faultyLink) deliverFrames(path link, server *Host, handleFrame transport.FrameHandler) error {
	network := l.network
	// delayed holds messages that follow a later frame.
	var delayed [][]byte
	for {
		select {
		case <-l.hasFrames:
		case <-l.ctx.Done():
			return nil
		case <-server.context.Done():
			// Followers notice some stops at once, and the others by their election timeouts.
			return []error{io.EOF, errLinkDown}[rand.IntN(2)]
		}
		var disturbed [][]byte
		if network.isDialBlocked(l.dialPath) {
			return errLinkDown
		}
		isCut := network.isLinkCut(path)
		for _, message := range l.takeFrame() {
			if raftMessage, isRaft := message.(*pb.RaftMessage); isRaft {
				if filter := network.filterMessage.Load(); filter != nil {
					if raftMessage = raftMessage.CloneVT(); !(*filter)(path, raftMessage) {
						continue
					}
					message = raftMessage
				}
			}
			encoded, err := message.MarshalVT()
			if err != nil {
				return err
			}
			_, isEnvelope := message.(*pb.RaftEnvelope)
			if isEnvelope || !isCut && !network.drawFault() {
				disturbed = append(disturbed, encoded)
			}
			if !isEnvelope && !isCut && network.drawFault() {
				delayed = append(delayed, encoded)
			}
		}
		if !isCut && network.drawFault() {
			disturbed, delayed = append(disturbed, delayed...), nil
		}
		if len(disturbed) > 0 {
			if err := handleFrame(disturbed); err != nil {
				return err
			}
		}
	}
}
