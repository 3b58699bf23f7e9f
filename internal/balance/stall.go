package balance

import (
	"sync"
	"time"
)

const (
	// A server is stalling while its mean round trip exceeds its shortest by minStallDelay.
	minStallDelay = 8 * time.Millisecond
	// maxStallSample bounds that excess for one sample, so that few probes end the effect of a long pause.
	maxStallSample = 64 * time.Millisecond
	// Each sample moves an estimate by its difference over one of these. The mean rises faster than it falls, so it
	// stays high between stalls. The shortest round trip rises only to follow a changed network route.
	meanRiseDivisor, meanFallDivisor, shortestRiseDivisor = 4, 8, 64
	// The long mean ranks stalling servers. A busy one has short delays, and must stay ahead of one that seldom runs.
	longMeanDivisor = 16
	// A stalling server costs minStallFactor times as much, times the square of its long mean's excess in units of stallDelayUnit.
	minStallFactor = 16
	stallDelayUnit = 4 * time.Millisecond

	// Unless a request is overdue, a server gets a probe for turnsPerProbe of its turns.
	turnsPerProbe    = 4
	minProbeInterval = 50 * time.Millisecond
)

// StallDetector finds a server whose machine does not run for part of the time. It measures round trips that include no work
// and no wait for another server. The latency of requests cannot tell such a server from one that waits for it.
type StallDetector struct {
	mutex sync.Mutex
	// All are 0 before the first sample.
	meanRoundTrip, longMeanRoundTrip, shortestRoundTrip time.Duration
	// probeTime is the start of the last probe, and turnCount counts the calls of AdmitProbe since.
	probeTime time.Time
	turnCount int
	isProbing bool
}

// RecordRoundTrip adds the latency of a request, less the time in the server's handler.
func (d *StallDetector) RecordRoundTrip(roundTrip time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addSampleLocked(roundTrip)
}

func (d *StallDetector) addSampleLocked(roundTrip time.Duration) {
	if roundTrip = max(roundTrip, 1); d.shortestRoundTrip == 0 {
		d.meanRoundTrip, d.longMeanRoundTrip, d.shortestRoundTrip = roundTrip, roundTrip, roundTrip
	}
	roundTrip = min(roundTrip, d.shortestRoundTrip+maxStallSample)
	d.shortestRoundTrip = min(roundTrip, d.shortestRoundTrip+(roundTrip-d.shortestRoundTrip)/shortestRiseDivisor)
	d.longMeanRoundTrip += (roundTrip - d.longMeanRoundTrip) / longMeanDivisor
	difference := roundTrip - d.meanRoundTrip
	d.meanRoundTrip = min(d.meanRoundTrip+max(difference/meanRiseDivisor, difference/meanFallDivisor), d.shortestRoundTrip+maxStallSample)
}

// AdmitProbe reports whether the caller must send a request that the server answers at once, and then call EndProbe.
// isOverdue means that a request is being hedged.
func (d *StallDetector) AdmitProbe(isOverdue bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.turnCount++; d.isProbing || !isOverdue && d.turnCount < turnsPerProbe || time.Since(d.probeTime) < minProbeInterval {
		return false
	}
	d.probeTime, d.turnCount, d.isProbing = time.Now(), 0, true
	return true
}

// EndProbe records the end of a probe, whatever its outcome.
func (d *StallDetector) EndProbe() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isProbing = false
	d.addSampleLocked(time.Since(d.probeTime))
}

// IsStalling reports whether recent round trips were late, or the running probe is.
func (d *StallDetector) IsStalling() bool { return d.EstimateStallFactor() > 1 }

// EstimateStallFactor returns 1 unless the server is stalling, and then more the longer its stalls are.
func (d *StallDetector) EstimateStallFactor() float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var probeDuration time.Duration
	if d.isProbing {
		probeDuration = time.Since(d.probeTime)
	}
	if max(d.meanRoundTrip, probeDuration) <= d.shortestRoundTrip+minStallDelay {
		return 1
	}
	// A request that meets a stall waits for half of it, on average.
	unitCount := max(1, float64(max(d.longMeanRoundTrip, probeDuration/2)-d.shortestRoundTrip)/float64(stallDelayUnit))
	return minStallFactor * unitCount * unitCount
}
