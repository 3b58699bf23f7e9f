package balance

import (
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// InitialHedgeDelay is the hedge delay of a Class without samples.
	InitialHedgeDelay = 60 * time.Millisecond
	minHedgeDelay     = 5 * time.Millisecond
	maxHedgeDelay     = 250 * time.Millisecond
	// The delay rises with each hedge that loses and falls with each answer, so it settles where 1% of the requests
	// send a hedge in vain. A percentile of all latencies would instead rise with the share of slow servers.
	hedgeDelayIncrease = 1.1
	hedgeDelayDecrease = 0.999
	// initialDecrease applies until the first hedge has lost.
	initialDecrease = 0.98

	// Each sample moves the median by 1/medianStepDivisor of itself.
	medianStepDivisor = 32
	// minMedian keeps differences that no user notices from making a server slow.
	minMedian = time.Millisecond
)

// Class holds the latency estimates of requests of similar size, over all servers.
type Class struct {
	median, hedgeDelay atomic.Int64
	hasLostHedge       atomic.Bool
	parallel           atomic.Pointer[Class]
}

// GetParallelClass returns the Class of the requests of c that ask several servers at once for equal work. Its hedge delay counts from
// the first of their answers, and so includes neither the size of a request nor the caller's own stalls.
func (c *Class) GetParallelClass() *Class {
	if c.parallel.Load() == nil {
		c.parallel.CompareAndSwap(nil, &Class{})
	}
	return c.parallel.Load()
}

// RecordAnswer adds the latency of an answer, and returns the median before it.
func (c *Class) RecordAnswer(latency time.Duration) time.Duration {
	if c.hasLostHedge.Load() {
		c.decreaseHedgeDelay(hedgeDelayDecrease)
	} else {
		c.decreaseHedgeDelay(initialDecrease)
	}
	median := max(cmp.Or(time.Duration(c.median.Load()), latency), minMedian)
	c.median.Store(int64(median + time.Duration(cmp.Compare(latency, median))*median/medianStepDivisor))
	return median
}

// GetHedgeDelay returns how long a request waits for an answer before it is repeated on another.
// A slow server gets few requests, mostly to detect its recovery, so those are hedged early.
func (c *Class) GetHedgeDelay(isServerSlow bool) time.Duration {
	if median := time.Duration(c.median.Load()); median > 0 && isServerSlow {
		return min(median*3/2, c.getUsualHedgeDelay())
	}
	return c.getUsualHedgeDelay()
}

func (c *Class) getUsualHedgeDelay() time.Duration {
	return cmp.Or(time.Duration(c.hedgeDelay.Load()), InitialHedgeDelay)
}

// RecordSpareCapacity follows RecordAnswer if the server stalls at times and has idle cores, so that hedges pay. While all answers
// are such, the delay settles where 4% of the requests send a hedge that loses.
func (c *Class) RecordSpareCapacity() {
	c.decreaseHedgeDelay(hedgeDelayDecrease * hedgeDelayDecrease * hedgeDelayDecrease)
}

func (c *Class) decreaseHedgeDelay(factor float64) {
	c.hedgeDelay.Store(max(int64(factor*float64(c.getUsualHedgeDelay())), int64(minHedgeDelay)))
}

// RecordLostHedge records that a request was hedged after delay, and then answered by its first server.
// Simultaneous hedges have the same delay, so a stall of all servers counts once.
func (c *Class) RecordLostHedge(delay time.Duration) {
	c.hasLostHedge.Store(true)
	c.hedgeDelay.Store(int64(min(max(c.getUsualHedgeDelay(), time.Duration(hedgeDelayIncrease*float64(delay))), maxHedgeDelay)))
}

// QueryClasses separates searches by the length of their query: under 32 bytes, under 128, under 512, and longer.
// In a single Class, the hedges would repeat exactly the most expensive searches.
type QueryClasses [4]Class

// GetClass returns the class of query.
func (c *QueryClasses) GetClass(query string) *Class {
	return &c[min((bits.Len(uint(len(query)/32))+1)/2, len(c)-1)]
}

// IsLongQuery reports whether query is in one of the two upper classes, like a pasted paragraph.
func IsLongQuery(query string) bool { return len(query) >= 128 }
