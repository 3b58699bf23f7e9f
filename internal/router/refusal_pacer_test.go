package router

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestRefusalsAreDelayedOnlyBeyondTheirRate(t *testing.T) {
	const secondCount, connectionCount = 10, 200
	fakeclock.RunTest(t, func(t *testing.T) {
		pacer, start := newRefusalPacer(1), time.Now()
		for range refusalsPerCoreSecond {
			pacer.delayRefusal(t.Context(), "flood")
		}
		require.Zero(t, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), secondCount*time.Second)
		defer cancel()
		var refusalCount atomic.Int64
		var connections sync.WaitGroup
		for range connectionCount {
			connections.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					pacer.delayRefusal(ctx, "flood")
					refusalCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		for range 10 {
			pacer.delayRefusal(ctx, "another")
		}
		require.Less(t, time.Since(start)-time.Second, 50*time.Millisecond)
		connections.Wait()
		require.InEpsilon(t, 2*refusalsPerCoreSecond*secondCount, refusalCount.Load(), 0.1)
	})
}
