package router

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	var scaler processorScaler
	count := 32
	for _, phase := range []struct {
		demandCores                               float64
		runnableCount, sampleCount, expectedCount int
	}{
		{0.3, 0, processorWindowSamples, 1},
		{0.8, 0, 100, 1},
		{12, 0, 4, 16},
		{12, 0, 100, 16},
		{1.5, 0, 2 * processorWindowSamples, 3},
		// One processor would need 0.6 cores for this.
		{0.9, 0, processorWindowSamples, 1},
		{0, 0, 2 * processorWindowSamples, 1},
		// Other processes take most of the only thread's core.
		{0.3, 50, 2, 4},
	} {
		for range phase.sampleCount {
			count = scaler.computeCount(count, min(phase.demandCores, float64(count)), phase.runnableCount)
		}
		if count != phase.expectedCount {
			t.Fatalf("after %+v the count is %d", phase, count)
		}
	}
}

func TestIdleRouterHasOneProcessorUntilALargeRequest(t *testing.T) {
	usualCount := runtime.GOMAXPROCS(0)
	f := startFixture(t, &fakeNode{})
	f.sendRequest("PUT /v1/orgs/o/documents/d", strings.NewReader(strings.Repeat(" ", largeRequestBytes+1)))
	if len(f.server.largeRequests) == 0 {
		t.Error("a large put was not announced")
	}
	largeRequests := make(chan struct{})
	f.server.background.Go(func() { scaleProcessors(t.Context(), largeRequests) })
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) > 1; time.Sleep(processorSampleInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("GOMAXPROCS stays at %d, expected 1", runtime.GOMAXPROCS(0))
		}
	}
	// The second signal is received after the first has been handled.
	largeRequests <- struct{}{}
	largeRequests <- struct{}{}
	if count := runtime.GOMAXPROCS(0); count != usualCount {
		t.Errorf("GOMAXPROCS is %d, expected %d", count, usualCount)
	}
}
