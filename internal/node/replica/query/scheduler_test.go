package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const testCoreCount = 4

func newTestScheduler() *scheduler {
	s := newScheduler(testCoreCount, func() bool { return false })
	s.waitForPoll = func() {}
	return s
}

func countStartedTickets(org *orgShare) int {
	return org.runningCount + len(slices.DeleteFunc(slices.Clone(org.waiters), func(t *ticket) bool { return !t.isStarted }))
}

// runSearch holds a slot for duration, in time slices.
func runSearch(ctx context.Context, s *scheduler, org string, duration time.Duration) (usedTime time.Duration, err error) {
	ticket, err := s.acquireSlot(ctx, org)
	if err != nil {
		return 0, err
	}
	defer ticket.release()
	for usedTime < duration && err == nil {
		time.Sleep(time.Millisecond)
		if usedTime += time.Millisecond; ticket.isSliceOver() && usedTime < duration {
			err = ticket.yieldSlot(ctx)
		}
	}
	return usedTime, err
}

func TestFloodsShareCoresEquallyAndDelayNoShortSearch(t *testing.T) {
	for _, floodDuration := range []time.Duration{time.Millisecond, 10 * time.Millisecond, time.Minute} {
		fakeclock.RunTest(t, func(t *testing.T) {
			s := newTestScheduler()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var usedTimes [4]atomic.Int64
			var clients sync.WaitGroup
			for org := range usedTimes {
				for range 4 << org {
					clients.Go(func() {
						for ctx.Err() == nil {
							usedTime, _ := runSearch(ctx, s, fmt.Sprint(org), floodDuration)
							usedTimes[org].Add(int64(usedTime))
						}
					})
				}
			}
			for range 100 {
				time.Sleep(30 * time.Millisecond)
				start := time.Now()
				if _, err := runSearch(t.Context(), s, "other", 5*time.Millisecond); err != nil || time.Since(start) > 20*time.Millisecond {
					t.Fatalf("floodDuration=%s: a search of 5 ms took %s, error = %v", floodDuration, time.Since(start), err)
				}
			}
			clients.Wait()
			if fewest, most := usedTimes[0].Load(), usedTimes[3].Load(); most > fewest*5/4 {
				t.Errorf("floodDuration=%s: 32 clients got %s, and 4 clients %s", floodDuration, time.Duration(most), time.Duration(fewest))
			}
			if len(s.orgs)+len(s.waiting)+s.runningCount+s.longCount != 0 {
				t.Errorf("the idle scheduler holds %d organizations and %d slots", len(s.orgs), s.runningCount)
			}
		})
	}
}

func TestExcessSearchesOfOneOrgAreRefused(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		const searchDuration = 100 * time.Millisecond
		var answeredCount atomic.Int64
		var clients sync.WaitGroup
		start := time.Now()
		for range 2 * maxTicketsPerCore * testCoreCount {
			clients.Go(func() {
				if _, err := runSearch(t.Context(), s, "org", searchDuration); err == nil {
					answeredCount.Add(1)
				} else if !apierror.HasCode(err, apierror.Overloaded) || time.Since(start) > maxSlotWait {
					t.Errorf("error = %v after %s, expected overloaded within %s", err, time.Since(start), maxSlotWait)
				}
			})
		}
		clients.Wait()
		// The cores are busy until maxSlotWait, and at most two searches for each are unfinished then.
		finishedCount := int64(testCoreCount * maxSlotWait / searchDuration)
		require.GreaterOrEqual(t, answeredCount.Load(), finishedCount)
		require.LessOrEqual(t, answeredCount.Load(), finishedCount+2*testCoreCount)
	})
}

func TestFourFloodsOfLongSearchesLeaveAThreadAndHoldFewBuffers(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		// No poll happens, as if other work kept a thread busy. A surplus slice then holds its slot without running.
		ctx, cancel := context.WithCancel(t.Context())
		var pollingCount atomic.Int64
		s.waitForPoll = func() {
			pollingCount.Add(1)
			<-ctx.Done()
		}
		var clients sync.WaitGroup
		maxRunningCount, maxStartedCount := 0, 0
		for number := range 200 {
			clients.Go(func() { _, _ = runSearch(ctx, s, fmt.Sprint(number%4), time.Minute) })
			time.Sleep(10*time.Millisecond + time.Microsecond)
			if s.mutex.Lock(); number > 8 {
				maxRunningCount, maxStartedCount = max(maxRunningCount, s.runningCount-int(pollingCount.Load())), max(maxStartedCount, countStartedTickets(s.orgs["0"]))
			}
			s.mutex.Unlock()
			time.Sleep(50 * time.Millisecond)
		}
		cancel()
		if clients.Wait(); maxRunningCount >= testCoreCount || maxStartedCount >= 3*testCoreCount {
			t.Errorf("maxRunningCount=%d and maxStartedCount=%d with %d cores", maxRunningCount, maxStartedCount, testCoreCount)
		}
	})
}

