package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// probeOrgCount organizations outside the corpus spread the probe over the partitions.
const probeOrgCount = 256

// A probe beyond maxProbesInFlight counts as failed, which leaves the process open files for its other work.
const maxProbesInFlight = 8192

var errTooManyProbes = errors.New("too many probes are in flight")

// RevocationFigures describes the revocations of a probe.
type RevocationFigures struct {
	history.Latency
	FailedCount int `json:"failed_count"`
}

// startRevocationProbe sends membership removals, open-loop, until stop returns their figures.
// The workload's own traffic cannot do this, because it starts from a loaded corpus.
func startRevocationProbe(ctx context.Context, api *client.Client, ratePerSecond float64) (stop func() RevocationFigures) {
	return startProbe(ctx, ratePerSecond, func(number int64) error {
		_, err := api.RemoveMember(ctx, getProbeOrg(number), "agents", "user:probe", number)
		return err
	})
}

func getProbeOrg(number int64) string {
	return fmt.Sprintf("revocation-probe-%d", number%probeOrgCount)
}

// startProbe calls revoke, open-loop, until stop returns the figures.
func startProbe(ctx context.Context, ratePerSecond float64, revoke func(number int64) error) (stop func() RevocationFigures) {
	var mutex sync.Mutex // protects latencies and failedCount
	var latencies []time.Duration
	var failedCount int
	var inFlightCount atomic.Int64
	var requests sync.WaitGroup
	scheduling, stopScheduling := context.WithCancel(ctx)
	requests.Go(func() {
		start, startedCount := time.Now(), int64(0)
		for offset := range workload.ScheduleArrivals(scheduling, ratePerSecond, nil) {
			startedCount++
			number := startedCount
			requests.Go(func() {
				err := errTooManyProbes
				if inFlightCount.Add(1) <= maxProbesInFlight {
					err = revoke(number)
				}
				inFlightCount.Add(-1)
				latency := time.Since(start) - offset
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, latency)
				if err != nil {
					failedCount++
				}
			})
		}
	})
	return func() RevocationFigures {
		stopScheduling()
		requests.Wait()
		return RevocationFigures{history.SummarizeDurations(latencies), failedCount}
	}
}
