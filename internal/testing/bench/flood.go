package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// floodStream is one kind of request of a flood. Its requests are not recorded in the history, and
// it writes only to organizations outside the corpus.
type floodStream struct {
	name string
	// clientCount closed-loop clients saturate the cluster.
	clientCount int
	// maxInFlight bounds the memory of the load generator. It exceeds what the routers admit.
	maxInFlight int
	// prepare, unless it is nil, runs before the first request.
	prepare func(context.Context) error
	// send returns the share of the request that was served. number is never repeated.
	send       func(ctx context.Context, number int64) float64
	lastNumber atomic.Int64
}

// StreamFigures are the rates of one stream, in requests a second.
type StreamFigures struct {
	Name string `json:"name"`
	// Capacity is what closed-loop clients were served.
	Capacity float64 `json:"capacity"`
	Offered  float64 `json:"offered"`
	// Sent is below Offered if the load generator reached its limit of requests in flight.
	Sent   float64 `json:"sent"`
	Served float64 `json:"served"`
}

// streamTally counts the requests of one period.
type streamTally struct {
	mutex                  sync.Mutex
	sentCount, servedCount float64
}

func (s *floodStream) sendRequest(ctx context.Context, tally *streamTally) (servedShare float64) {
	servedShare = s.send(ctx, s.lastNumber.Add(1))
	tally.mutex.Lock()
	defer tally.mutex.Unlock()
	tally.sentCount++
	tally.servedCount += servedShare
	return servedShare
}

// measureCapacity returns the requests a second that closed-loop clients are served.
func (s *floodStream) measureCapacity(ctx context.Context, duration time.Duration) float64 {
	var tally streamTally
	var clients sync.WaitGroup
	start := time.Now()
	for range s.clientCount {
		clients.Go(func() {
			for ctx.Err() == nil && time.Since(start) < duration {
				if s.sendRequest(ctx, &tally) == 0 {
					_ = ctxtime.Sleep(ctx, pollInterval) // The loop's condition notices a cancellation.
				}
			}
		})
	}
	clients.Wait()
	return tally.servedCount / time.Since(start).Seconds()
}

// offerLoad sends figures.Offered requests a second for duration, open-loop, and fills in the rest
// of figures once they have ended.
func (s *floodStream) offerLoad(ctx context.Context, duration time.Duration, figures *StreamFigures) {
	var tally streamTally
	var requests sync.WaitGroup
	slots := make(chan struct{}, s.maxInFlight)
	start := time.Now()
	arrivals, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for range workload.ScheduleArrivals(arrivals, figures.Offered, nil) {
		select {
		case slots <- struct{}{}:
			requests.Go(func() {
				s.sendRequest(ctx, &tally)
				<-slots
			})
		default:
		}
	}
	requests.Wait()
	figures.Sent, figures.Served = tally.sentCount/duration.Seconds(), tally.servedCount/max(duration, time.Since(start)).Seconds()
}
