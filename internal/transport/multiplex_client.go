package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	// maxMultiplexedRequestBytes keeps a large request from delaying the others of its stream.
	maxMultiplexedRequestBytes = 128 << 10
	// idleStreamTimeout ends an unused stream, which would otherwise keep its connection busy with keepalives.
	idleStreamTimeout = 5 * time.Second
)

var errStreamIdle = apierror.New(apierror.Unavailable, "the stream was closed for being idle")

// multiplexedConnection sends unary calls through pb.Multiplexer.
type multiplexedConnection struct {
	*grpc.ClientConn

	// mutex guards stream, and the fields that callStream marks.
	mutex  sync.Mutex
	stream *callStream // nil unless one is being opened or is open
}

// callStream is one gRPC stream and the calls that wait for a reply on it.
type callStream struct {
	// sendToken holds the stream while it is open and nobody is sending.
	sendToken chan pb.Multiplexer_ExchangeClient
	// ctx ends with the stream. Its cause is the error of all waiting calls.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// Guarded by multiplexedConnection.mutex.
	lastID  uint64
	waiting map[uint64]chan *pb.MultiplexedReply
}

// Invoke implements grpc.ClientConnInterface. It ignores metadata, and the one call that is writing
// to a peer that has stopped reading can outlast its ctx, until the keepalive ends the connection.
func (c *multiplexedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	typedRequest, isTyped := request.(message)
	if !isTyped || typedRequest.SizeVT() > maxMultiplexedRequestBytes {
		return c.ClientConn.Invoke(ctx, method, request, response, options...)
	}
	call := &pb.MultiplexedCall{Method: method}
	var err error
	if call.Request, err = typedRequest.MarshalVT(); err != nil {
		return err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutNanoseconds = int64(max(time.Until(deadline), 1))
	}
	stream, replies := c.registerCall(call)
	if err := stream.sendCall(ctx, call); err != nil {
		c.takeWaiter(stream, call.Id)
		return err
	}
	select {
	case reply, isOpen := <-replies:
		switch {
		case !isOpen:
			return context.Cause(stream.ctx)
		case reply.Error != nil:
			return &apierror.Error{Code: apierror.Code(reply.Error.Code), Detail: reply.ErrorMessage, LeaderNodeID: reply.Error.LeaderNodeId}
		}
		return response.(message).UnmarshalVT(reply.Response)
	case <-ctx.Done():
		if c.takeWaiter(stream, call.Id) != nil {
			// If the stream fails, the server cancels all its calls.
			go func() { _ = stream.sendCall(stream.ctx, &pb.MultiplexedCall{Id: call.Id}) }()
		}
		return ctx.Err()
	}
}

// registerCall gives call an ID. The channel is closed if the stream ends without a reply.
func (c *multiplexedConnection) registerCall(call *pb.MultiplexedCall) (*callStream, chan *pb.MultiplexedReply) {
	replies := make(chan *pb.MultiplexedReply, 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		c.stream = &callStream{sendToken: make(chan pb.Multiplexer_ExchangeClient, 1), waiting: map[uint64]chan *pb.MultiplexedReply{}}
		c.stream.ctx, c.stream.cancel = context.WithCancelCause(context.Background())
		go c.runStream(c.stream)
		go c.closeWhenIdle(c.stream)
	}
	c.stream.lastID++
	call.Id, c.stream.waiting[c.stream.lastID] = c.stream.lastID, replies
	return c.stream, replies
}

// takeWaiter returns nil if the call no longer waits.
func (c *multiplexedConnection) takeWaiter(stream *callStream, id uint64) chan *pb.MultiplexedReply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := stream.waiting[id]
	delete(stream.waiting, id)
	return replies
}

func (s *callStream) sendCall(ctx context.Context, call *pb.MultiplexedCall) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var client pb.Multiplexer_ExchangeClient
	select {
	case client = <-s.sendToken:
	default:
		select {
		case client = <-s.sendToken:
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// A failure ends the stream, and the receiving side learns its cause.
	_ = client.Send(call)
	s.sendToken <- client
	return nil
}

// runStream opens the stream, delivers its replies, and fails the remaining calls when it ends.
func (c *multiplexedConnection) runStream(stream *callStream) {
	client, err := pb.NewMultiplexerClient(c.ClientConn).Exchange(stream.ctx)
	if err == nil {
		stream.sendToken <- client
	}
	for err == nil {
		var reply *pb.MultiplexedReply
		if reply, err = client.Recv(); err == nil {
			if replies := c.takeWaiter(stream, reply.Id); replies != nil {
				replies <- reply
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endStreamLocked(stream, apierror.New(apierror.Unavailable, "%s", apierror.Convert(err).Detail))
}

func (c *multiplexedConnection) endStreamLocked(stream *callStream, cause error) {
	if c.stream == stream {
		c.stream = nil
	}
	stream.cancel(cause)
	for _, replies := range stream.waiting {
		close(replies)
	}
	clear(stream.waiting)
}

func (c *multiplexedConnection) closeWhenIdle(stream *callStream) {
	for previousID := uint64(0); ; {
		select {
		case <-time.After(idleStreamTimeout):
		case <-stream.ctx.Done():
			return
		}
		c.mutex.Lock()
		if stream.lastID == previousID && len(stream.waiting) == 0 {
			c.endStreamLocked(stream, errStreamIdle)
		}
		previousID = stream.lastID
		c.mutex.Unlock()
	}
}
