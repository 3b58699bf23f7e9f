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
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const testCoreCount = 4

func newTestScheduler() *scheduler { return newScheduler(testCoreCount, func() bool { return false }) }

// runSearch holds a slot for duration, in time slices.
func runSearch(ctx context.Context, s *scheduler, org string, duration time.Duration) (usedTime time.Duration, err error) {
	return runQuery(ctx, s, org, duration, false)
}

func runQuery(ctx context.Context, s *scheduler, org string, duration time.Duration, isLongQuery bool) (usedTime time.Duration, err error) {
	ticket, err := s.acquireSlot(ctx, org, isLongQuery)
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
			if len(s.orgs)+len(s.waiting)+s.runningCount != 0 {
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

func TestFourFloodsOfLongSearchesLeaveAProcessorAndHoldFewBuffers(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		for number := range 200 {
			clients.Go(func() { _, _ = runSearch(ctx, s, fmt.Sprint(number%4), time.Minute) })
			time.Sleep(60*time.Millisecond + time.Microsecond)
			s.mutex.Lock()
			runningCount, startedCount := s.runningCount, s.orgs["0"].startedCount
			s.mutex.Unlock()
			// pressure.AddSpareProcessors relies on the first limit.
			require.LessOrEqual(t, runningCount, testCoreCount+1)
			require.LessOrEqual(t, startedCount, 2*testCoreCount)
		}
	})
}

func TestOneOrgUsesEveryIdleCoreAndLeavesASlot(t *testing.T) {
	for _, searchDuration := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		fakeclock.RunTest(t, func(t *testing.T) {
			s := newTestScheduler()
			var usedTime atomic.Int64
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
		})
	}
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

func TestLongSearchesDelayAShortOneOfTheirOrgByOneSlice(t *testing.T) {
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
			require.LessOrEqual(t, time.Since(start), timeSlice+5*time.Millisecond)
		}
	})
}

// One query in 50 is long. They need 90% of the slots, and arrive in the bursts that follow stalls of 10 ms.
func TestBusyOrgStarvesNeitherLongNorShortQueries(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const searchCount, longDuration, utilization = 40_000, 30 * time.Millisecond, 0.9
		s, random := newTestScheduler(), rand.New(rand.NewPCG(1, 1))
		var mutex sync.Mutex
		latencies := map[bool][]time.Duration{}
		var clients sync.WaitGroup
		arrival := time.Now()
		for range searchCount {
			arrival = arrival.Add(time.Duration(random.ExpFloat64() * float64(49*time.Millisecond+longDuration) / 50 / testCoreCount / utilization))
			if time.Sleep(time.Until(arrival)); random.IntN(300) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			isLong := random.IntN(50) == 0
			clients.Go(func() {
				start := time.Now()
				_, err := runQuery(t.Context(), s, "hot", map[bool]time.Duration{false: time.Millisecond, true: longDuration}[isLong], isLong)
				assert.NoError(t, err)
				mutex.Lock()
				defer mutex.Unlock()
				latencies[isLong] = append(latencies[isLong], time.Since(start))
			})
		}
		clients.Wait()
		getQuantile := func(isLong bool, percent int) time.Duration {
			return slices.Sorted(slices.Values(latencies[isLong]))[len(latencies[isLong])*percent/100]
		}
		// That median is the p99 of all queries.
		require.Less(t, getQuantile(true, 50), 2*longDuration)
		require.Less(t, getQuantile(false, 99), 25*time.Millisecond)
	})
}

// One query in 50 is long, and those need as much time as all others together.
func TestOverloadRefusesOnlyLongQueries(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const searchCount, utilization = 20_000, 1.3
		s, random := newTestScheduler(), rand.New(rand.NewPCG(1, 1))
		var refusedCount atomic.Int64
		var clients sync.WaitGroup
		for index := range searchCount {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(2*time.Millisecond) / testCoreCount / utilization))
			clients.Go(func() {
				if start := time.Now(); index%50 != 0 {
					_, err := runSearch(t.Context(), s, "hot", time.Millisecond)
					assert.NoError(t, err)
					assert.Less(t, time.Since(start), 25*time.Millisecond)
				} else if _, err := runQuery(t.Context(), s, "hot", 50*time.Millisecond, true); err != nil {
					refusedCount.Add(1)
				}
			})
		}
		clients.Wait()
		// The excess work is that of 176 long queries. Refusals without regard to size would be 4,600.
		require.Positive(t, refusedCount.Load())
		require.LessOrEqual(t, refusedCount.Load(), int64(176))
	})
}

func TestSearchesThatWaitForTheDiskLeaveTheirSlotsToOthers(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const readDuration = 100 * time.Millisecond
		s := newTestScheduler()
		var clients sync.WaitGroup
		startReads := func(count int) {
			for range count {
				clients.Go(func() {
					ticket, err := s.acquireSlot(t.Context(), "org", false)
					if assert.NoError(t, err) {
						defer ticket.release()
						assert.NoError(t, ticket.runWithoutSlot(t.Context(), func() { time.Sleep(readDuration) }))
						assert.True(t, ticket.isRunning)
						assert.Less(t, ticket.getWaitTime(), readDuration)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		startReads(maxBlockedPerCore * testCoreCount)
		start := time.Now()
		_, err := runQuery(t.Context(), s, "org", time.Millisecond, true)
		require.NoError(t, err)
		require.Equal(t, time.Millisecond, time.Since(start))

		startReads(2)
		s.mutex.Lock()
		assert.Equal(t, 2, s.runningCount, "further reads keep their slots")
		s.mutex.Unlock()
		clients.Wait()
		require.Zero(t, len(s.orgs)+s.runningCount+s.blockedCount)
	})
}

func TestScanHelperTakesOnlyASpareSlotAndLosesItToASearch(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newTestScheduler()
		w := &worker{call: &call{Server: &Server{scheduler: s}, request: &pb.SearchRequest{Org: "org"}}}
		var tickets []*ticket
		startSearch := func() { tickets = append(tickets, s.tryAcquireSlot("org", 0)) }
		startSearch()
		startSearch()
		ended := make(chan struct{})
		require.True(t, w.startScanHelper(func(keepsCore func() bool) {
			defer close(ended)
			for keepsCore() {
				time.Sleep(timeSlice)
			}
		}))
		time.Sleep(10*timeSlice + timeSlice/2)
		require.False(t, w.startScanHelper(nil))
		startSearch()
		<-ended
		for _, held := range tickets {
			held.release()
		}
		require.Empty(t, s.orgs)
	})
}
