package batching

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestClockRunsEveryTaskAndDelaysOnlyOnRequest(t *testing.T) {
	clock, err := NewClock()
	if err != nil {
		t.Fatal(err)
	}
	countDelayedTasks := func(interval time.Duration) int64 {
		var delayedCount atomic.Int64
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for range 200 {
					done := make(chan struct{}, 1)
					clock.RequestInterval(interval)
					clock.ScheduleTask(func() { done <- struct{}{} })
					delayedCount.Add(int64(1 - len(done)))
					<-done
				}
			})
		}
		callers.Wait()
		return delayedCount.Load()
	}
	for _, interval := range []time.Duration{0, 200 * time.Microsecond, 0} {
		time.Sleep(2 * requestLifetime)
		if count := countDelayedTasks(interval); count > 0 != (interval > 0) {
			t.Errorf("%d tasks were delayed at an interval of %s", count, interval)
		}
	}
	if err := clock.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestPolicyBatchesOnlyFrequentIndependentCalls(t *testing.T) {
	for name, scenario := range map[string]struct {
		gap, batchedGap    time.Duration
		minShare, maxShare float64
	}{
		"rare calls":  {2 * time.Millisecond, 2 * time.Millisecond, 0, 0},
		"open loop":   {400 * time.Microsecond, 400 * time.Microsecond, 0.95, 1},
		"closed loop": {100 * time.Microsecond, 400 * time.Microsecond, 0, 0.12},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			const duration = 20 * time.Second
			policy := Policy{Interval: time.Millisecond}
			var batchedTime time.Duration
			for start := time.Now(); time.Since(start) < duration; {
				if policy.RecordCall() == 0 {
					time.Sleep(scenario.gap)
				} else {
					time.Sleep(scenario.batchedGap)
					batchedTime += scenario.batchedGap
				}
			}
			if share := float64(batchedTime) / float64(duration); share < scenario.minShare || share > scenario.maxShare {
				t.Errorf("%s: batched for %.2f of the time, expected %.2f to %.2f", name, share, scenario.minShare, scenario.maxShare)
			}
		})
	}
}
