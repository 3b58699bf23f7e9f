package routerspeed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOnlyAMinorityOfStallingRoutersFailsTheCheck(t *testing.T) {
	const routerCount = 4
	fakeclock.RunTest(t, func(t *testing.T) {
		var stallingCount atomic.Int64
		var isNodeDown atomic.Bool
		registry, monitors := NewRegistry(), make([]*Monitor, routerCount)
		for index := range monitors {
			monitors[index] = NewMonitor(func(ctx context.Context, request *pb.StallShareRequest) (*pb.StallShareResponse, error) {
				if isNodeDown.Load() {
					return nil, context.DeadlineExceeded
				}
				return registry.ExchangeStallShare(ctx, request)
			})
			go monitors[index].runWithSleep(t.Context(), func(ctx context.Context, duration time.Duration) bool {
				if int64(index) < stallingCount.Load() {
					duration += 3 * toleratedLateness
				}
				return ctxtime.TrySleep(ctx, duration)
			})
			require.NoError(t, monitors[index].CheckSpeed())
		}
		for _, step := range []struct {
			stallingCount, expectedSlowCount int
			isNodeDown                       bool
		}{{0, 0, false}, {1, 1, false}, {2, 2, false}, {2, 0, true}, {3, 0, false}, {4, 0, false}, {1, 1, false}, {0, 0, false}} {
			stallingCount.Store(int64(step.stallingCount))
			isNodeDown.Store(step.isNodeDown)
			time.Sleep(reportLifetime + measurementPeriod)
			for index, monitor := range monitors {
				require.Equal(t, index < step.expectedSlowCount, monitor.CheckSpeed() != nil, "router %d in %+v", index, step)
			}
		}
	})
}

func TestRouterThatTakesOverTheLoadPassesUntilTheOtherIsBack(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		registry := NewRegistry()
		failsCheck := func(routerID uint64, stallShare float64) bool {
			response, err := registry.ExchangeStallShare(t.Context(), &pb.StallShareRequest{RouterId: routerID, StallShare: stallShare})
			require.NoError(t, err)
			return isSlow(stallShare, response.MedianStallShare)
		}
		require.False(t, failsCheck(2, 0))
		require.True(t, failsCheck(1, 0.2))
		require.False(t, failsCheck(2, 0.9))
		for elapsed := time.Duration(0); elapsed <= 2*reportLifetime; elapsed += measurementPeriod {
			require.False(t, failsCheck(1, 0))
			require.Equal(t, elapsed > reportLifetime, failsCheck(2, 0.9), elapsed)
			time.Sleep(measurementPeriod)
		}
	})
}
