package pressure

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestBuildKeepsItsRateOnADiskThatStallsByItself(t *testing.T) {
	for seed := range uint64(3) {
		fakeclock.RunTest(t, func(t *testing.T) {
			const bytesPerSecond, seconds = 250 << 20, 20
			c, disk, random := startController(t, readIdleSystem), &simulatedDisk{}, rand.New(rand.NewPCG(seed, 0))
			disk.bytesPerSecond.Store(bytesPerSecond)
			runWorkload(c, disk.writeBytes, 5*time.Second, Build)
			go func() {
				for ctxtime.TrySleep(t.Context(), time.Duration(200+random.IntN(1600))*time.Millisecond) {
					disk.mutex.Lock()
					disk.idleTime = time.Now().Add(time.Duration(40+random.IntN(120)) * time.Millisecond)
					disk.mutex.Unlock()
				}
			}()
			spentBytes := c.GetState().SpentBytes[Build]
			runWorkload(c, disk.writeBytes, seconds*time.Second, Build)
			share := float64(c.GetState().SpentBytes[Build]-spentBytes) / seconds / bytesPerSecond
			t.Logf("seed=%d, share=%.2f", seed, share)
			require.Greater(t, share, 0.5)
		})
	}
}

func TestSyncDuringAPauseOfTheProcessDoesNotLowerTheRate(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		// Without Run, no probe sees the sync, as in a paused process.
		disk := diskBudget{bytesPerSecond: initialBytesPerSecond, syncs: map[*runningSync]struct{}{}}
		for range 10 {
			require.NoError(t, disk.runSteps(t.Context(), Build, 8<<20, func(int64) error { return nil }))
			require.NoError(t, disk.observeSync(0, func() error { time.Sleep(sampleInterval); return nil }))
			disk.adjustRate(&State{}, false)
		}
		require.GreaterOrEqual(t, disk.bytesPerSecond, float64(initialBytesPerSecond))
	})
}

func TestSlowPeerDoesNotLowerTheRateOfCopies(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c, random := startController(t, readIdleSystem), rand.New(rand.NewPCG(1, 0))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		go func() {
			for data := make([]byte, sendChunkBytes); ctxtime.TrySleep(ctx, 500*time.Microsecond); {
				_, _ = c.PaceSends(ctx, io.Discard).Write(data)
			}
		}()
		for ctxtime.TrySleep(ctx, 2*time.Millisecond) {
			// One request in five waits for a peer that stalls.
			delay := 2*time.Millisecond + time.Duration(random.IntN(5)/4*random.IntN(100))*time.Millisecond
			time.AfterFunc(delay, c.StartWait().End)
		}
		require.GreaterOrEqual(t, c.GetState().NetworkBytesPerSecond, float64(initialBytesPerSecond))
	})
}

// throttledDisk is fast until it has used the bytes of a period, and then stops all writes until the next, like a cloud volume.
type throttledDisk struct {
	mutex                     sync.Mutex
	bytesPerPeriod, usedBytes int64
	periodStart               time.Time
}

const throttlePeriod = 100 * time.Millisecond

func (d *throttledDisk) writeBytes(byteCount int64) error {
	d.mutex.Lock()
	if time.Since(d.periodStart) >= throttlePeriod {
		d.periodStart, d.usedBytes = time.Now().Truncate(throttlePeriod), 0
	}
	for d.usedBytes += byteCount; d.usedBytes > d.bytesPerPeriod; d.usedBytes -= d.bytesPerPeriod {
		d.periodStart = d.periodStart.Add(throttlePeriod)
	}
	delay := max(time.Until(d.periodStart), 0)
	d.mutex.Unlock()
	time.Sleep(delay + 500*time.Microsecond)
	return nil
}

func TestBuildFollowsAThrottledDisk(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startController(t, readIdleSystem)
		for _, mebibytes := range []int64{500, 250, 60} {
			const seconds = 20
			disk, spentBytes := &throttledDisk{bytesPerPeriod: mebibytes << 20 / int64(time.Second/throttlePeriod)}, c.GetState().SpentBytes[Build]
			syncTimes := runWorkload(c, disk.writeBytes, seconds*time.Second, Build)
			share := float64(c.GetState().SpentBytes[Build]-spentBytes) / float64(seconds*mebibytes<<20)
			var lateDuration time.Duration
			for _, duration := range syncTimes {
				lateDuration += max(duration-toleratedSyncDelay, 0)
			}
			t.Logf("%d MiB/s: the build used %.2f; syncs were late for %s", mebibytes, share, lateDuration)
			require.Greater(t, share, 0.7)
			require.Less(t, lateDuration, time.Second)
		}
	})
}
