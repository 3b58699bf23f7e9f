package router

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestInferredSequenceExcludesCommandsDuringItsOwnCall(t *testing.T) {
	for name, c := range map[string]struct {
		requestDelay, replyDelay time.Duration
		isPersistent             bool
		expected                 uint64
	}{
		"lost request":  {time.Second, 0, false, 2},
		"lost reply":    {0, time.Second, false, 2},
		"slow requests": {time.Second, 0, true, 2},
		"slow replies":  {0, time.Second, true, 1},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			arrivalTime := time.Now()
			actual, err := inferSequence(arrivalTime, func() (*pb.GetSequenceResponse, error) {
				age, reply := time.Since(arrivalTime), &pb.GetSequenceResponse{}
				time.Sleep(c.requestDelay)
				for _, offset := range []time.Duration{300 * time.Millisecond, -100 * time.Millisecond, -time.Minute} {
					if recordAge := time.Since(arrivalTime.Add(offset)); recordAge >= age {
						reply.Sequence, reply.AgeNanoseconds = reply.Sequence+1, append(reply.AgeNanoseconds, int64(recordAge))
					}
				}
				if time.Sleep(c.replyDelay); !c.isPersistent {
					c.requestDelay, c.replyDelay = 0, 0
				}
				return reply, nil
			})
			require.NoError(t, err)
			require.Equal(t, c.expected, actual, name)
		})
	}
}

// sequenceClient answers a rollback with its attempt_sequence.
type sequenceClient struct {
	pb.ControlClient
	sequence uint64
}

func (c sequenceClient) GetSequence(context.Context, *pb.GetSequenceRequest, ...grpc.CallOption) (*pb.GetSequenceResponse, error) {
	return &pb.GetSequenceResponse{Sequence: c.sequence}, nil
}

func (sequenceClient) Rollback(_ context.Context, request *pb.RollbackRequest, _ ...grpc.CallOption) (*pb.RouteInfo, error) {
	return &pb.RouteInfo{Sequence: request.GetAttemptSequence()}, nil
}

func TestEachRollbackAttemptHasTheCurrentSequence(t *testing.T) {
	request := &pb.RollbackRequest{From: "g2"}
	for _, expected := range []uint64{3, 4} {
		reply, err := sendRollbackAttempt(sequenceClient{sequence: expected}, t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, reply.Sequence)
	}
}
