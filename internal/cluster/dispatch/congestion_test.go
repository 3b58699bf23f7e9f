package dispatch

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// sendSlowRequests sends a read or a write of workDuration every 200 ms, each to another partition.
func (f *fixture) sendSlowRequests(requestCount int, workDuration time.Duration) {
	var requests sync.WaitGroup
	for index := range requestCount {
		time.Sleep(200 * time.Millisecond)
		requests.Go(func() {
			id := keyspace.PartitionID(index%partitionCount + 1)
			call := func(ctx context.Context, client pb.DataClient) (bool, error) {
				_, err := client.GetRevision(ctx, &pb.GetRevisionRequest{})
				ctxtime.TrySleep(ctx, workDuration)
				return true, err
			}
			var err error
			if index%3 == 0 {
				_, err = CallLeader(f.t.Context(), f.Dispatcher, id, transport.InteractiveTraffic, call)
			} else {
				_, err = CallAnyReplica(WithWaitLimit(f.t.Context(), func() bool { return true }), f.Dispatcher, id, call)
			}
			if err != nil {
				f.t.Error(err)
			}
		})
	}
	requests.Wait()
}

func TestWaitingForCongestedNodesAddsFewCalls(t *testing.T) {
	const requestCount = 300
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.nodes {
			node.roundTripDelay.Store(int64(2 * maxPromptDelay))
			node.roundTripStep.Store(int64(2 * maxPromptDelay))
		}
		f.sendSlowRequests(requestCount, 4*time.Second)
		var callCount int64
		for _, node := range f.nodes {
			callCount += node.callCount.Load() + node.describeCount.Load()
		}
		require.Less(t, callCount, int64(4*requestCount))
		require.True(t, f.IsCongested())
		// The budget is empty, and the leader must still be confirmed.
		result, err := f.callControl()
		require.NoError(t, err)
		require.True(t, result.Passed)
	})
}

// recordLateRoundTrips records growing round trips, which end interval apart.
func (f *fixture) recordLateRoundTrips(interval time.Duration) {
	for i := range time.Duration(maxCongestionLead) {
		time.Sleep(interval)
		f.congestion.recordRoundTrip(i * probeInterval)
	}
}

func TestEndedPauseCausesNoDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.recordLateRoundTrips(0)
		require.True(t, f.IsCongested())
		require.Zero(t, f.getCongestionDelay())
	})
}

func TestIdleTimeBetweenPausesAddsNoDelay(t *testing.T) {
	const pauseDuration = 300 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.congestion.recordRoundTrip(time.Millisecond)
		for range 2 {
			time.Sleep(time.Second + pauseDuration)
			for divisor := range time.Duration(minCongestionLead - 1) {
				f.congestion.recordRoundTrip(pauseDuration / (divisor + 1))
			}
		}
		require.Equal(t, 2*pauseDuration, f.getCongestionDelay())
	})
}

// timerCounter counts the timers of a call, each of which looks up its wait limit.
type timerCounter struct {
	context.Context
	timerCount int
}

func (c *timerCounter) Value(key any) any {
	if key == (waitLimitKey{}) {
		c.timerCount++
	}
	return c.Context.Value(key)
}

func TestCallsThatWaitForCongestedNodesSeldomWake(t *testing.T) {
	const workDuration = maxSampleAge
	for _, isRead := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for _, node := range f.nodes {
				node.roundTripDelay.Store(int64(2 * probeInterval))
			}
			f.recordLateRoundTrips(probeInterval)
			ctx := &timerCounter{Context: t.Context()}
			call := func(ctx context.Context, _ pb.DataClient) (bool, error) {
				return ctxtime.TrySleep(ctx, workDuration), nil
			}
			var err error
			if isRead {
				_, err = CallAnyReplica(ctx, f.Dispatcher, 1, call)
			} else {
				_, err = CallLeader(ctx, f.Dispatcher, 1, transport.InteractiveTraffic, call)
			}
			require.NoError(t, err)
			require.Equal(t, int(workDuration/maxCongestionDelay), ctx.timerCount)
		})
	}
}

