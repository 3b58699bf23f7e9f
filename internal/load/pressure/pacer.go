package pressure

import "time"

const (
	// In one interval, a limit changes by pacerGain of itself for each tolerated delay by which the wait differs from the tolerated one.
	pacerGain      = 0.1
	minPacerFactor = 0.5
	// Work can delay requests well after it has started. So after a decrease to decreaseFactor or less, the gain of increases
	// rises from 0 over recoveryIntervalCount intervals.
	recoveryIntervalCount = 10
	// A limit that has been under twice its minimum for settlingIntervalCount intervals is not the cause of the remaining wait.
	settlingIntervalCount = 15
	// baselineGain is the weight of one control interval in the baseline.
	baselineGain = 0.25
)

// pacerConfig describes one kind of work. Its limits are in the work's own unit.
type pacerConfig struct {
	initialLimit, minLimit, maxLimit float64
	// The work may lengthen the mean wait by tolerance plus a quarter of the baseline.
	tolerance time.Duration
	// A wait above maxBaseline counts as a delay, whatever its cause.
	maxBaseline time.Duration
}

// pacer finds the highest limit of some work at which requests wait little longer than without it. Only a delay that a lower
// limit removes lowers the limit: the baseline is the wait in control intervals, in which the work is paused or has long been
// at its minimum. It is not safe for concurrent use. journal/one-pacer.md has the design.
type pacer struct {
	pacerConfig
	limit float64
	// baseline and meanWait are in seconds. meanWait and meanUsage are moving averages.
	baseline, meanWait, meanUsage float64
	// growthCount is the number of intervals since the last large decrease, and lowCount that for which the limit has been low.
	growthCount, lowCount int
}

// pacerInterval is what a pacer's work has done in one interval.
type pacerInterval struct {
	// usage is in the unit of the limit.
	usage float64
	// isLimited means that work has waited for the limit.
	isLimited bool
	isPaused  bool
	// hasRemoteDelay means that the work delays the requests of another node.
	hasRemoteDelay bool
}

func newPacer(config pacerConfig) pacer {
	return pacer{pacerConfig: config, limit: config.initialLimit, growthCount: recoveryIntervalCount}
}

// adjustLimit ends an interval, and reports whether its waits were longer than tolerated.
func (p *pacer) adjustLimit(waits waitInterval, interval pacerInterval) (isDelayed bool) {
	p.updateBaseline(waits, interval.isPaused)
	if interval.isPaused {
		return false
	}
	p.meanUsage, p.growthCount = addToMean(p.meanUsage, interval.usage), p.growthCount+1
	if !interval.isLimited {
		// An unused part is dropped, so new work starts slowly, and a decrease has an effect.
		p.limit = min(p.limit, max(2*p.meanUsage, p.initialLimit))
	}
	headroom := min(1-(waits.mean.Seconds()-p.baseline)/(p.tolerance.Seconds()+p.baseline/4), 1)
	factor := max(1+pacerGain*headroom, minPacerFactor)
	switch {
	case interval.hasRemoteDelay:
		factor = min(factor, decreaseFactor)
	case interval.isLimited && waits.waitCount == 0 && p.growthCount > 1:
		factor = maxGrowthFactor
	case headroom > 0:
		factor = 1 + pacerGain*headroom*min(float64(p.growthCount)/recoveryIntervalCount, 1)
	}
	if factor <= decreaseFactor {
		p.growthCount = 0
	}
	p.limit = min(max(p.limit*factor, p.minLimit), p.maxLimit)
	return headroom < 0
}

func (p *pacer) updateBaseline(waits waitInterval, isPaused bool) {
	if p.lowCount++; p.limit >= 2*p.minLimit {
		p.lowCount = 0
	}
	if waits.waitCount == 0 {
		return
	}
	p.meanWait = addToMean(p.meanWait, waits.mean.Seconds())
	if isPaused || p.lowCount >= settlingIntervalCount {
		p.baseline = min(p.baseline+baselineGain*(waits.mean.Seconds()-p.baseline), p.maxBaseline.Seconds())
	} else if p.meanWait < p.baseline {
		// The work cannot shorten waits. The average keeps the baseline from following the least sample of a noisy signal.
		p.baseline += baselineGain * (p.meanWait - p.baseline)
	}
}
