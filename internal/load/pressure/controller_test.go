package pressure

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func startController(t *testing.T, readSystem func() systemCounters) *Controller {
	return runController(t, newController(vfs.NewMem(), "/", 8, readSystem))
}

func runController(t *testing.T, c *Controller) *Controller {
	go c.Run(t.Context().Done(), func(State) {})
	time.Sleep(sampleInterval / 2)
	return c
}

func readIdleSystem() systemCounters { return systemCounters{} }

// simulatedDisk serves writes in order of arrival.
type simulatedDisk struct {
	bytesPerSecond atomic.Int64
	mutex          sync.Mutex
	idleTime       time.Time
}

func (d *simulatedDisk) writeBytes(byteCount int64) error {
	d.mutex.Lock()
	delay := max(time.Until(d.idleTime), 0) + time.Duration(byteCount*int64(time.Second)/d.bytesPerSecond.Load())
	d.idleTime = time.Now().Add(delay)
	d.mutex.Unlock()
	time.Sleep(delay + 500*time.Microsecond)
	return nil
}

// runWorkload runs a log of about 6 MiB/s and 8 writers of each class for duration, and returns the sorted sync times.
func runWorkload(c *Controller, writeBytes func(int64) error, duration time.Duration, classes ...Class) (syncTimes []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var writers sync.WaitGroup
	for _, class := range slices.Repeat(classes, 8) {
		writers.Go(func() { _ = c.disk.runSteps(ctx, class, 1<<50, writeBytes) })
	}
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		start := time.Now()
		_ = c.disk.observeSync(16<<10, func() error { return writeBytes(16 << 10) })
		syncTimes = append(syncTimes, time.Since(start))
	}
	writers.Wait()
	slices.Sort(syncTimes)
	return syncTimes
}

func TestBuildUsesMostOfAChangingDiskWithoutStallingTheLog(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c, disk := startController(t, readIdleSystem), &simulatedDisk{}
		for _, mebibytes := range []int64{1000, 60, 125, 30, 500} {
			const seconds = 20
			disk.bytesPerSecond.Store(mebibytes << 20)
			spentBytes := c.GetState().SpentBytes[Build]
			syncTimes := runWorkload(c, disk.writeBytes, seconds*time.Second, Build)
			share := float64(c.GetState().SpentBytes[Build]-spentBytes) / float64(seconds*mebibytes<<20)
			p99, longest := syncTimes[len(syncTimes)*99/100], syncTimes[len(syncTimes)-1]
			t.Logf("%d MiB/s: the build used %.2f; sync p99 %s, longest %s", mebibytes, share, p99, longest)
			if share < 0.7 || p99 > 50*time.Millisecond || longest > 300*time.Millisecond {
				t.Error("expected a share of at least 0.7, a p99 of at most 50 ms, and no sync over 300 ms")
			}
		}
	})
}

func TestClassesShareTheBudgetByPriorityWithAFloor(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c, disk := startController(t, readIdleSystem), &simulatedDisk{}
		disk.bytesPerSecond.Store(60 << 20)
		runWorkload(c, disk.writeBytes, 10*time.Second, Store, Merge, Build)
		if spent := c.GetState().SpentBytes; spent[Store] < 4*max(spent[Merge], spent[Build]) || spent[Store] > 8*min(spent[Merge], spent[Build]) {
			t.Errorf("the classes spent %v, expected about 6:1:1", spent)
		}
	})
}

func TestWindowShrinksWhileNothingCompletes(t *testing.T) {
	for name, stall := range map[string]func(*Controller){
		"sync": func(c *Controller) { _ = c.disk.observeSync(0, func() error { time.Sleep(time.Second); return nil }) },
		"proposal": func(c *Controller) {
			defer c.StartWait().End()
			time.Sleep(time.Second)
		},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			c := startController(t, readIdleSystem)
			fillWindow := func(intervalCount int) float64 {
				for range intervalCount {
					c.ReportFullWindow()
					time.Sleep(sampleInterval)
				}
				return c.GetState().WindowBytes
			}
			go stall(c)
			if window := fillWindow(9); window >= MinWindowBytes || c.GetPause(time.Millisecond) == 0 {
				t.Errorf("the window is %.0f during a stalled %s, expected less than %d and a pause", window, name, MinWindowBytes)
			}
			if window := fillWindow(30); window != 8*maxWindowBytesPerCore || c.GetPause(time.Second) != 0 {
				t.Errorf("the window is %.0f after the stalled %s, expected the maximum and no pause", window, name)
			}
		})
	}
}

