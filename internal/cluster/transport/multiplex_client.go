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
	address string

	mutex  sync.Mutex
	lastID uint64
	// waiting is nil once the link has ended.
	waiting map[uint64]awaitedReply
}

// awaitedReply is the destination of a call's reply.
type awaitedReply struct {
	response Message
	onEnd    func(error)
}

// PendingCall is a call of StartCall. The zero value has ended.
type PendingCall struct {
	link *callLink
	id   uint64
	// cancel is set instead for a call that has a goroutine.
	cancel context.CancelFunc
}

// StartCall is connection.Invoke without a wait. On a connection of DialMultiplexed it starts no goroutine, which would cost as much
// as the call. It takes the deadline and the token check from ctx, but only Abandon or the end of the link is sure to end the call.
//
// onEnd runs once, when response is set or the call has failed, unless Abandon prevents that. It may run before StartCall returns, or
// on the goroutine that reads the link, and so must not block.
func StartCall(ctx context.Context, connection grpc.ClientConnInterface, method string, request, response Message, onEnd func(error)) PendingCall {
	if direct, isDirect := connection.(*multiplexedConnection); isDirect && request.SizeVT() <= maxMultiplexedRequestBytes {
		return direct.sendCall(ctx, &pb.MultiplexedCall{Method: method}, request, awaitedReply{response, onEnd})
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		onEnd(connection.Invoke(ctx, method, request, response))
	}()
	return PendingCall{cancel: cancel}
}

// Abandon ends the wait for the call, and sends nothing, since a short handler would end first. If it returns false, onEnd has run or will run soon.
func (p PendingCall) Abandon() (isEndPrevented bool) {
	if p.cancel != nil {
		p.cancel()
	}
	return p.link != nil && p.link.takeAwaitedReply(p.id).onEnd != nil
}

// Invoke implements grpc.ClientConnInterface. It ignores metadata.
func (c *multiplexedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	typedRequest, isTyped := request.(Message)
	if !isTyped || typedRequest.SizeVT() > maxMultiplexedRequestBytes {
		return c.ClientConn.Invoke(ctx, method, request, response, options...)
	}
	return c.runCall(ctx, &pb.MultiplexedCall{Method: method}, typedRequest, response.(Message))
}

// runCall is sendCall with a wait.
func (c *multiplexedConnection) runCall(ctx context.Context, call *pb.MultiplexedCall, request, response Message) error {
	result := make(chan error, 1)
	pending := c.sendCall(ctx, call, request, awaitedReply{response, func(err error) { result <- err }})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if !pending.Abandon() {
			return <-result
		} else if pending.link.QueueMessage(&pb.MultiplexedCall{Id: pending.id}) {
			pending.link.Flush()
		}
		return ctx.Err()
	}
}

// sendCall completes call with request, and the deadline and the token check of ctx.
func (c *multiplexedConnection) sendCall(ctx context.Context, call *pb.MultiplexedCall, request Message, awaited awaitedReply) PendingCall {
	err := ctx.Err()
	if err == nil {
		call.Request, err = request.MarshalVT()
	}
	if err != nil {
		awaited.onEnd(err)
		return PendingCall{}
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutNanoseconds = int64(max(time.Until(deadline), 1))
	}
	call.TokenCheck, call.Acknowledged = GetTokenCheck(ctx), listAcknowledged(ctx)
	link := c.getLink()
	isRegistered := link.registerCall(call, awaited)
	if isRegistered && link.QueueMessage(call) {
		link.Flush()
	} else if !isRegistered || link.takeAwaitedReply(call.Id).onEnd != nil {
		awaited.onEnd(link.describeFailure())
	}
	return PendingCall{link: link, id: call.Id}
}

func (l *callLink) describeFailure() error {
	if cause := context.Cause(l.ctx); cause != nil {
		return apierror.New(apierror.Unavailable, "the connection to %s ended: %v", l.address, cause)
	}
	return apierror.New(apierror.Unavailable, "%s has not read the last %d bytes of requests", l.address, maxQueuedBytes)
}

// getLink replaces a link that has ended.
func (c *multiplexedConnection) getLink() *callLink {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.current.ctx.Err() != nil {
		link := &callLink{waiting: map[uint64]awaitedReply{}, address: c.target.Address}
		link.Link = c.pool.startLink(c.pool.ctx, c.target, callProtocol, link.deliverReplies, link.newIdlenessCheck())
		context.AfterFunc(link.ctx, link.failCalls)
		c.current = link
	}
	return c.current
}

// registerCall gives call an ID, unless the link has ended.
func (l *callLink) registerCall(call *pb.MultiplexedCall, awaited awaitedReply) (isRegistered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiting == nil {
		return false
	}
	l.lastID++
	call.Id, l.waiting[l.lastID] = l.lastID, awaited
	return true
}

// takeAwaitedReply returns the zero value if the call no longer waits.
func (l *callLink) takeAwaitedReply(id uint64) awaitedReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	awaited := l.waiting[id]
	delete(l.waiting, id)
	return awaited
}

func (l *callLink) deliverReplies(messages [][]byte) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	for _, encoded := range messages {
		reply := pb.MultiplexedReply{Response: (*buffer)[:0]}
		if err := reply.UnmarshalVT(encoded); err != nil {
			return err
		}
		*buffer = reply.Response
		switch awaited := l.takeAwaitedReply(reply.Id); {
		case awaited.onEnd == nil:
		case reply.Error != nil:
			awaited.onEnd(apierror.DecodeFields(reply.Error, reply.ErrorMessage))
		default:
			awaited.onEnd(awaited.response.UnmarshalVT(reply.Response))
		}
	}
	return nil
}

func (l *callLink) failCalls() {
	l.mutex.Lock()
	waiting := l.waiting
	l.waiting = nil
	l.mutex.Unlock()
	for _, awaited := range waiting {
		awaited.onEnd(l.describeFailure())
	}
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
