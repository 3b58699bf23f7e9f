package pressure

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// simulateBulkLoad keeps the window full beside one small request at a time, and returns the means of the window and of the waits.
func simulateBulkLoad(t *testing.T, drawWait func(*Controller) time.Duration) (meanWindowBytes float64, meanWait time.Duration) {
	const requestCount = 3000
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startController(t, readIdleSystem)
		for range requestCount {
			c.ReportFullWindow()
			wait, duration := c.StartWait(), drawWait(c)
			time.Sleep(duration)
			wait.End()
			meanWindowBytes, meanWait = meanWindowBytes+c.GetState().WindowBytes/requestCount, meanWait+duration/requestCount
		}
	})
	t.Logf("meanWindowBytes=%.0f, meanWait=%s", meanWindowBytes, meanWait)
	return meanWindowBytes, meanWait
}

func TestWindowOpensIfShrinkingItDoesNotShortenWaits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawWait := func(*Controller) time.Duration { return time.Duration(15+random.IntN(35)) * time.Millisecond }
	windowBytes, _ := simulateBulkLoad(t, drawWait)
	require.Greater(t, windowBytes, 8.0*MinWindowBytes)

	windowBytes, _ = simulateBulkLoad(t, func(c *Controller) time.Duration {
		c.ReportWaitingEdits()
		return drawWait(c)
	})
	require.Less(t, windowBytes, 1.0*MinWindowBytes, "edits are waiting")

	windowBytes, _ = simulateBulkLoad(t, func(c *Controller) time.Duration { return 60*time.Millisecond + drawWait(c) })
	require.Less(t, windowBytes, 1.0*MinWindowBytes, "the waits exceed what maxBaseline allows")
}

func TestWindowToleratesNoDelayThatItCauses(t *testing.T) {
	_, wait := simulateBulkLoad(t, func(c *Controller) time.Duration {
		return time.Duration(5+4*c.GetState().WindowBytes/MinWindowBytes) * time.Millisecond
	})
	require.Less(t, wait, 30*time.Millisecond)
}

func TestPermissionChangesAloneShrinkTheWindowOnlyAboveTheirTolerance(t *testing.T) {
	for duration, isExpectedToShrink := range map[time.Duration]bool{60 * time.Millisecond: false, 80 * time.Millisecond: true} {
		fakeclock.RunTest(t, func(t *testing.T) {
			c := startController(t, readIdleSystem)
			for i := range 60 {
				wait := c.StartPermissionWait()
				time.Sleep(time.Duration(i/50) * duration)
				wait.End()
				time.Sleep(time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval + time.Millisecond)))
			}
			require.Equal(t, isExpectedToShrink, c.GetState().WindowBytes < c.window.pacer.initialLimit, "duration=%s", duration)
		})
	}
}
