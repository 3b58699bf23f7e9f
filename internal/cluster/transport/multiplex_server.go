package transport

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/workerpool"
)

// maxResponseBytes leaves room for the envelope, since an oversized message would end the link.
const maxResponseBytes = MaxMessageBytes - 1024

// unaryMethod is a registered method and its service.
type unaryMethod struct {
	service any
	handler grpc.MethodHandler
	// isInline means that the handler runs on the goroutine that reads its link.
	isInline bool
}

// multiplexer serves callProtocol. methods does not change once the server serves.
type multiplexer struct {
	methods     map[string]unaryMethod
	interceptor grpc.UnaryServerInterceptor
	dialNode    NodeDialer
	workers     *workerpool.Pool
	calls       callTable
}

// exchange is the server's side of one link.
type exchange struct {
	*multiplexer
	link     *Link
	handlers sync.WaitGroup
	// largeReplyLock is held while the link has a reply of over maxInlineWriteBytes.
	largeReplyLock chan struct{}
}

func (m *multiplexer) newExchange(link *Link) *exchange {
	return &exchange{multiplexer: m, link: link, largeReplyLock: make(chan struct{}, 1)}
}

// serveLink returns after all its handlers have. The end of the link cancels them.
func (m *multiplexer) serveLink(link *Link) {
	e := m.newExchange(link)
	defer e.handlers.Wait()
	defer e.calls.cancelCallsOf(link)
	link.ReceiveFrames(e.startCalls)
}

func (e *exchange) startCalls(messages [][]byte) error {
	hasReplies := false
	for _, encoded := range messages {
		call := &runningCall{}
		if err := call.UnmarshalVT(encoded); err != nil {
			return err
		}
		switch {
		case call.Method == "":
			e.calls.cancelCall(callKey{e.link, call.Id})
		case call.ForwardNodeId == 0 && e.methods[call.Method].isInline:
			call.Context, hasReplies = withChecks(e.link.ctx, &call.MultiplexedCall), true
			if !e.link.QueueMessage(e.buildReply(call)) {
				return errLinkClosed
			}
		default:
			e.calls.addCall(e.link, call)
			e.handlers.Add(1)
			e.workers.StartTask(func() { e.answerCall(call) })
		}
	}
	if hasReplies {
		e.link.Flush()
	}
	return nil
}

func (e *exchange) answerCall(call *runningCall) {
	defer e.handlers.Done()
	if !e.sendReply(call, e.buildReply(call)) {
		e.link.Close() // The client does not read, and must not wait for this reply.
	}
	e.calls.cancelCall(callKey{e.link, call.Id})
}

func (m *multiplexer) buildReply(call *runningCall) *pb.MultiplexedReply {
	reply := &pb.MultiplexedReply{Id: call.Id}
	var err error
	if reply.Response, err = m.runHandler(call); err != nil {
		converted := apierror.Convert(err)
		reply.Error, reply.ErrorMessage = converted.EncodeFields(), converted.Detail
	}
	return reply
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

func (m *multiplexer) runHandler(call *runningCall) ([]byte, error) {
	if call.ForwardNodeId != 0 {
		return m.forwardCall(call)
	}
	method, found := m.methods[call.Method]
	if !found {
		return nil, apierror.New(apierror.Unavailable, "the server has no unary method %q", call.Method)
	}
	response, err := method.handler(method.service, call, func(request any) error { return request.(Message).UnmarshalVT(call.Request) }, m.interceptor)
	if err != nil {
		return nil, err
	}
	encoded, err := response.(Message).MarshalVT()
	if len(encoded) > maxResponseBytes {
		return nil, apierror.New(apierror.TooLarge, "the response of %s has %d bytes, the limit is %d", call.Method, len(encoded), maxResponseBytes)
	}
	return encoded, err
}
