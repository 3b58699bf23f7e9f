package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestProfileHasFailedCanceledAndAnsweredCalls(t *testing.T) {
	for clockOffset, expectedRequestMS := range map[time.Duration]float64{0: 2, time.Hour: 5, -time.Hour: 0} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var trace Trace
			var attemptCount atomic.Int64
			start := time.Now()
			_, err := CallReplicas(t.Context(), f.Dispatcher, Read[int]{Targets: []Target{{PartitionID: 7, NodeID: 2}}, Trace: trace.AddRound("round")}, func(ctx context.Context, _ Attempt) (Batch[int], error) {
				time.Sleep(2 * time.Millisecond)
				switch attemptCount.Add(1) {
				case 1:
					return Batch[int]{}, apierror.New(apierror.Overloaded, "")
				case 2:
					<-ctx.Done()
					return Batch[int]{}, ctx.Err()
				}
				timings := &pb.CallTimings{StartTime: time.Now().Add(clockOffset).UnixNano(), Duration: 20e6,
					Partitions: []*pb.PartitionTimings{{VoterNodeId: 2, Barrier: 1e6, Index: 2e6, Queue: 3e6, Run: 4e6, Confirmation: 5e6}}}
				time.Sleep(23 * time.Millisecond)
				return Batch[int]{Replies: []int{1}, Node: &pb.NodeReport{Timings: timings}}, nil
			})
			require.NoError(t, err)
			profile := trace.BuildProfile(start, f.getMap())
			first, _ := f.getMap().FindNode(2)
			calls, partitions := profile.Rounds[0].Calls, []api.PartitionProfile{{ID: 7}}
			require.Equal(t, &api.SearchProfile{TotalMS: 87, Rounds: []api.RoundProfile{{Name: "round", DurationMS: 87, Calls: []api.CallProfile{
				{Node: first.Address, Outcome: api.CallFailed, Error: api.CodeOverloaded, DurationMS: 2, Partitions: partitions},
				{Node: calls[1].Node, Outcome: api.CallCanceled, StartMS: 2, DurationMS: 85, Partitions: partitions},
				{Node: calls[2].Node, Outcome: api.CallAnswered, IsHedge: true, StartMS: 62, DurationMS: 25, RequestMS: expectedRequestMS, NodeMS: 20, ReplyMS: 5 - expectedRequestMS,
					Partitions: []api.PartitionProfile{{ID: 7, Voter: first.Address, BarrierMS: 1, IndexMS: 2, QueueMS: 3, RunMS: 4, ConfirmationMS: 5}}},
			}}}}, profile)
		})
	}
}

func TestProfileOfManyCallsIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var trace Trace
		for range maxTracedAttempts + 3 {
			_, err := CallReplicas(t.Context(), f.Dispatcher, Read[int]{Targets: []Target{{PartitionID: 1}}, Trace: trace.AddRound("round")}, func(context.Context, Attempt) (Batch[int], error) {
				return Batch[int]{Replies: []int{1}}, nil
			})
			require.NoError(t, err)
		}
		profile := trace.BuildProfile(time.Now(), f.getMap())
		require.Len(t, profile.Rounds, maxTracedAttempts)
		require.Equal(t, 3, profile.OmittedCallCount)
	})
}
