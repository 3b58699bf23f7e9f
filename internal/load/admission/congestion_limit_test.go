package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOnlyCongestionLimitsAFewSlowRequests(t *testing.T) {
	for _, test := range []struct{ isCongested, hasPromptRequests, isLimited bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			isCongested := test.isCongested
			l := NewLimiter(Config{Capacity: Usage{RequestCount: 1024}, MinRequestCount: 48, IsCongested: func() bool { return isCongested }})
			var tickets []*Ticket
			for i := range 40 {
				tickets = append(tickets, acquireTickets(t, l, fmt.Sprint("slow", i), 1, 0)...)
			}
			time.Sleep(congestedRequestDuration)
			for _, ticket := range tickets[minCongestedRequestCount:] {
				if time.Sleep(100 * time.Millisecond); test.hasPromptRequests {
					acquireTickets(t, l, "prompt", 1, 0)[0].Release()
				}
				ticket.ReportFailure()
				ticket.Release()
			}
			_, err := l.Acquire(t.Context(), "further", 0)
			require.Equal(t, test.isLimited, err != nil, "%+v", test)
			isCongested = false
			acquireTickets(t, l, "afterwards", 100, 0)
		})
	}
}
