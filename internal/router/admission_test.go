package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/genswitch/genswitch/internal/apierror"
)

func acquireTickets(t *testing.T, l *limiter, org string, count int) (tickets []*ticket) {
	t.Helper()
	for range count {
		acquired, err := l.acquire(t.Context(), org, 0)
		requireNoError(t, err)
		tickets = append(tickets, acquired)
	}
	return tickets
}

func expectRefusal(t *testing.T, l *limiter, org string, byteCount int64) {
	t.Helper()
	if _, err := l.acquire(t.Context(), org, byteCount); !apierror.HasCode(err, apierror.Overloaded) {
		t.Errorf("%s request of %s: error = %v, expected overloaded", l.class, org, err)
	}
}

func TestOneOrgCannotFillALimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edits := newLimiter(classEdit, usage{8, 100}, time.Second)
		bulk := newLimiter(classBulk, usage{8, 100}, time.Second, edits)
		tickets := acquireTickets(t, edits, "flood", 6)
		expectRefusal(t, edits, "flood", 0)
		acquireTickets(t, bulk, "other", 1)
		tickets = append(tickets, acquireTickets(t, edits, "other", 2)...)
		expectRefusal(t, edits, "third", 0)
		expectRefusal(t, bulk, "other", 0)
		for _, held := range tickets {
			held.release()
		}
		if edits.used != (usage{}) || len(edits.orgs) != 0 || len(edits.waiters) != 0 {
			t.Errorf("idle limiter has usage %v, %d organizations and %d waiters", edits.used, len(edits.orgs), len(edits.waiters))
		}
	})
}

func TestFreedCapacityGoesToTheSmallestOrg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(classQuery, usage{8, 100}, time.Second)
		tickets := append(acquireTickets(t, l, "flood", 6), acquireTickets(t, l, "other", 2)...)
		admitted := make(chan string, 6)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, org := range []string{"flood", "flood", "flood", "flood", "flood", "small"} {
			go func() {
				if _, err := l.acquire(ctx, org, 0); err == nil {
					admitted <- org
				}
			}()
			synctest.Wait()
		}
		if len(l.waiters) != 5 {
			t.Errorf("%d requests wait, expected 4 of the flood and 1 other", len(l.waiters))
		}
		tickets[0].release()
		if org := <-admitted; org != "small" {
			t.Errorf("%s was admitted first", org)
		}
	})
}

func TestLimiterBoundsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(classBulk, usage{8, 100}, time.Second)
		large := acquireTickets(t, l, "a", 1)[0]
		requireNoError(t, large.reserveBytes(1000))
		expectRefusal(t, l, "b", 26)
		small, err := l.acquire(t.Context(), "b", 25)
		requireNoError(t, err)
		if err := small.reserveBytes(1); !apierror.HasCode(err, apierror.Overloaded) {
			t.Errorf("error = %v, expected overloaded", err)
		}
		large.release()
		requireNoError(t, small.reserveBytes(50))
	})
}
