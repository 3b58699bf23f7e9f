package pressure

import (
	"math"
	"time"
)

const (
	// In one interval, a limit changes by pacerGain of itself for each tolerated delay by which the wait differs from the tolerated one.
	pacerGain      = 0.1
	minPacerFactor = 0.5
	// Work can delay requests well after it has started. So after a decrease to decreaseFactor or less, the gain of increases
	// rises from 0 over recoveryIntervalCount intervals.
	recoveryIntervalCount = 10
	// A limit that has been under twice its minimum for settlingIntervalCount intervals is not the cause of the remaining wait.
	settlingIntervalCount = 15
	// baselineGain is the weight of one control interval in the baseline, and slowBaselineGain that of any other interval.
	baselineGain, slowBaselineGain = 0.25, 0.05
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
	// noise is how much the wait varies without the work, as from stolen CPU time. lastWait is the previous wait.
	noise, lastWait float64
	// growthCount is the number of intervals since the last large decrease, and lowCount that for which the limit has been low.
	growthCount, lowCount int
	controlCount          int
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
	p.updateBaseline(waits, interval)
	if interval.isPaused {
		return false
	}
	p.meanUsage, p.growthCount = addToMean(p.meanUsage, interval.usage), p.growthCount+1
	maxLimit := p.maxLimit
	if !interval.isLimited {
		// An unused part is dropped, so new work starts slowly, and a decrease has an effect.
		maxLimit = min(maxLimit, max(2*p.meanUsage, p.initialLimit))
	}
	// Decreases are steeper than increases, so noise would drive the limit down unless it lowered the gain.
	toleratedDelay := p.tolerance.Seconds() + p.baseline/4
	headroom := min((p.baseline+toleratedDelay-waits.mean.Seconds())/(toleratedDelay+2*p.noise), 1)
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
	p.limit = min(max(min(p.limit, maxLimit)*factor, p.minLimit), maxLimit)
	return waits.mean.Seconds() > p.baseline+toleratedDelay+p.noise
}

func (p *pacer) updateBaseline(waits waitInterval, interval pacerInterval) {
	if p.lowCount++; p.limit >= 2*p.minLimit {
		p.lowCount = 0
	}
	if waits.waitCount == 0 {
		return
	}
	wait, maxBaseline := waits.mean.Seconds(), p.maxBaseline.Seconds()
	change := min(math.Abs(wait-p.lastWait), maxBaseline)
	p.meanWait, p.lastWait = addToMean(p.meanWait, wait), wait
	if interval.isPaused || p.lowCount >= settlingIntervalCount {
		// The first control intervals count equally.
		p.controlCount++
		gain := max(baselineGain, 1/float64(p.controlCount))
		if interval.isPaused && p.controlCount > 1 {
			// The previous wait includes the work's effect.
			change = min(math.Abs(wait-p.baseline), maxBaseline)
		}
		p.noise += baselineGain * (change - p.noise)
		p.baseline = min(p.baseline+gain*(wait-p.baseline), maxBaseline)
		return
	}
	if interval.usage == 0 && !interval.isLimited {
		p.noise += slowBaselineGain * (change - p.noise)
	}
	// The work cannot shorten waits. The average keeps the baseline from following the least sample of a noisy signal.
	p.baseline += slowBaselineGain * min(p.meanWait-p.baseline, 0)
}
