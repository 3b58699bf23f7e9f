package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func newTestLimiter(yieldsTo ...*Limiter) *Limiter {
	return NewLimiter(Config{Capacity: Usage{8, 100}, QueueCapacity: Usage{RequestCount: 8}, MaxWait: time.Second, YieldsTo: yieldsTo})
}

func acquireTickets(t *testing.T, l *Limiter, org string, count int, byteCount int64) (tickets []*Ticket) {
	t.Helper()
	for range count {
		acquired, err := l.Acquire(t.Context(), org, byteCount)
		require.NoError(t, err)
		tickets = append(tickets, acquired)
	}
	return tickets
}

func expectRefusal(t *testing.T, l *Limiter, org string, byteCount int64) {
	t.Helper()
	if _, err := l.Acquire(t.Context(), org, byteCount); !apierror.HasCode(err, apierror.Overloaded) {
		t.Errorf("request of %s for %d bytes: error = %v, expected overloaded", org, byteCount, err)
	}
}

// startWaiter returns once the request runs, waits or is refused. It sends the ticket to admitted.
func startWaiter(t *testing.T, l *Limiter, org string, byteCount int64, admitted chan<- *Ticket) {
	go func() {
		if ticket, err := l.Acquire(t.Context(), org, byteCount); err == nil {
			admitted <- ticket
		}
	}()
	synctest.Wait()
}

func TestOneOrgCannotFillALimiter(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		edits := newTestLimiter()
		bulk := newTestLimiter(edits)
		tickets := acquireTickets(t, edits, "flood", 6, 0)
		expectRefusal(t, edits, "flood", 0)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := edits.Acquire(canceled, "flood", 0); err == nil {
			t.Error("a canceled request was admitted without capacity")
		}
		acquireTickets(t, bulk, "other", 1, 0)
		tickets = append(tickets, acquireTickets(t, edits, "other", 2, 0)...)
		expectRefusal(t, edits, "third", 0)
		expectRefusal(t, bulk, "other", 0)
		for _, held := range tickets {
			held.Release()
		}
		if edits.used != (Usage{}) || edits.queued != (Usage{}) || len(edits.orgs) != 0 || len(edits.waiting) != 0 {
			t.Errorf("idle limiter has usage %v, queue %v and %d organizations", edits.used, edits.queued, len(edits.orgs))
		}
	})
}

func TestFreedCapacityGoesToTheSmallestOrg(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newTestLimiter()
		tickets := append(acquireTickets(t, l, "flood", 6, 0), acquireTickets(t, l, "other", 2, 0)...)
		admitted := make(chan *Ticket, 6)
		for _, org := range []string{"flood", "flood", "flood", "flood", "flood", "small"} {
			startWaiter(t, l, org, 0, admitted)
		}
		if l.queued.RequestCount != 5 {
			t.Errorf("%d requests wait, expected 4 of the flood and 1 other", l.queued.RequestCount)
		}
		tickets[0].Release()
		if org := (<-admitted).org.name; org != "small" {
			t.Errorf("%s was admitted first", org)
		}
	})
}

func TestSmallRequestsDoNotOvertakeALargeOne(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newTestLimiter()
		running := acquireTickets(t, l, "a", 1, 60)[0]
		admitted := make(chan *Ticket, 3)
		startWaiter(t, l, "b", 70, admitted)
		startWaiter(t, l, "b", 10, admitted)
		startWaiter(t, l, "c", 35, admitted)
		var order []int64
		for range 3 {
			if len(order) == 0 && len(admitted) > 0 {
				t.Fatal("a request overtook the first waiter")
			}
			running.Release()
			running = <-admitted
			order = append(order, running.byteCount)
		}
		if slices.Sort(order[1:]); !slices.Equal(order, []int64{70, 10, 35}) {
			t.Errorf("sizes in order of admission are %v, expected 70 first", order)
		}
	})
}

