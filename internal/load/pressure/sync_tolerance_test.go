package pressure

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// addStalls returns a function that also waits for stalls of 35 to 70 ms, which start about every meanGap at any rate of writes.
func addStalls(writeBytes func(int64) error, meanGap time.Duration, seed uint64) func(int64) error {
	var mutex sync.Mutex
	var start, end time.Time
	random := rand.New(rand.NewPCG(seed, 2))
	return func(byteCount int64) error {
		mutex.Lock()
		if now := time.Now(); now.After(end) {
			start = now.Add(time.Duration(random.ExpFloat64() * float64(meanGap)))
			end = start.Add(time.Duration(35+random.IntN(35)) * time.Millisecond)
		}
		var delay time.Duration
		if time.Now().After(start) {
			delay = time.Until(end)
		}
		mutex.Unlock()
		time.Sleep(delay)
		return writeBytes(byteCount)
	}
}

func TestStallsThatAreIndependentOfTheRateDoNotThrottleABuild(t *testing.T) {
	for seed, meanGap := range []time.Duration{2 * time.Second, 700 * time.Millisecond, 300 * time.Millisecond} {
		fakeclock.RunTest(t, func(t *testing.T) {
			const seconds, diskBytesPerSecond = 25, 250 << 20
			c, disk := startController(t, readIdleSystem), &simulatedDisk{}
			disk.bytesPerSecond.Store(diskBytesPerSecond)
			writeBytes := addStalls(disk.writeBytes, meanGap, uint64(seed))
			// The store writes 6 MiB/s in bursts, before and during the build.
			var store sync.WaitGroup
			t.Cleanup(store.Wait)
			store.Go(func() {
				for ctxtime.TrySleep(t.Context(), 500*time.Millisecond) {
					_ = c.disk.runSteps(t.Context(), Store, 3<<20, writeBytes)
				}
			})
			runWorkload(c, writeBytes, 20*time.Second)
			runWorkload(c, writeBytes, seconds*time.Second, Build)
			share := float64(c.GetState().SpentBytes[Build]) / (seconds * diskBytesPerSecond)
			t.Logf("meanGap=%s, share=%.2f", meanGap, share)
			require.Greater(t, share, 0.5, "meanGap=%s", meanGap)
		})
	}
}

func TestBuildRecoversFromStallsThatStartDuringIt(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const seconds, diskBytesPerSecond = 40, 250 << 20
		c, disk := startController(t, readIdleSystem), &simulatedDisk{}
		disk.bytesPerSecond.Store(diskBytesPerSecond)
		runWorkload(c, addStalls(disk.writeBytes, 300*time.Millisecond, 1), seconds*time.Second, Build)
		share := float64(c.GetState().SpentBytes[Build]) / (seconds * diskBytesPerSecond)
		t.Logf("share=%.2f", share)
		require.Greater(t, share, 0.3)
	})
}

func TestSlowDiskDoesNotRaiseTheTolerance(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startController(t, readIdleSystem)
		disk := &throttledDisk{bytesPerPeriod: 30 << 20 / int64(time.Second/throttlePeriod)}
		syncTimes := runWorkload(c, disk.writeBytes, time.Minute, Build)
		t.Logf("p99=%s", syncTimes[len(syncTimes)*99/100])
		require.Less(t, syncTimes[len(syncTimes)*99/100], toleratedSyncDelay)
	})
}
