package dispatch

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// callLongSearch stands for a search on which every hedge expires. onAttempt runs in each attempt that is not a hedge.
func (f *fixture) callLongSearch(onAttempt func(ctx context.Context, nodeID uint64) error) (hedgeCount int64) {
	f.t.Helper()
	var count atomic.Int64
	targets := []Target{{PartitionID: 1}}
	_, err := CallReplicas(f.t.Context(), f.Dispatcher, Read[int]{Targets: targets}, func(ctx context.Context, attempt Attempt) (Batch[int], error) {
		if attempt.IsHedge {
			count.Add(1)
			return Batch[int]{}, apierror.New(apierror.HedgeExpired, "")
		}
		reply, err := pb.NewDataClient(attempt.Connection).GetRevision(ctx, &pb.GetRevisionRequest{})
		return Batch[int]{Replies: []int{0}}, cmp.Or(err, onAttempt(ctx, reply.GetConfigurationRevision()))
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return count.Load()
}

func TestLongSearchRunsOnOneLiveNode(t *testing.T) {
	var attemptCount atomic.Int64
	hedgeCount := startFixture(t).callLongSearch(func(context.Context, uint64) error {
		attemptCount.Add(1)
		time.Sleep(3 * lateHedgeDelay)
		return nil
	})
	if attemptCount.Load() != 1 || hedgeCount == 0 || hedgeCount > 2 {
		t.Errorf("attemptCount=%d, hedgeCount=%d, expected one attempt, and a hedge on one or both other nodes", attemptCount.Load(), hedgeCount)
	}
}

func TestLongSearchLeavesPausedNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isPaused atomic.Bool
		f.callLongSearch(func(ctx context.Context, nodeID uint64) error {
			if !isPaused.Swap(true) {
				f.nodes[nodeID].silent.Store(true)
				<-ctx.Done()
			}
			return ctx.Err()
		})
	})
}

func TestHedgesShareCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		targets := listAllTargets()[:4]
		_, err := CallReplicas(t.Context(), f.Dispatcher, Read[int]{Targets: targets}, func(ctx context.Context, attempt Attempt) (Batch[int], error) {
			if !attempt.IsHedge {
				<-ctx.Done()
			} else if len(attempt.Indexes) == 1 {
				t.Errorf("a hedge reads only the target %d", attempt.Indexes[0])
			}
			return Batch[int]{Replies: attempt.Indexes}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestQuickHedgesDoNotExhaustTheCredit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 2 * balance.MaxRepetitionBurst {
			start := time.Now()
			_, err := CallReplicas(t.Context(), f.Dispatcher, Read[int]{Targets: listAllTargets()[:1]}, func(ctx context.Context, a Attempt) (Batch[int], error) {
				if !a.IsHedge {
					<-ctx.Done()
				}
				return Batch[int]{Replies: []int{0}}, ctx.Err()
			})
			if err != nil || time.Since(start) > balance.InitialHedgeDelay {
				t.Fatalf("error = %v after %s, expected a reply within %s", err, time.Since(start), balance.InitialHedgeDelay)
			}
		}
	})
}
