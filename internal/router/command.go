package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	requestIDBytes = 16
	// inferSequence starts no third call after sequenceReadTimeout.
	maxSequenceReadCount, sequenceReadTimeout = 8, time.Second
)

// callCommand is callControl for a request that changes a generation, the route or a drain. It stores the identity
// that all attempts share in *identity, which is a field of request.
func callCommand[Request, Reply any](ctx context.Context, s *server, x *exchange,
	method func(pb.ControlClient, context.Context, *Request, ...grpc.CallOption) (*Reply, error), request *Request, identity **pb.CommandIdentity,
) (*Reply, error) {
	sequence, err := s.resolveSequence(ctx, x)
	if err != nil {
		return nil, err
	}
	*identity = &pb.CommandIdentity{RequestId: computeRequestID(x), Sequence: sequence}
	var attemptCount atomic.Int64
	reply, err := callControl(ctx, s, func(client pb.ControlClient, ctx context.Context, request *Request, _ ...grpc.CallOption) (*Reply, error) {
		attemptCount.Add(1)
		reply, err := method(client, ctx, request)
		if apierror.HasCode(err, apierror.NotLeader) {
			attemptCount.Add(-1)
		}
		return reply, err
	}, request)
	// If another attempt may have been applied, the code stays internal and becomes a 503.
	if apierror.HasCode(err, apierror.CommandExpired) && attemptCount.Load() == 1 {
		return nil, &apierror.Error{Code: apierror.EpochConflict, Detail: apierror.Convert(err).Detail}
	}
	return reply, err
}

// computeRequestID covers the request's content, so that a client's reused ID cannot suppress another request.
// It omits the name of a node, because a drain that was started by address is polled by ID.
func computeRequestID(x *exchange) []byte {
	name := x.name
	if x.endpoint.pattern == drainPattern {
		name = ""
	}
	clientID := cmp.Or(x.request.Header.Get(api.RequestIDHeader), rand.Text())
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s %s %q %q %s", clientID, x.endpoint.method, x.endpoint.pattern, name, x.query.Encode(), x.body))
	return digest[:requestIDBytes]
}

func (x *exchange) setSequence(sequence uint64) {
	x.writer.Header().Set(api.SequenceHeader, strconv.FormatUint(sequence, 10))
}

func parseSequence(subject, text string) (uint64, error) {
	sequence, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newInvalidError("%s is %.40q, expected the %s of a response of GET /v1/route", subject, text, api.SequenceHeader)
	}
	return sequence, nil
}

// resolveSequence returns the client's sequence, or else the one at the time when the request reached this machine.
func (s *server) resolveSequence(ctx context.Context, x *exchange) (uint64, error) {
	if text := x.request.Header.Get(api.SequenceHeader); text != "" {
		return parseSequence("the header "+api.SequenceHeader, text)
	}
	arrivalTime := x.getArrivalTime()
	return inferSequence(arrivalTime, func() (*pb.GetSequenceResponse, error) {
		return callControl(ctx, s, func(client pb.ControlClient, ctx context.Context, _ *struct{}, _ ...grpc.CallOption) (*pb.GetSequenceResponse, error) {
			return client.GetSequence(ctx, &pb.GetSequenceRequest{AgeNanoseconds: int64(time.Since(arrivalTime))})
		}, nil)
	})
}

// inferSequence returns the sequence at arrivalTime. The transit times of a call are unknown, so its reply only bounds that
// sequence. Further calls narrow the bounds, and the lower one is safe but can refuse a request that has no conflict.
func inferSequence(arrivalTime time.Time, readSequence func() (*pb.GetSequenceResponse, error)) (lowerBound uint64, _ error) {
	upperBound, start := uint64(math.MaxUint64), time.Now()
	for readCount := 0; lowerBound < upperBound && readCount < maxSequenceReadCount && (readCount < 2 || time.Since(start) < sequenceReadTimeout); readCount++ {
		reply, err := readSequence()
		if err != nil {
			return 0, err
		}
		minAge := int64(time.Since(arrivalTime) - maxKernelTick)
		// A negative age is from the clock of another controller.
		laterCount := slices.IndexFunc(reply.AgeNanoseconds, func(age int64) bool { return age >= minAge || age < 0 })
		if laterCount < 0 {
			laterCount = len(reply.AgeNanoseconds) + 1 // A discarded record may be later too.
		}
		lowerBound, upperBound = max(lowerBound, reply.Sequence-min(reply.Sequence, uint64(laterCount))), min(upperBound, reply.Sequence)
	}
	return min(lowerBound, upperBound), nil
}
