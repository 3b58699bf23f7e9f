package dispatch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestWaitLimitEndsOnlyCallsToLeaderlessGroup(t *testing.T) {
	call := func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
		return client.Append(ctx, &pb.AppendRequest{})
	}
	for _, test := range []struct{ hasLeader, isSilent, mayWait bool }{{}, {isSilent: true}, {hasLeader: true}, {mayWait: true}} {
		for _, isRead := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if !test.hasLeader {
					f.leader.Store(0)
				}
				for _, node := range f.nodes {
					node.silent.Store(test.isSilent)
					node.refusal.Store(apierror.New(apierror.ReplicaNotReady, "not ready"))
				}
				ctx, startTime := WithWaitLimit(t.Context(), func() bool { return test.mayWait }), time.Now()
				var err error
				if isRead {
					_, err = CallAnyReplica(ctx, f.Dispatcher, 1, call)
				} else {
					_, err = CallLeader(ctx, f.Dispatcher, 1, transport.BulkTraffic, call)
				}
				require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
				require.Equal(t, test.hasLeader || test.mayWait, time.Since(startTime) >= CallTimeout, "%+v, isRead=%t: %v", test, isRead, err)
			})
		}
	}
}

func TestLeaderlessDeadlineEndsOnlyCallsToGroupThatReportsNoLeader(t *testing.T) {
	const deadlineDelay = 3 * time.Second
	call := func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
		return client.Append(ctx, &pb.AppendRequest{})
	}
	for _, test := range []struct {
		hasLeader        bool
		silentCount      uint64
		expectedDuration time.Duration
	}{{false, 0, deadlineDelay}, {false, 2, deadlineDelay}, {false, 3, CallTimeout}, {true, 0, CallTimeout}} {
		for _, isRead := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if !test.hasLeader {
					f.leader.Store(0)
				}
				for id, node := range f.nodes {
					node.silent.Store(id <= test.silentCount)
					node.refusal.Store(apierror.New(apierror.ReplicaNotReady, "not ready"))
				}
				startTime := time.Now()
				ctx := WithLeaderlessDeadline(t.Context(), startTime.Add(deadlineDelay))
				var err error
				if isRead {
					_, err = CallAnyReplica(ctx, f.Dispatcher, 1, call)
				} else {
					_, err = CallLeader(ctx, f.Dispatcher, 1, transport.BulkTraffic, call)
				}
				require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
				require.WithinRange(t, time.Now(), startTime.Add(test.expectedDuration), startTime.Add(test.expectedDuration+time.Second), "%+v, isRead=%t: %v", test, isRead, err)
			})
		}
	}
}

func TestLeaderlessDeadlineEndsCallToGroupWhoseLeaderIsSilent(t *testing.T) {
	const deadlineDelay = 4 * time.Second
	for _, test := range []struct {
		silentIDs        []uint64
		expectedDuration time.Duration
	}{{[]uint64{1}, deadlineDelay}, {[]uint64{1, 2}, deadlineDelay}, {[]uint64{2}, CallTimeout}, {[]uint64{1, 2, 3}, CallTimeout}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.leader.Store(1)
			for id, node := range f.nodes {
				node.silent.Store(slices.Contains(test.silentIDs, id))
				node.refusal.Store(apierror.New(apierror.ReplicaNotReady, "not ready"))
			}
			startTime := time.Now()
			ctx := WithLeaderlessDeadline(t.Context(), startTime.Add(deadlineDelay))
			_, err := CallAnyReplica(ctx, f.Dispatcher, 1, func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
				return client.Append(ctx, &pb.AppendRequest{})
			})
			require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
			require.WithinRange(t, time.Now(), startTime.Add(test.expectedDuration), startTime.Add(test.expectedDuration+time.Second), "%+v: %v", test, err)
		})
	}
}

// Hedges overlap these attempts, so no single round over the replicas has three refusals.
func TestSlowRefusalsOfAllReplicasAreOverloaded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := CallAnyReplica(t.Context(), f.Dispatcher, 1, func(ctx context.Context, _ pb.DataClient) (any, error) {
			ctxtime.TrySleep(ctx, 250*time.Millisecond)
			return nil, apierror.New(apierror.Overloaded, "no slot")
		})
		require.True(t, apierror.HasCode(err, apierror.Overloaded), err)
	})
}