func TestLimiterBoundsBytes(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newTestLimiter()
		large := acquireTickets(t, l, "a", 1, 0)[0]
		require.NoError(t, large.ReserveBytes(1000))
		expectRefusal(t, l, "b", 26)
		small := acquireTickets(t, l, "b", 1, 25)[0]
		if err := small.ReserveBytes(1); !apierror.HasCode(err, apierror.Overloaded) {
			t.Errorf("error = %v, expected overloaded", err)
		}
		large.Release()
		require.NoError(t, small.ReserveBytes(50))
	})
}

func TestQueueBoundsBytes(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{8, 100}, QueueCapacity: Usage{100, 200}, MaxWait: time.Second})
		acquireTickets(t, l, "running", 1, 1000)
		for _, org := range []string{"a", "a", "b", "c", "d", "e"} {
			startWaiter(t, l, org, 90, nil)
		}
		if expected := (Usage{3, 270}); l.queued != expected {
			t.Errorf("the queue holds %v, expected %v: one request of a, and one past the limit", l.queued, expected)
		}
	})
}

func TestRefusalsFurtherDownLimitOnlyTheirOrgUntilItIsServed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newTestLimiter()
		for _, ticket := range acquireTickets(t, l, "flood", 6, 0)[1:] {
			ticket.ReportRefusal()
			ticket.Release()
		}
		served := acquireTickets(t, l, "flood", 1, 0)[0]
		expectRefusal(t, l, "flood", 0)
		for _, ticket := range acquireTickets(t, l, "other", 6, 0) {
			ticket.Release()
		}
		served.Release()
		for range 50 {
			acquireTickets(t, l, "flood", 1, 0)[0].Release()
		}
		acquireTickets(t, l, "flood", 5, 0)
	})
}

func TestRefusalsFurtherDownLeaveOrdinaryConcurrencyUnlessTheOrgFloods(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{RequestCount: 1024}, MinRequestCount: 192})
		refuseRequests := func(tickets []*Ticket) {
			for _, ticket := range tickets {
				ticket.ReportRefusal()
				ticket.Release()
			}
		}
		refuseRequests(acquireTickets(t, l, "acme", 4, 0)[1:])
		tickets := acquireTickets(t, l, "acme", 31, 0)
		for range minFloodLead {
			expectRefusal(t, l, "acme", 0)
		}
		refuseRequests(tickets)
		acquireTickets(t, l, "acme", minOrgRequestLimit-1, 0)
		expectRefusal(t, l, "acme", 0)
	})
}

func TestSlowRequestsLowerTheLimitUnlessTheyFailed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{RequestCount: 16}, MinRequestCount: 4})
		expectLimit := func(duration time.Duration, isIgnored bool, expected int64) {
			t.Helper()
			for range 100 {
				ticket := acquireTickets(t, l, "a", 1, 0)[0]
				if time.Sleep(duration); isIgnored {
					ticket.IgnoreOutcome()
				}
				ticket.Release()
			}
			if actual := l.config.Capacity.RequestCount; actual != expected {
				t.Errorf("after requests of %s (ignored: %t) the limit is %d, expected %d", duration, isIgnored, actual, expected)
			}
		}
		expectLimit(2*slowRequestDuration, true, 16)
		expectLimit(2*slowRequestDuration, false, 4)
		expectLimit(0, false, 16)
	})
}

func TestStandingQueueRefusesOnlyItsOrganizationWithoutWaiting(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		limiter := NewLimiter(Config{Capacity: Usage{RequestCount: 1}, OrgRequestCount: 1, QueueCapacity: Usage{RequestCount: 100}, MaxWait: time.Minute, MaxQueueAge: time.Second})
		measureWait := func(org string) time.Duration {
			start := time.Now()
			_, _ = limiter.Acquire(t.Context(), org, 0)
			return time.Since(start)
		}
		measureWait("flood")
		go measureWait("flood")
		time.Sleep(time.Second)
		require.Zero(t, measureWait("flood"))
		require.Equal(t, time.Minute, measureWait("another"))
	})
}
