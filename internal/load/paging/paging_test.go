package paging

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPagingStartsWithManyFaultsAndEndsWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		var faultCount, faultsPerSample atomic.Int64
		// Faults from before the start do not count.
		faultCount.Store(1 << 20)
		changes, stop := make(chan bool, 8), make(chan struct{})
		go func() {
			defer close(changes)
			monitor.runSampler(stop, func() int64 { return faultCount.Add(faultsPerSample.Load()) }, func(isPaging bool) { changes <- isPaging })
		}()
		time.Sleep(sampleInterval / 2)
		for i, step := range []struct {
			faultsPerSample int64
			duration        time.Duration
			expectsPaging   bool
		}{
			{startFaultCount - 1, time.Minute, false},
			{startFaultCount, sampleInterval, true},
			{holdFaultCount, 2 * holdDuration, true},
			{holdFaultCount - 1, holdDuration - sampleInterval, true},
			{holdFaultCount - 1, sampleInterval, false},
		} {
			faultsPerSample.Store(step.faultsPerSample)
			if time.Sleep(step.duration); monitor.IsPaging() != step.expectsPaging {
				t.Errorf("step %d: IsPaging()=%t, expected %t", i, !step.expectsPaging, step.expectsPaging)
			}
		}
		close(stop)
		var reported []bool
		for isPaging := range changes {
			reported = append(reported, isPaging)
		}
		if !slices.Equal(reported, []bool{true, false}) {
			t.Errorf("changes=%v, expected [true false]", reported)
		}
	})
}
