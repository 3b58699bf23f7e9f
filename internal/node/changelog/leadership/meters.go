package leadership

import (
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

// LagMeter measures how long one log index takes to reach another.
type LagMeter struct {
	targetIndex uint64
	// lastTickCount is the time that the previous target took.
	startTick, lastTickCount int64
}

// RecordIndexes is called at every tick.
func (m *LagMeter) RecordIndexes(tick int64, reachedIndex, targetIndex uint64) {
	if reachedIndex >= targetIndex {
		*m = LagMeter{startTick: tick}
	} else if reachedIndex >= m.targetIndex {
		*m = LagMeter{targetIndex, tick, tick - m.startTick}
	}
}

func (m *LagMeter) getAge(tick int64) int64 { return tick - m.startTick }

// IsLagging stays true until a target is reached within maxTicks.
func (m *LagMeter) IsLagging(tick, maxTicks int64) bool {
	return max(m.getAge(tick), m.lastTickCount) > maxTicks
}

// AcknowledgementMeter measures how long a follower takes to acknowledge new entries.
type AcknowledgementMeter struct {
	// awaitedIndex is 0 while the follower has the whole log.
	awaitedIndex                          uint64
	startTick, lastEndTick, lastTickCount int64
}

// RecordIndexes is called at every tick of a leader.
func (m *AcknowledgementMeter) RecordIndexes(tick int64, matchIndex, lastIndex uint64) {
	if m.awaitedIndex != 0 && matchIndex >= m.awaitedIndex {
		*m = AcknowledgementMeter{lastEndTick: tick, lastTickCount: tick - m.startTick}
	}
	if m.awaitedIndex == 0 && matchIndex < lastIndex {
		m.awaitedIndex, m.startTick = lastIndex, tick
	}
}

// GetRecentTicks returns the longer of the last and the running measurement, or 0 if none has ended within maxAgeTicks.
func (m *AcknowledgementMeter) GetRecentTicks(tick, maxAgeTicks int64) int64 {
	switch {
	case m.lastTickCount == 0 || tick-m.lastEndTick > maxAgeTicks:
		return 0
	case m.awaitedIndex != 0:
		return max(m.lastTickCount, tick-m.startTick)
	}
	return m.lastTickCount
}

// delayWindow is the inverse of the weight that a DelayMeter gives its last sample.
const delayWindow = 16

// DelayMeter measures how late a node's ticks and syncs are. One goroutine records, and any may read.
type DelayMeter struct {
	Timing *timing.Timing
	// Both are of type time.Duration. slowDuration is the time for which mean has been at least Timing.SlowDelay.
	mean, slowDuration atomic.Int64
}

// RecordSample is called at every tick.
func (m *DelayMeter) RecordSample(delay time.Duration) {
	delay = min(max(delay, 0), m.Timing.MaxDelaySample)
	mean := m.GetMean()
	mean += (delay - mean) / delayWindow
	if m.mean.Store(int64(mean)); mean < m.Timing.SlowDelay {
		m.slowDuration.Store(0)
	} else {
		m.slowDuration.Add(int64(m.Timing.TickInterval + delay))
	}
}

// LimitMean lowers the mean to maxDelay.
func (m *DelayMeter) LimitMean(maxDelay time.Duration) {
	m.mean.Store(int64(min(maxDelay, m.GetMean())))
}

// GetMean returns the moving average of the samples.
func (m *DelayMeter) GetMean() time.Duration { return time.Duration(m.mean.Load()) }

// IsPersistent reports whether the node has been slow for over Timing.MinSlowDuration.
func (m *DelayMeter) IsPersistent() bool {
	return time.Duration(m.slowDuration.Load()) > m.Timing.MinSlowDuration
}
