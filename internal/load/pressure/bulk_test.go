package pressure

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func newOneCoreController() *Controller {
	return newController(vfs.NewMem(), "", 1, func() systemCounters { return systemCounters{} })
}

// simulatePacedLoad returns the bytes that two writers have started in each second. getWait maps the bytes of the last
// second to the wait of an interval's searches, of which there are none if it returns 0.
func simulatePacedLoad(t *testing.T, c *Controller, secondCount int, getWait func(bytesPerSecond int64) time.Duration) (rates []int64) {
	const recordBytes, intervalsPerSecond = 64 << 10, int(time.Second / sampleInterval)
	endInterval := func(wait time.Duration) {
		for i := 0; i < 20 && wait > 0; i++ {
			c.RecordSearch(wait)
		}
		c.updateState()
	}
	endInterval(getWait(0))
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var totalBytes atomic.Int64
	for range 2 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				c.PaceBulkWork(ctx, recordBytes, time.Minute)
				totalBytes.Add(recordBytes)
			}
		})
	}
	totals := make([]int64, intervalsPerSecond)
	for i := range secondCount * intervalsPerSecond {
		time.Sleep(sampleInterval)
		totals = append(totals, totalBytes.Load())
		rate := totals[len(totals)-1] - totals[i]
		if endInterval(getWait(rate)); (i+1)%intervalsPerSecond == 0 {
			rates = append(rates, rate)
		}
	}
	return rates
}

func TestBulkRateStartsLowAndFindsTheSpareCapacity(t *testing.T) {
	for _, usualWait := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		fakeclock.RunTest(t, func(t *testing.T) {
			const spareBytesPerSecond = 8 << 20
			rates := simulatePacedLoad(t, newOneCoreController(), 30, func(bytesPerSecond int64) time.Duration {
				if bytesPerSecond > spareBytesPerSecond {
					return time.Second
				}
				return usualWait
			})
			require.Less(t, rates[0], int64(2*initialBulkBytesPerCore))
			var sum int64
			for _, rate := range rates[10:] {
				require.Less(t, rate, int64(spareBytesPerSecond*5/4))
				sum += rate
			}
			require.Greater(t, sum/20, int64(spareBytesPerSecond/2))
		})
	}
}

func TestBulkWorkIsUnlimitedOnlyWithoutSearchesAndRemoteDelays(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := newOneCoreController()
		rates := simulatePacedLoad(t, c, 3, func(int64) time.Duration {
			c.ReportRemoteSearches(true)
			return 0
		})
		require.EqualValues(t, minBulkBytesPerCore, rates[2])

		start := time.Now()
		c.PauseIfSearchesAreDelayed(time.Millisecond)
		require.Equal(t, pauseFactor*time.Millisecond, time.Since(start))
		_, err := c.PaceReplicaCopy(t.Context(), io.Discard).Write(make([]byte, 100*sendChunkBytes))
		require.NoError(t, err)
		require.InEpsilon(t, (copyOverheadBytes+100.0*sendChunkBytes/copyCostDivisor)/minBulkBytesPerCore, time.Since(start).Seconds(), 0.1)

		require.Greater(t, simulatePacedLoad(t, c, 5, func(int64) time.Duration { return 0 })[4], int64(60<<20))
		start = time.Now()
		c.PauseAfterMerge(t.Context(), time.Second)
		require.Zero(t, time.Since(start))

		rates = simulatePacedLoad(t, c, 1, func(int64) time.Duration { return time.Millisecond })
		require.Less(t, rates[0], int64(2*initialBulkBytesPerCore), "searches start during a load")

		simulatePacedLoad(t, c, 5, func(int64) time.Duration { return 0 })
		require.False(t, c.bulk.isServing())
		c.RecordSearch(0)
		require.True(t, c.bulk.isServing())
	})
}

func TestReplicaCopyKeepsItsRateOnASaturatedNodeWithSpareCores(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const coreCount, copyBytes = 3, 64 << 20
		c := newController(vfs.NewMem(), "", coreCount, func() systemCounters { return systemCounters{} })
		rates := simulatePacedLoad(t, c, 3, func(int64) time.Duration {
			c.ReportRemoteSearches(true)
			return 0
		})
		require.InEpsilon(t, coreCount*minBulkBytesPerCore, rates[2], 0.2)
		start := time.Now()
		_, err := c.PaceReplicaCopy(t.Context(), io.Discard).Write(make([]byte, copyBytes))
		require.NoError(t, err)
		require.InEpsilon(t, float64(copyBytes)/((coreCount-1)*minCopyBytesPerSpareCore), time.Since(start).Seconds(), 0.3)
	})
}
