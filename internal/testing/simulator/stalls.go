package simulator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// Stalls models machines whose cores are all busy. Such a machine handles each connection only at intervals, and sometimes does not run at all.
// All durations are exponential. The zero value has no stalls.
type Stalls struct {
	// A receiver waits MeanWait for a packet, or MeanStall during ConnectionShare of the time.
	MeanWait, MeanStall time.Duration
	// During PauseShare of the time, the whole process is in a pause of MeanStall.
	ConnectionShare, PauseShare float64
}

func drawExponential(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}

// advanceReadTime returns the first time from arrivalTime on at which a connection is read. readTime is the previous result.
// The times do not depend on the traffic, so a busy connection has the same delays as a quiet one.
func (s Stalls) advanceReadTime(readTime, arrivalTime time.Time) time.Time {
	if s.MeanWait == 0 {
		return arrivalTime
	} else if independentTime := arrivalTime.Add(-8 * s.MeanStall); readTime.Before(independentTime) {
		readTime = independentTime
	}
	stallRate, waitRate := s.ConnectionShare/float64(s.MeanStall), (1-s.ConnectionShare)/float64(s.MeanWait)
	for readTime.Before(arrivalTime) {
		mean := s.MeanWait
		if rand.Float64()*(stallRate+waitRate) < stallRate {
			mean = s.MeanStall
		}
		readTime = readTime.Add(drawExponential(mean))
	}
	return readTime
}

// StartStalls gives the running process p stalls until ctx ends.
func (p *Process) StartStalls(ctx context.Context, stalls Stalls) {
	e := p.running
	e.stalls = stalls
	go func() {
		for ctxtime.TrySleep(ctx, drawExponential(time.Duration(float64(stalls.MeanStall)/stalls.PauseShare))) {
			e.goroutines.IsPaused = true
			time.Sleep(drawExponential(stalls.MeanStall))
			e.goroutines.IsPaused = false
		}
		e.stalls = Stalls{}
	}()
}

// SetOwnStalls delays what the caller's process receives. It causes no pauses.
func SetOwnStalls(stalls Stalls) { getExecution().stalls = stalls }
