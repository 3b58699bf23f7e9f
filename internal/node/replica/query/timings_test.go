package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestTimingsSeparateTheWaitForASlotFromTheRun(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		server := NewServer(Config{Limiter: NewLimiter(1, func() bool { return false }), Metrics: NewMetrics(nil)})
		other, err := server.scheduler.acquireSlot(t.Context(), "acme", false)
		require.NoError(t, err)
		time.AfterFunc(30*time.Millisecond, other.release)
		c := &call{Server: server, reads: make([]*pb.PartitionRead, 2), timings: []*pb.PartitionTimings{{}, {}}}
		require.NoError(t, c.runTasks(func(w *worker, index int) (err error) {
			if index == 0 {
				w.ticket, err = w.scheduler.acquireSlot(t.Context(), "acme", false)
			}
			time.Sleep(time.Duration(4+index) * time.Millisecond)
			return err
		}))
		require.Equal(t, []*pb.PartitionTimings{{Queue: 30e6, Run: 4e6}, {Run: 5e6}}, c.timings)
	})
}
