package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestRecoveryLastsWhileReplicasArrive(t *testing.T) {
	for stuckCount, expectedDuration := range map[int]time.Duration{0: 100 * time.Second, 2: 60*time.Second + maxRecoveryDuration} {
		fakeclock.RunTest(t, func(t *testing.T) {
			start := time.Now()
			isComplete := waitWhileDecreasing(t.Context(), func() int { return max(5-int(time.Since(start)/(20*time.Second)), stuckCount) })
			require.Equal(t, stuckCount == 0, isComplete)
			require.Equal(t, expectedDuration, time.Since(start))
		})
	}
}
