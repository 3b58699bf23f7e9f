package fakeclock

import (
	"sync"
	"testing"
	"time"
)

// A goroutine that receives from an expired timer fires it on its own thread.
func TestConcurrentlyFiredTimersDoNotCrashRaceDetector(t *testing.T) {
	const roundCount = 2000
	RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		var workers sync.WaitGroup
		for range 32 {
			workers.Go(func() {
				for range roundCount {
					timer := time.NewTimer(time.Millisecond)
					time.Sleep(time.Second)
					<-timer.C
				}
			})
		}
		workers.Wait()
		if elapsed := time.Since(startTime); elapsed != roundCount*time.Second {
			t.Errorf("the clock advanced by %s, expected %s", elapsed, roundCount*time.Second)
		}
	})
}
