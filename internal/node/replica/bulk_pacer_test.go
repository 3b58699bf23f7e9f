package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestDelayedSearchesPaceOnlyBulkRecordsAndOnlyForAWhile(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		limiter := newRequestLimiter(pressure.New(vfs.NewMem(), ""))
		limiter.bulkPacer.coreCount = 2
		measureAdmission := func(class changelog.Class, cost int64) time.Duration {
			start := time.Now()
			release, err := limiter.admitRecord(t.Context(), []*pb.Operation{{Org: "acme"}}, class, cost, 0)
			require.NoError(t, err)
			release()
			return time.Since(start)
		}
		endIntervals := func(intervalCount int, delayedSearchCount int64) {
			for range intervalCount {
				limiter.bulkPacer.endInterval(delayedSearchCount)
			}
			measureAdmission(changelog.ClassBulk, 1<<20)
		}
		endIntervals(10, minDelayedSearchCount-1)
		require.Zero(t, measureAdmission(changelog.ClassBulk, 1<<20))

		endIntervals(10, minDelayedSearchCount)
		require.Zero(t, measureAdmission(changelog.ClassUrgent, operationCostBytes))
		require.Zero(t, measureAdmission(changelog.ClassEdit, 1<<20))
		require.Equal(t, maxPermissionPacingDelay, measureAdmission(changelog.ClassUrgent, 1<<20))
		require.Equal(t, maxTextPacingDelay, measureAdmission(changelog.ClassBulk, 1<<20))

		endIntervals(120, 0)
		require.Zero(t, measureAdmission(changelog.ClassBulk, 1<<20))
	})
}
