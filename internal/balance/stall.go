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

	// Unless a request is overdue, a server gets a probe for turnsPerProbe of its turns.
	turnsPerProbe    = 4
	minProbeInterval = 50 * time.Millisecond
)

// StallDetector finds a server whose machine does not run for part of the time. It measures round trips that include no work
// and no wait for another server. The latency of requests cannot tell such a server from one that waits for it.
type StallDetector struct {
	mutex sync.Mutex
	// Both are 0 before the first sample.
	meanRoundTrip, shortestRoundTrip time.Duration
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
		d.meanRoundTrip, d.shortestRoundTrip = roundTrip, roundTrip
	}
	roundTrip = min(roundTrip, d.shortestRoundTrip+maxStallSample)
	d.shortestRoundTrip = min(roundTrip, d.shortestRoundTrip+(roundTrip-d.shortestRoundTrip)/shortestRiseDivisor)
	difference := roundTrip - d.meanRoundTrip
	d.meanRoundTrip = min(d.meanRoundTrip+max(difference/meanRiseDivisor, difference/meanFallDivisor), d.shortestRoundTrip+maxStallSample)
}

// AdmitProbe reports whether the caller must send a request that the server answers at once, and then call EndProbe.
// isOverdue means that a request has outlasted its hedge delay.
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
func (d *StallDetector) IsStalling() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	limit := d.shortestRoundTrip + minStallDelay
	return d.meanRoundTrip > limit || d.isProbing && time.Since(d.probeTime) > limit
}
