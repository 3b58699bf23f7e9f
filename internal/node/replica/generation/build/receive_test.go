package build

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnitsFarBackInASlowQueueAreBuiltAgain(t *testing.T) {
	const slowSource, fastSource, unitBytes = 1, 2, 100 << 20
	c := NewCapacity(func() int { return 8 }, 8)
	c.recordBuild(unitBytes, 2*time.Second)
	queueUnits := func(source NodeID, transferDuration time.Duration) (units []*unit) {
		c.queueCopy(source, &unit{bytes: unitBytes})(transferDuration)
		for range 6 {
			units = append(units, &unit{bytes: unitBytes})
			c.queueCopy(source, units[len(units)-1])
		}
		return units
	}
	slow, fast := queueUnits(slowSource, time.Second), queueUnits(fastSource, time.Second/2)
	require.False(t, c.isBuildFaster(fast[5]))
	require.False(t, c.isBuildFaster(slow[3]))
	require.True(t, c.isBuildFaster(slow[4]))
	slow[4].isBuiltHere.Store(true)
	require.True(t, c.isBuildFaster(slow[5]))
	slow[3].isBuiltHere.Store(true)
	require.False(t, c.isBuildFaster(slow[5]))
}
