package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	// maxIdleWorkers is the number of goroutines that a stream keeps, with their grown stacks.
	maxIdleWorkers = 8
	// maxResponseBytes leaves room for the envelope, since an oversized message would end the stream.
	maxResponseBytes = MaxMessageBytes - 1024
)

// unaryMethod is a registered method and its service.
type unaryMethod struct {
	service any
	handler grpc.MethodHandler
}

// multiplexer implements pb.MultiplexerServer. methods does not change once the server serves.
type multiplexer struct {
	pb.UnimplementedMultiplexerServer
	methods     map[string]unaryMethod
	interceptor grpc.UnaryServerInterceptor
}

// runningCall is a call that has been received and not answered.
type runningCall struct {
	*pb.MultiplexedCall
	ctx context.Context
}

// exchange is the server's side of one stream.
type exchange struct {
	*multiplexer
	stream    pb.Multiplexer_ExchangeServer
	sendMutex sync.Mutex

	// calls hands a call to an idle worker.
	calls     chan runningCall
	idleCount atomic.Int32

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc
}

// Exchange implements pb.MultiplexerServer. It returns after all its handlers have.
func (m *multiplexer) Exchange(stream pb.Multiplexer_ExchangeServer) error {
	e := &exchange{multiplexer: m, stream: stream, calls: make(chan runningCall), cancels: map[uint64]context.CancelFunc{}}
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(e.calls)
	ctx, cancelAll := context.WithCancel(stream.Context())
	defer cancelAll()
	for {
		call, err := stream.Recv()
		if err != nil {
			return err
		}
		if call.Method == "" {
			e.cancelCall(call.Id)
			continue
		}
		running := e.registerCall(ctx, call)
		select {
		case e.calls <- running:
		default:
			workers.Go(func() { e.runWorker(running) })
		}
	}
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
		reply.Error, reply.ErrorMessage = &pb.ErrorDetail{Code: string(converted.Code), LeaderNodeId: converted.LeaderNodeID}, converted.Detail
	}
	e.cancelCall(call.Id)
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	// A failure ends the stream, which Exchange reports.
	_ = e.stream.Send(reply)
}

func (m *multiplexer) runHandler(call runningCall) ([]byte, error) {
	method, found := m.methods[call.Method]
	if !found {
		return nil, apierror.New(apierror.Unavailable, "the server has no unary method %q", call.Method)
	}
	response, err := method.handler(method.service, call.ctx, func(request any) error { return request.(message).UnmarshalVT(call.Request) }, m.interceptor)
	if err != nil {
		return nil, err
	}
	encoded, err := response.(message).MarshalVT()
	if len(encoded) > maxResponseBytes {
		return nil, apierror.New(apierror.Unavailable, "the response of %s has %d bytes, the limit is %d", call.Method, len(encoded), maxResponseBytes)
	}
	return encoded, err
}
