package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/history"
)

// probeOrgCount organizations outside the corpus spread the probe over the partitions.
const probeOrgCount = 256

// RevocationFigures describes the membership removals that were sent during the bulk load.
type RevocationFigures struct {
	history.Latency
	FailedCount int `json:"failed_count"`
}

// startRevocationProbe sends membership removals, open-loop, until stop returns their figures.
// The workload's own traffic cannot do this, because it starts from a loaded corpus.
func startRevocationProbe(ctx context.Context, api *client.Client, ratePerSecond float64) (stop func() RevocationFigures) {
	var mutex sync.Mutex // protects latencies and failedCount
	var latencies []time.Duration
	var failedCount int
	var requests sync.WaitGroup
	scheduling, stopScheduling := context.WithCancel(ctx)
	requests.Go(func() {
		start := time.Now()
		for number := int64(1); ; number++ {
			scheduled := start.Add(time.Duration(float64(number-1) / ratePerSecond * float64(time.Second)))
			if sleepFor(scheduling, time.Until(scheduled)) != nil {
				return
			}
			requests.Go(func() {
				_, err := api.RemoveMember(ctx, fmt.Sprintf("revocation-probe-%d", number%probeOrgCount), "agents", "user:probe", number)
				latency := time.Since(scheduled)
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
