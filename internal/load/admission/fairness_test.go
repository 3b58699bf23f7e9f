package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestManySmallOrgsPassALimitThatFloodsHaveLowered(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const maxCount, floodCount = 128, 64
		l := NewLimiter(Config{Capacity: Usage{RequestCount: maxCount}, MinRequestCount: floodCount, QueueCapacity: Usage{RequestCount: 32}})
		for range 100 {
			slow := acquireTickets(t, l, "a", 1, 0)[0]
			time.Sleep(2 * slowRequestDuration)
			slow.Release()
		}
		for _, org := range []string{"a", "b", "c", "d"} {
			acquireTickets(t, l, org, floodCount/4, 0)
		}
		expectRefusal(t, l, "a", 0)
		for i := range (2*maxCount - floodCount) / 2 {
			acquireTickets(t, l, strconv.Itoa(i), 2, 0)
		}
		expectRefusal(t, l, "last", 0)
	})
}

func TestSmallRequestsDoNotWaitBehindFloodsOfLargeOnes(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{1000, 900}, QueueCapacity: Usage{RequestCount: 32}, MaxWait: time.Second})
		for _, org := range []string{"a", "b", "c", "d"} {
			acquireTickets(t, l, org, 1, 200)
		}
		startWaiter(t, l, "a", 200, make(chan *Ticket, 1))
		start := time.Now()
		if acquireTickets(t, l, "fifth", 10, 1); time.Since(start) > 0 {
			t.Errorf("10 requests of 1 byte waited %s with 100 bytes free", time.Since(start))
		}
	})
}
