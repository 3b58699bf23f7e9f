package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func newSearchLimiter() *Limiter {
	return NewLimiter(Config{
		Capacity: Usage{RequestCount: 16}, MinRequestCount: 4, QueueCapacity: Usage{RequestCount: 16},
		MaxWait: 100 * time.Millisecond, MaxQueueAge: 50 * time.Millisecond, BurstTolerance: time.Second,
	})
}

func TestOnlyTheFloodingOrgIsBacklogged(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newSearchLimiter()
		acquireTickets(t, l, "flood", 12, 0)
		require.False(t, l.IsBacklogged("flood", 0, 0))
		require.True(t, l.IsBacklogged("flood", 1, 1))
		startWaiter(t, l, "flood", 0, nil)
		time.Sleep(l.config.MaxQueueAge)
		acquireTickets(t, l, "other", 3, 0)
		require.True(t, l.IsBacklogged("flood", 0, 0))
		require.False(t, l.IsBacklogged("other", 0, 5))
		require.False(t, l.IsBacklogged("idle", 0, 100))
		time.Sleep(l.config.MaxWait)
	})
}

func TestStandingQueueOfSmallOrgsRefusesAtOnce(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newSearchLimiter()
		for i := range 16 {
			acquireTickets(t, l, fmt.Sprint(i), 1, 0)
		}
		startWaiter(t, l, "waiting", 0, nil)
		time.Sleep(l.config.MaxQueueAge)
		start := time.Now()
		expectRefusal(t, l, "later", 0)
		require.Zero(t, time.Since(start))
		time.Sleep(l.config.MaxWait)
	})
}

func TestBriefSlowdownLowersTheLimitOnlyAfterARefusal(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newSearchLimiter()
		lowersLimit := func(duration time.Duration) bool {
			previousLimit, ticket := l.requestLimit, acquireTickets(t, l, "slow", 1, 0)[0]
			time.Sleep(duration)
			ticket.Release()
			return l.requestLimit < previousLimit
		}
		require.False(t, lowersLimit(l.config.BurstTolerance))
		require.True(t, lowersLimit(l.config.BurstTolerance+1))
		acquireTickets(t, l, "flood", 11, 0)
		expectRefusal(t, l, "flood", 0)
		require.True(t, lowersLimit(slowRequestDuration+1))
		time.Sleep(overloadDuration)
		require.False(t, lowersLimit(slowRequestDuration+1))
	})
}

func TestOneFloodLowersOnlyItsOwnLimit(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		for floodingOrgCount, isCommonLimitKept := range map[int]bool{1: true, 2: false} {
			l := newSearchLimiter()
			for range 100 {
				for i := range 100 {
					require.True(t, l.IsBacklogged(fmt.Sprint("flood", i%floodingOrgCount), 100, 100))
				}
				ticket := acquireTickets(t, l, "other", 1, 0)[0]
				time.Sleep(slowRequestDuration + 1)
				ticket.Release()
			}
			require.True(t, l.IsBacklogged("flood0", 5, 5))
			require.Equal(t, isCommonLimitKept, !l.IsBacklogged("other", 12, 12))
		}
	})
}

func TestUnreadRequestsMinimizeTheLimitOfAFloodOrElseTheCommonOne(t *testing.T) {
	for refusalCount, isCommonLimitKept := range map[int]bool{minFloodLead: true, 0: false} {
		l := newSearchLimiter()
		acquireTickets(t, l, "flood", 8, 0)
		for range refusalCount {
			require.True(t, l.IsBacklogged("flood", 100, 100))
		}
		l.MinimizeRequestLimit()
		require.True(t, l.IsBacklogged("flood", 0, 0))
		require.Equal(t, isCommonLimitKept, !l.IsBacklogged("other", 6, 6))
	}
}