func TestWorkerLimitFollowsThrottling(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var throttleCount, increment atomic.Int64
		c := startController(t, func() systemCounters { return systemCounters{throttleCount: throttleCount.Add(increment.Load())} })
		for _, step := range []struct{ increment, expectedLimit int }{{0, 8}, {1, 1}, {0, 8}} {
			increment.Store(int64(step.increment))
			if time.Sleep(time.Minute); c.GetWorkerLimit() != step.expectedLimit {
				t.Errorf("step %+v: the worker limit is %d", step, c.GetWorkerLimit())
			}
		}
	})
}

func TestPagingStartsWithManyMissesAndEndsWithoutAny(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		cache := new(fullCache)
		c := runController(t, newMemoryController(cache, memoryDomain{}))
		for i, step := range []struct {
			missesPerSample int64
			duration        time.Duration
			expectsPaging   bool
		}{
			{startMissCount - 1, time.Minute, false},
			{startMissCount, sampleInterval, true},
			{holdMissCount, 2 * pagingHoldDuration, true},
			{holdMissCount - 1, pagingHoldDuration - sampleInterval, true},
			{holdMissCount - 1, sampleInterval, false},
		} {
			cache.missesPerSample.Store(step.missesPerSample)
			if time.Sleep(step.duration); c.IsPaging() != step.expectsPaging {
				t.Errorf("step %d: IsPaging()=%t, expected %t", i, !step.expectsPaging, step.expectsPaging)
			}
		}
	})
}

func TestSyncSpendsEachByteOnce(t *testing.T) {
	directory := t.TempDir()
	c := New(vfs.Default, directory)
	file, err := c.WrapBackground(vfs.Default, Merge).Create(directory+"/file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		_, writeErr := file.Write(make([]byte, 3<<20+1))
		err = errors.Join(err, writeErr, file.Sync(), file.SyncData())
	}
	if c.updateState(); errors.Join(err, file.Close()) != nil || c.GetState().SpentBytes[Merge] != 6<<20+2 {
		t.Errorf("spent %v with error %v, expected %d for merges", c.GetState().SpentBytes, err, 6<<20+2)
	}
}

func (d *simulatedDisk) Write(data []byte) (int, error) {
	return len(data), d.writeBytes(int64(len(data)))
}

func TestCopiesUseMostOfALinkWithoutDelayingRequests(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const bytesPerSecond, senderCount, seconds = 50 << 20, 64, 30
		// A link is a queue like a disk's. Unpaced, the senders would keep 160 ms in it.
		c, link := startController(t, readIdleSystem), &simulatedDisk{}
		link.bytesPerSecond.Store(bytesPerSecond)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var senders sync.WaitGroup
		var sentBytes atomic.Int64
		for range senderCount {
			senders.Go(func() {
				for data := make([]byte, sendChunkBytes); ; sentBytes.Add(sendChunkBytes) {
					if _, err := c.PaceSends(ctx, link).Write(data); err != nil {
						return
					}
				}
			})
		}
		requestCount := 0
		for ; ctx.Err() == nil; requestCount++ {
			wait := c.StartWait()
			_ = link.writeBytes(100)
			wait.End()
		}
		senders.Wait()
		share, meanWait := float64(sentBytes.Load())/seconds/bytesPerSecond, seconds*time.Second/time.Duration(requestCount)
		if share < 0.7 || meanWait > 2*copyPacing.tolerance {
			t.Errorf("copies used %.2f of the link and a request waited %s, expected at least 0.7 and at most %s", share, meanWait, 2*copyPacing.tolerance)
		}
	})
}

func TestIdleWorkerLimitFollowsTheFreeCores(t *testing.T) {
	var system systemCounters
	c := newController(vfs.NewMem(), "/", 8, func() systemCounters { return system })
	require.Equal(t, 8, c.GetIdleWorkerLimit(), "without the times of the cores")
	for _, phase := range []struct {
		freeCoreCount float64
		expected      int
	}{{0.3, 2}, {1.8, 3}, {2.4, 5}, {4, 8}} {
		for range 100 {
			system.freeSeconds, system.coreSeconds = system.freeSeconds+phase.freeCoreCount/10, system.coreSeconds+0.8
			c.updateState()
		}
		require.Equal(t, phase.expected, c.GetIdleWorkerLimit(), "freeCoreCount=%g", phase.freeCoreCount)
	}
}