func TestOneOrgUsesEveryIdleCoreAndLeavesASlot(t *testing.T) {
	for _, searchDuration := range []time.Duration{time.Millisecond, 2 * longSearchTime} {
		fakeclock.RunTest(t, func(t *testing.T) {
			s := newTestScheduler()
			var pollCount, usedTime atomic.Int64
			s.waitForPoll = func() { pollCount.Add(1) }
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			for range 2 * testCoreCount {
				clients.Go(func() {
					for ctx.Err() == nil {
						used, _ := runSearch(ctx, s, "hot", searchDuration)
						usedTime.Add(int64(used))
					}
				})
			}
			time.Sleep(4*time.Second + time.Microsecond)
			report, start := s.buildReport("hot"), time.Now()
			require.InDelta(t, testCoreCount, report.OrgLoad, 0.2)
			require.InDelta(t, testCoreCount+0.5, report.Load, 0.2)
			_, err := runSearch(t.Context(), s, "other", time.Millisecond)
			require.NoError(t, err)
			require.Equal(t, time.Millisecond, time.Since(start))
			clients.Wait()
			require.GreaterOrEqual(t, time.Duration(usedTime.Load()), testCoreCount*5*time.Second*99/100)
			require.GreaterOrEqual(t, pollCount.Load(), int64(5*time.Second/timeSlice)*9/10, "the network is polled in each time slice")
		})
	}
}

func TestOrgKeepsItsShareWhileNoThreadIsIdle(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		s.waitForPoll = func() { time.Sleep(10 * time.Millisecond) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var usedTime atomic.Int64
		var clients sync.WaitGroup
		for range 4 * testCoreCount {
			clients.Go(func() {
				for ctx.Err() == nil {
					used, _ := runSearch(ctx, s, "hot", time.Millisecond)
					usedTime.Add(int64(used))
				}
			})
		}
		clients.Wait()
		require.GreaterOrEqual(t, time.Duration(usedTime.Load()), testCoreCount*time.Second*3/4)
	})
}

// Most searches take 1 ms, and one in 25 takes 15 ms. They need 95% of the organization's slots.
func TestSearchOfSeveralSlicesWaitsForItsOrgsQueueOnce(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const searchCount, meanDuration = 20_000, 1560 * time.Microsecond
		s, random, latencies := newTestScheduler(), rand.New(rand.NewPCG(1, 1)), make([]time.Duration, searchCount)
		var clients sync.WaitGroup
		for index := range latencies {
			// A stalled sender releases a burst.
			if index%2000 >= 300 {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(meanDuration) / testCoreCount / 0.95 * 2000 / 1700))
			}
			clients.Go(func() {
				start, duration := time.Now(), time.Millisecond
				if index%25 == 0 {
					duration *= 15
				}
				_, err := runSearch(t.Context(), s, "hot", duration)
				assert.NoError(t, err)
				latencies[index] = time.Since(start)
			})
		}
		clients.Wait()
		slices.Sort(latencies)
		require.Less(t, latencies[searchCount*99/100], 180*time.Millisecond)
	})
}

func TestLongSearchesDelayAShortOneOfTheirOrgByOneTurn(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		for range testCoreCount {
			clients.Go(func() { _, _ = runSearch(ctx, s, "org", time.Minute) })
		}
		for range 20 {
			time.Sleep(33 * time.Millisecond)
			start := time.Now()
			_, err := runSearch(t.Context(), s, "org", 5*time.Millisecond)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(start), longSearchTime+5*time.Millisecond)
		}
	})
}

func TestOrgLeavesCoresToIndexingThatLags(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		for range testCoreCount {
			clients.Go(func() { _, _ = runSearch(ctx, s, "hot", time.Minute) })
		}
		countRunning := func(delay time.Duration) int {
			time.Sleep(delay + time.Microsecond)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return s.runningCount
		}
		require.Equal(t, testCoreCount, countRunning(timeSlice))
		s.recordStaleView()
		require.Equal(t, testCoreCount*3/4, countRunning(2*timeSlice))
		require.Equal(t, testCoreCount, countRunning(staleViewLifetime))
	})
}
