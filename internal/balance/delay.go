package balance

import (
	"sync"
	"time"
)

const (
	// MinDelay is the least estimate, so servers with shorter round trips count as equal.
	MinDelay = 6 * time.Millisecond
	// maxSampleExcess bounds a sample's excess over the mean, so that few probes end the effect of a long pause.
	maxSampleExcess = 64 * time.Millisecond
	// A sample's weight is the time since the last one over delayTimeConstant, up to maxSampleWeight. So one probe stands
	// for all the requests that met the same stall and were hedged, and the estimate has little noise under traffic.
	delayTimeConstant, maxSampleWeight = time.Second, 1.0 / 4

	// ProbeInterval is the least time between a sample and the next probe of an avoided server.
	ProbeInterval = 200 * time.Millisecond
	// An avoided server gets a probe for at most one of choicesPerProbe choices.
	choicesPerProbe = 4
)

// DelayEstimator averages the round trips to one server, without the time in its handler. They include the time for which its
// machine does not run, but no work and no wait for another server. So servers with different work are comparable.
type DelayEstimator struct {
	mutex      sync.Mutex
	mean       time.Duration
	sampleTime time.Time
	// probeTime is the start of the running probe, or zero.
	probeTime time.Time
	// choiceCount counts the calls of AdmitProbe since the last probe.
	choiceCount int
}

// RecordDelay adds a round trip.
func (e *DelayEstimator) RecordDelay(delay time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addSampleLocked(delay)
}

func (e *DelayEstimator) addSampleLocked(delay time.Duration) {
	now := time.Now()
	weight := min(float64(now.Sub(e.sampleTime))/float64(delayTimeConstant), maxSampleWeight)
	if delay < e.mean && e.mean > 2*MinDelay {
		weight /= 2 // A machine that stalls answers some probes at once.
	}
	e.mean, e.sampleTime = e.mean+time.Duration(weight*float64(min(delay-e.mean, maxSampleExcess))), now
}

// EstimateDelay returns the expected round trip. A running probe counts with half of its age.
func (e *DelayEstimator) EstimateDelay(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.probeTime.IsZero() {
		return max(e.mean, MinDelay)
	}
	return max(e.mean, MinDelay, now.Sub(e.probeTime)/2)
}

// AdmitProbe reports whether the caller must send a request that the server answers at once, and then call EndProbe.
// isOverdue means that a request is being hedged, and so may never give its sample.
func (e *DelayEstimator) AdmitProbe(isOverdue bool) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.choiceCount++; !e.probeTime.IsZero() || !isOverdue && (e.choiceCount < choicesPerProbe || time.Since(e.sampleTime) < ProbeInterval) {
		return false
	}
	e.probeTime, e.choiceCount = time.Now(), 0
	return true
}

// EndProbe records the end of a probe, whatever its outcome.
func (e *DelayEstimator) EndProbe() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addSampleLocked(time.Since(e.probeTime))
	e.probeTime = time.Time{}
}
