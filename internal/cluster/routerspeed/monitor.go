package routerspeed

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	// A timer of sampleInterval that fires more than toleratedLateness late has met a stall.
	sampleInterval    = 10 * time.Millisecond
	toleratedLateness = 10 * time.Millisecond
	measurementPeriod = time.Second
	// A Monitor measures for activePeriodCount periods after each check. Without a load balancer it costs nothing.
	activePeriodCount = 60
	// A router is slow if its stall share exceeds both minSlowShare and slowShareFactor times the median.
	minSlowShare    = 0.1
	slowShareFactor = 3
)

// ExchangeFunc calls pb.RouterSpeedServer on the node that the other routers call.
type ExchangeFunc func(context.Context, *pb.StallShareRequest) (*pb.StallShareResponse, error)

// NewControlExchange returns an ExchangeFunc for the first replica of the control group. Two registries could each fail half of the routers.
func NewControlExchange(dispatcher *dispatch.Dispatcher) ExchangeFunc {
	return func(ctx context.Context, request *pb.StallShareRequest) (*pb.StallShareResponse, error) {
		return dispatch.CallFirstReplica(ctx, dispatcher, clustermap.ControlGroupID,
			func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.StallShareResponse, error) {
				return pb.NewRouterSpeedClient(connection).ExchangeStallShare(ctx, request)
			})
	}
}

// Monitor measures the stalls of one router. It is safe for concurrent use.
type Monitor struct {
	exchange ExchangeFunc
	// checks has the capacity 1, and holds a value after a call of CheckSpeed.
	checks chan struct{}
	last   atomic.Pointer[comparison]
}

type comparison struct {
	report
	medianStallShare float64
}

// NewMonitor returns a Monitor that passes every check until Run is called.
func NewMonitor(exchange ExchangeFunc) *Monitor {
	return &Monitor{exchange: exchange, checks: make(chan struct{}, 1)}
}

func isSlow(stallShare, medianStallShare float64) bool {
	return stallShare > max(minSlowShare, slowShareFactor*medianStallShare)
}

// CheckSpeed fails with Unavailable while the router is slow. It passes without a recent comparison.
func (m *Monitor) CheckSpeed() error {
	select {
	case m.checks <- struct{}{}:
	default:
	}
	last := m.last.Load()
	if last == nil || time.Since(last.receiveTime) > reportLifetime || !isSlow(last.stallShare, last.medianStallShare) {
		return nil
	}
	return apierror.New(apierror.Unavailable, "the router stalls for %.0f%% of the time, and the median router for %.0f%%", 100*last.stallShare, 100*last.medianStallShare)
}

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) { m.runWithSleep(ctx, ctxtime.TrySleep) }

type sleepFunc func(context.Context, time.Duration) bool

func (m *Monitor) runWithSleep(ctx context.Context, sleep sleepFunc) {
	routerID, stallShare := rand.Uint64(), 0.0
	for remainingCount := 0; ctx.Err() == nil; remainingCount-- {
		if remainingCount == 0 || len(m.checks) > 0 {
			select {
			case <-m.checks:
				remainingCount = activePeriodCount
			case <-ctx.Done():
				return
			}
		}
		stallShare = (stallShare + measureStallShare(ctx, sleep)) / 2
		if reply, err := m.exchange(ctx, &pb.StallShareRequest{RouterId: routerID, StallShare: stallShare}); err == nil {
			m.last.Store(&comparison{report{stallShare, time.Now()}, reply.MedianStallShare})
		}
	}
}

func measureStallShare(ctx context.Context, sleep sleepFunc) float64 {
	var elapsed, stalled time.Duration
	for start := time.Now(); elapsed < measurementPeriod && sleep(ctx, sampleInterval); {
		sampleDuration := time.Since(start) - elapsed
		if elapsed += sampleDuration; sampleDuration > sampleInterval+toleratedLateness {
			stalled += sampleDuration - sampleInterval
		}
	}
	return float64(stalled) / float64(max(elapsed, measurementPeriod))
}
