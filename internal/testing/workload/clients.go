package workload

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// runQueryClient sends one query after another until ctx ends. It uses only the immutable part of
// the event source.
func (r *trafficRun) runQueryClient(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		r.runScheduledQuery(random, r.events.queryTargets.drawOrg(random), r.recorder.GetTime())
	}
}

// startEditClients starts clients that each send one edit after another until ctx ends. Together
// they own the event source.
func (r *trafficRun) startEditClients(ctx context.Context) {
	var eventMutex sync.Mutex
	takeEvent := func() (*event, *rand.Rand) {
		eventMutex.Lock()
		defer eventMutex.Unlock()
		return r.edits.takeEvent(r.recorder.GetTime()), deriveRandom(r.events.random)
	}
	for range r.traffic.EditClientCount {
		r.tasks.Go(func() {
			for failureCount := 0; ctx.Err() == nil; {
				e, random := takeEvent()
				if r.runWrite(random, &r.edits, e, r.recorder.GetTime()) == history.OutcomeOK {
					failureCount = 0
				} else {
					failureCount++
					_ = ctxtime.Sleep(ctx, getBackoff(failureCount)) // The loop's condition sees a cancellation.
				}
			}
		})
	}
}
