package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// callProtocol has pb.MultiplexedCall in one direction and pb.MultiplexedReply in the other.
	callProtocol = "calls"
	// maxMultiplexedRequestBytes keeps a large request from delaying the others of its link.
	maxMultiplexedRequestBytes = 128 << 10
)

// multiplexedConnection sends unary calls through a Link.
type multiplexedConnection struct {
	*grpc.ClientConn
	pool   *Pool
	target Target

	mutex   sync.Mutex
	current *callLink // nil before the first call
}

// callLink is one link and the calls that wait for a reply on it.
type callLink struct {
	*Link

	mutex  sync.Mutex
	lastID uint64
	// waiting is nil once the link has ended.
	waiting map[uint64]chan *pb.MultiplexedReply
}

// Invoke implements grpc.ClientConnInterface. It ignores metadata.
func (c *multiplexedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	typedRequest, isTyped := request.(Message)
	if !isTyped || typedRequest.SizeVT() > maxMultiplexedRequestBytes {
		return c.ClientConn.Invoke(ctx, method, request, response, options...)
	}
	return c.sendCall(ctx, &pb.MultiplexedCall{Method: method}, typedRequest, response.(Message))
}

// sendCall completes call with request, and the deadline and the token check of ctx.
func (c *multiplexedConnection) sendCall(ctx context.Context, call *pb.MultiplexedCall, request, response Message) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	if call.Request, err = request.MarshalVT(); err != nil {
		return err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutNanoseconds = int64(max(time.Until(deadline), 1))
	}
	call.TokenCheck = GetTokenCheck(ctx)
	link := c.getLink()
	replies := link.registerCall(call)
	if replies == nil || !link.QueueMessage(call) {
		link.takeWaiter(call.Id)
		return c.describeFailure(link)
	}
	link.Flush()
	select {
	case reply, isOpen := <-replies:
		switch {
		case !isOpen:
			return c.describeFailure(link)
		case reply.Error != nil:
			return apierror.DecodeFields(reply.Error, reply.ErrorMessage)
		}
		return response.UnmarshalVT(reply.Response)
	case <-ctx.Done():
		if link.takeWaiter(call.Id) != nil && link.QueueMessage(&pb.MultiplexedCall{Id: call.Id}) {
			link.Flush()
		}
		return ctx.Err()
	}
}

func (c *multiplexedConnection) describeFailure(link *callLink) error {
	if cause := context.Cause(link.ctx); cause != nil {
		return apierror.New(apierror.Unavailable, "the connection to %s ended: %v", c.target.Address, cause)
	}
	return apierror.New(apierror.Unavailable, "%s has not read the last %d bytes of requests", c.target.Address, maxQueuedBytes)
}

// getLink replaces a link that has ended.
func (c *multiplexedConnection) getLink() *callLink {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.current.ctx.Err() != nil {
		link := &callLink{waiting: map[uint64]chan *pb.MultiplexedReply{}}
		link.Link = c.pool.startLink(c.pool.ctx, c.target, callProtocol, link.deliverReplies, link.newIdlenessCheck())
		context.AfterFunc(link.ctx, link.failCalls)
		c.current = link
	}
	return c.current
}

// registerCall gives call an ID. The channel is closed if the link ends without a reply, and nil if it has ended.
func (l *callLink) registerCall(call *pb.MultiplexedCall) chan *pb.MultiplexedReply {
	replies := make(chan *pb.MultiplexedReply, 1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiting == nil {
		return nil
	}
	l.lastID++
	call.Id, l.waiting[l.lastID] = l.lastID, replies
	return replies
}

// takeWaiter returns nil if the call no longer waits.
func (l *callLink) takeWaiter(id uint64) chan *pb.MultiplexedReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replies := l.waiting[id]
	delete(l.waiting, id)
	return replies
}

func (l *callLink) deliverReplies(messages [][]byte) error {
	for _, encoded := range messages {
		reply := &pb.MultiplexedReply{}
		if err := reply.UnmarshalVT(encoded); err != nil {
			return err
		}
		if replies := l.takeWaiter(reply.Id); replies != nil {
			replies <- reply
		}
	}
	return nil
}

func (l *callLink) failCalls() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, replies := range l.waiting {
		close(replies)
	}
	l.waiting = nil
}

// newIdlenessCheck returns a function that reports whether no call waits or has started since it last ran.
func (l *callLink) newIdlenessCheck() func() bool {
	var previousID uint64
	return func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isIdle := l.lastID == previousID && len(l.waiting) == 0
		previousID = l.lastID
		return isIdle
	}
}
