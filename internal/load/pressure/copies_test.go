package pressure

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCopies runs three nodes that always have segments to send. All requests wait for getWait, which takes the time since
// the start of the build and the nodes' mean rate. It returns the means over a build of 25 s.
func simulateCopies(getWait func(elapsed time.Duration, mebibytesPerSecond float64) time.Duration) (meanRate float64, meanWait time.Duration) {
	const intervalCount = 250
	budgets, start := []*copyBudget{newCopyBudget(), newCopyBudget(), newCopyBudget()}, time.Unix(1000, 0)
	for i := -100; i < intervalCount; i++ {
		elapsed, rate := time.Duration(i)*sampleInterval, 0.0
		for _, b := range budgets {
			if i >= 0 && !b.isControlInterval {
				b.sentBytes.Store(int64(b.pacer.limit * sampleInterval.Seconds()))
				rate += b.pacer.limit / (1 << 20) / float64(len(budgets))
			}
		}
		for _, b := range budgets {
			wait := min(getWait(elapsed, rate), sampleInterval)
			if b.adjustRate(waitInterval{mean: wait, waitCount: 100}, start.Add(elapsed)); i >= 0 {
				meanWait += wait / time.Duration(intervalCount*len(budgets))
			}
		}
		meanRate += rate / intervalCount
	}
	return meanRate, meanWait
}

func TestCopiesTolerateOnlyTheDelayThatTheyDoNotCause(t *testing.T) {
	for name, test := range map[string]struct{ workerDelay, stallDelay, episodeDelay time.Duration }{
		"quiet":                   {},
		"workers":                 {workerDelay: 15 * time.Millisecond},
		"stolen time":             {stallDelay: 40 * time.Millisecond},
		"workers and stolen time": {workerDelay: 15 * time.Millisecond, stallDelay: 40 * time.Millisecond},
		"episodes of stolen time": {workerDelay: 10 * time.Millisecond, episodeDelay: 30 * time.Millisecond},
	} {
		const idleWait, linkMebibytesPerSecond = 4 * time.Millisecond, 200
		random := rand.New(rand.NewPCG(1, 2))
		rate, wait := simulateCopies(func(elapsed time.Duration, mebibytesPerSecond float64) time.Duration {
			// The link is a queue with a service time of 1 ms. One interval in five has a stall.
			wait := idleWait + time.Duration(float64(time.Millisecond)/max(1-mebibytesPerSecond/linkMebibytesPerSecond, 0.01))
			if elapsed >= 0 {
				wait += test.workerDelay
			}
			// An episode takes 3 s of every 6.
			if (elapsed+time.Minute)%(6*time.Second) < 3*time.Second {
				wait += time.Duration(random.ExpFloat64() * float64(test.episodeDelay))
			}
			return wait + time.Duration(float64(random.IntN(5)/4)*random.Float64()*float64(test.stallDelay))
		})
		otherWait := idleWait + time.Millisecond + test.workerDelay + test.stallDelay/10 + test.episodeDelay/2
		t.Logf("%s: rate=%.0f MiB/s, wait=%s, otherWait=%s", name, rate, wait, otherWait)
		require.Greater(t, rate, 0.6*linkMebibytesPerSecond, name)
		require.Less(t, wait, otherWait*3/2+copyPacing.tolerance, name)
	}
}
