package admission

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestRequestGrowsBesideFloodsThatHoldAllBytes(t *testing.T) {
	l := newTestLimiter()
	floods := append(acquireTickets(t, l, "first", 2, 25), acquireTickets(t, l, "second", 2, 25)...)
	require.Error(t, floods[0].ReserveBytes(1))
	for range 2 {
		small, late := acquireTickets(t, l, "small", 1, 0)[0], acquireTickets(t, l, "late", 1, 0)[0]
		require.NoError(t, small.ReserveBytes(20))
		require.NoError(t, small.ReserveBytes(40))
		require.Error(t, late.ReserveBytes(20), "the excess is at most three quarters of the capacity")
		small.Release()
		require.NoError(t, late.ReserveBytes(20))
		late.Release()
	}
}

func TestReservationLastsUntilItsContextEnds(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := NewLimiter(Config{Capacity: Usage{8, 4 << 20}})
		ctx, cancel := context.WithCancel(t.Context())
		first, second := l.NewReservation("acme"), l.NewReservation("acme")
		for _, byteCount := range []int64{1 << 20, 2 << 20, 1 << 20} {
			require.NoError(t, first.GrowTo(ctx, byteCount))
		}
		first.ReleaseAfter(ctx)
		require.NoError(t, second.GrowTo(t.Context(), 1<<20))
		require.Error(t, second.GrowTo(t.Context(), 3<<20))
		require.NoError(t, l.NewReservation("acme").GrowTo(t.Context(), maxUnchargedBytes))
		cancel()
		synctest.Wait()
		require.NoError(t, second.GrowTo(t.Context(), 3<<20))
	})
}
