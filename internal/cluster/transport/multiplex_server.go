package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// maxIdleWorkers is the number of goroutines that a link keeps, with their grown stacks.
	maxIdleWorkers = 8
	// maxResponseBytes leaves room for the envelope, since an oversized message would end the link.
	maxResponseBytes = MaxMessageBytes - 1024
)

// unaryMethod is a registered method and its service.
type unaryMethod struct {
	service any
	handler grpc.MethodHandler
}

// multiplexer serves callProtocol. methods does not change once the server serves.
type multiplexer struct {
	methods     map[string]unaryMethod
	interceptor grpc.UnaryServerInterceptor
	dialNode    NodeDialer
}

// runningCall is a call that has been received and not answered. ctx lasts until a large reply is written, so
// that a handler can account for its memory.
type runningCall struct {
	*pb.MultiplexedCall
	ctx context.Context
}

// exchange is the server's side of one link.
type exchange struct {
	*multiplexer
	link *Link

	// calls hands a call to an idle worker.
	calls     chan runningCall
	idleCount atomic.Int32
	workers   sync.WaitGroup
	// largeReplyLock is held while the link has a reply of over maxInlineWriteBytes.
	largeReplyLock chan struct{}

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc
}

func (m *multiplexer) newExchange(link *Link) *exchange {
	return &exchange{
		multiplexer: m, link: link, calls: make(chan runningCall), largeReplyLock: make(chan struct{}, 1), cancels: map[uint64]context.CancelFunc{},
	}
}

// serveLink returns after all its handlers have. The end of the link cancels them.
func (m *multiplexer) serveLink(link *Link) {
	e := m.newExchange(link)
	link.ReceiveFrames(e.startCalls)
	close(e.calls)
	e.workers.Wait()
}

func (e *exchange) startCalls(messages [][]byte) error {
	for _, encoded := range messages {
		call := &pb.MultiplexedCall{}
		if err := call.UnmarshalVT(encoded); err != nil {
			return err
		}
		if call.Method == "" {
			e.cancelCall(call.Id)
			continue
		}
		running := e.registerCall(WithTokenCheck(e.link.ctx, call.TokenCheck), call)
		select {
		case e.calls <- running:
		default:
			e.workers.Go(func() { e.runWorker(running) })
		}
	}
	return nil
}

func (e *exchange) registerCall(ctx context.Context, call *pb.MultiplexedCall) runningCall {
	var cancel context.CancelFunc
	if call.TimeoutNanoseconds > 0 {
		ctx, cancel = context.WithTimeout(ctx, time.Duration(call.TimeoutNanoseconds))
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cancels[call.Id] = cancel
	return runningCall{call, ctx}
}

func (e *exchange) cancelCall(id uint64) {
	e.mutex.Lock()
	cancel := e.cancels[id]
	delete(e.cancels, id)
	e.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (e *exchange) runWorker(call runningCall) {
	for hasCall := true; hasCall; {
		e.answerCall(call)
		if hasCall = e.idleCount.Add(1) <= maxIdleWorkers; hasCall {
			call, hasCall = <-e.calls
		}
		e.idleCount.Add(-1)
	}
}

func (e *exchange) answerCall(call runningCall) {
	reply := &pb.MultiplexedReply{Id: call.Id}
	var err error
	if reply.Response, err = e.runHandler(call); err != nil {
		converted := apierror.Convert(err)
		reply.Error, reply.ErrorMessage = converted.EncodeFields(), converted.Detail
	}
	if !e.sendReply(call.ctx, reply) {
		e.link.Close() // The client does not read, and must not wait for this reply.
	}
	e.cancelCall(call.Id)
}

// sendReply queues one large reply at a time. So those cannot fill the queue, a small reply waits for at
// most one of them, and those of canceled calls are dropped.
func (e *exchange) sendReply(ctx context.Context, reply *pb.MultiplexedReply) (isLinkUsable bool) {
	if len(reply.Response) <= maxInlineWriteBytes {
		defer e.link.Flush()
		return e.link.QueueMessage(reply)
	}
	select {
	case e.largeReplyLock <- struct{}{}:
		defer func() { <-e.largeReplyLock }()
		return ctx.Err() != nil || e.link.writeLargeMessage(reply)
	case <-ctx.Done():
		return true
	}
}

func (m *multiplexer) runHandler(call runningCall) ([]byte, error) {
	if call.ForwardNodeId != 0 {
		return m.forwardCall(call)
	}
	method, found := m.methods[call.Method]
	if !found {
		return nil, apierror.New(apierror.Unavailable, "the server has no unary method %q", call.Method)
	}
	response, err := method.handler(method.service, call.ctx, func(request any) error { return request.(Message).UnmarshalVT(call.Request) }, m.interceptor)
	if err != nil {
		return nil, err
	}
	encoded, err := response.(Message).MarshalVT()
	if len(encoded) > maxResponseBytes {
		return nil, apierror.New(apierror.TooLarge, "the response of %s has %d bytes, the limit is %d", call.Method, len(encoded), maxResponseBytes)
	}
	return encoded, err
}