func TestRoundTripFromBeforeASlowNetworkCausesNoDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.congestion.recordRoundTrip(time.Millisecond)
		time.Sleep(maxSampleAge + time.Millisecond)
		for range recentRoundTripCount - 1 {
			f.congestion.recordRoundTrip(300 * time.Millisecond)
		}
		require.True(t, f.IsCongested())
		require.Zero(t, f.getCongestionDelay())
	})
}

func TestCongestedNodeAnswersItsProbe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.nodes[1].roundTripDelay.Store(int64(2 * probeInterval))
		f.recordLateRoundTrips(probeInterval)
		f.measureRoundTrip(f.getMap().Nodes[0])
		require.False(t, f.getPeer(1).isSuspected())
	})
}

func TestSlowWorkSlowNetworksAndSilentNodesAreNoCongestion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.nodes {
			node.roundTripDelay.Store(int64(3 * maxPromptDelay))
		}
		f.sendSlowRequests(50, 4*time.Second)
		require.False(t, f.IsCongested())
		for _, node := range f.nodes {
			node.silent.Store(true)
		}
		_, err := f.callWrite()
		require.Error(t, err)
		require.False(t, f.IsCongested())
	})
}

func TestFailoverDoesNotWaitForProbesOrHedges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectReply(f.callWrite, 1)
		f.nodes[1].silent.Store(true)
		f.leader.Store(2)
		for f.suspectCalls.takeToken(maxCallBurst) || f.extraCalls.takeToken(maxRepetitionBurst) {
		}
		startTime := time.Now()
		f.expectReply(f.callWrite, 2)
		require.LessOrEqual(t, time.Since(startTime), 2*lookupInterval)
	})
}

func TestCongestedNodesWithoutLeaderGetFewRetries(t *testing.T) {
	const requestCount = 100
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.nodes {
			node.roundTripDelay.Store(int64(2 * maxPromptDelay))
			node.roundTripStep.Store(int64(2 * maxPromptDelay))
			node.refusal.Store(apierror.New(apierror.ReplicaNotReady, "not ready"))
		}
		f.leader.Store(0)
		for i := range time.Duration(maxCongestionLead) {
			f.congestion.recordRoundTrip(i * time.Second)
		}
		var requests sync.WaitGroup
		for range requestCount / 2 {
			requests.Go(func() { f.expectReply(f.callWrite, 2) })
			requests.Go(func() { _, _ = f.callRead() })
		}
		time.Sleep(CallTimeout / 2)
		require.Less(t, f.nodes[1].callCount.Load(), int64(2*requestCount))
		f.leader.Store(2)
		f.nodes[2].refusal.Store(nil)
		requests.Wait()
	})
}

func TestLateHedgesDoNotKeepANodeSuspected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var requests sync.WaitGroup
		requests.Go(func() { f.sendSlowRequests(200, 4*time.Second) })
		time.Sleep(30 * time.Second)
		f.suspectNode(f.getMap().Nodes[0])
		time.Sleep(2 * probeInterval)
		require.False(t, f.getPeer(1).isSuspected())
		requests.Wait()
	})
}

func TestCallsThatWaitForPromptNodesBackOff(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.leader.Store(0)
			for _, node := range f.nodes {
				node.refusal.Store(apierror.New(apierror.ReplicaNotReady, "not ready"))
			}
			call := f.callWrite
			if isRead {
				call = f.callRead
			}
			f.expectCode(call, apierror.Unavailable)
			require.Less(t, f.nodes[1].callCount.Load(), int64(CallTimeout/maxRetryDelay/2))
		})
	}
}

func TestPromptAnswerAdmitsCallsWithoutTokens(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectReply(f.callWrite, 1)
		f.nodes[1].silent.Store(true)
		f.leader.Store(2)
		// As after an outage, every node is suspected, and the calls to silent nodes have taken all tokens.
		f.suspectCalls.fullTime.Store(int64(time.Hour))
		f.extraCalls.fullTime.Store(int64(time.Hour))
		for _, node := range f.getMap().Nodes {
			f.suspectNode(node)
		}
		require.False(t, f.AdmitExtraCall())
		f.congestion.recordRoundTrip(time.Millisecond)
		require.True(t, f.AdmitExtraCall())
		f.expectReply(f.callWrite, 2)
		time.Sleep(probeInterval)
		require.False(t, f.getPeer(3).isSuspected())
	})
}
