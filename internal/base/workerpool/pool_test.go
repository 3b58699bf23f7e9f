package workerpool

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// The bubble also fails if a worker outlives the pool's context.
func TestTasksRunConcurrentlyAndWorkersAreReused(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pool := New(ctx)
		runBurst := func(expectedIdleCount int) {
			var startedCount atomic.Int64
			release := make(chan struct{})
			for range 2 * maxIdleWorkers {
				pool.StartTask(func() { startedCount.Add(1); <-release })
			}
			synctest.Wait()
			require.EqualValues(t, 2*maxIdleWorkers, startedCount.Load())
			require.Empty(t, pool.idle)
			close(release)
			synctest.Wait()
			require.Len(t, pool.idle, expectedIdleCount)
		}
		runBurst(maxIdleWorkers)
		runBurst(maxIdleWorkers)
		cancel()
		runBurst(0)
	})
}
