package admission

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func beginTransfers(tickets []*Ticket) (interruptCount *int) {
	interruptCount = new(int)
	for _, ticket := range tickets {
		ticket.BeginTransfer(func() { *interruptCount++ })
	}
	return interruptCount
}

func TestOnlyLargerOrStalledTransfersAreEvicted(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{8, 100}, QueueCapacity: Usage{RequestCount: 8}, MaxWait: stallTimeout / 2})
		uploads := append(acquireTickets(t, l, "a", 1, 50), acquireTickets(t, l, "b", 1, 50)...)
		interruptCount := beginTransfers(uploads)
		acquireTickets(t, newTestLimiter(l), "a", 1, 0)
		expectRefusal(t, l, "equal", 50)
		require.NoError(t, uploads[1].ReportProgress())

		small := acquireTickets(t, l, "small", 1, 1)[0]
		if err := uploads[0].EndTransfer(); *interruptCount != 1 || !apierror.HasCode(err, apierror.Overloaded) {
			t.Fatalf("%d interrupts and error %v, expected the eviction of the upload without progress", *interruptCount, err)
		}
		time.Sleep(stallTimeout)
		require.NoError(t, small.ReserveBytes(60))
		if uploads[1].ReportProgress() == nil {
			t.Error("a stalled transfer was not evicted for a larger request")
		}
	})
}

func TestTransferTimeDoesNotLowerTheLimit(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{RequestCount: 16}, MinRequestCount: 4})
		tickets := acquireTickets(t, l, "slow", 12, 0)
		beginTransfers(tickets)
		time.Sleep(9 * time.Second)
		for _, ticket := range tickets {
			require.NoError(t, ticket.EndTransfer())
			ticket.Release()
		}
		acquireTickets(t, l, "other", 12, 0)
	})
}

func TestFourFloodsRefuseNothingOfAFifthOrg(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		edits := NewLimiter(Config{Capacity: Usage{RequestCount: 32}, MinRequestCount: 32, QueueCapacity: Usage{RequestCount: 32}, MaxWait: time.Second})
		bulk, admitted := newTestLimiter(edits), make(chan *Ticket, 64)
		var tickets []*Ticket
		for _, org := range []string{"a", "b", "c", "d"} {
			tickets = append(tickets, acquireTickets(t, edits, org, 8, 0)...)
		}
		for _, ticket := range tickets {
			startWaiter(t, edits, ticket.org.name, 0, admitted)
		}
		expectRefusal(t, bulk, "a", 0)
		acquireTickets(t, bulk, "fifth", 1, 0)
		first := acquireTickets(t, edits, "fifth", 1, 0)[0]
		startWaiter(t, edits, "fifth", 0, admitted)
		first.Release()
		if synctest.Wait(); len(admitted) != 1 || (<-admitted).org.name != "fifth" {
			t.Error("the second request of the fifth organization was not queued and admitted")
		}
	})
}

func TestCongestionByManyOrgsRefusesAllOfALowerClass(t *testing.T) {
	edits := newTestLimiter()
	for i := range 8 {
		acquireTickets(t, edits, strconv.Itoa(i), 1, 0)
	}
	expectRefusal(t, newTestLimiter(edits), "other", 0)
}

func TestRandomTransfersKeepTheAccountsExact(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l, evictionCount := newTestLimiter(), 0
		var clients sync.WaitGroup
		for seed := range uint64(20) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					ticket, err := l.Acquire(t.Context(), strconv.Itoa(random.IntN(4)), random.Int64N(40))
					if err != nil {
						continue
					}
					ticket.BeginTransfer(func() { evictionCount++ })
					time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
					_, _ = ticket.ReserveBytes(random.Int64N(40)), ticket.EndTransfer()
					l.mutex.Lock()
					if l.used.subtract(Usage{ByteCount: l.excessBytes}).exceeds(l.config.Capacity) || l.excessBytes > 75 {
						t.Errorf("usage %v with an excess of %d bytes exceeds the capacity", l.used, l.excessBytes)
					}
					l.mutex.Unlock()
					ticket.Release()
				}
			})
		}
		clients.Wait()
		if evictionCount == 0 || l.used != (Usage{}) || l.excessBytes != 0 || l.transferring != (Usage{}) || len(l.orgs)+len(l.transfers)+len(l.waiting) > 0 {
			t.Errorf("after %d evictions: usage %v, transferring %v, %d organizations", evictionCount, l.used, l.transferring, len(l.orgs))
		}
	})
}
