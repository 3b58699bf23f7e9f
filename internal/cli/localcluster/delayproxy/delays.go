package delayproxy

import (
	"slices"
	"sync/atomic"
	"time"
)

// The last bucket also counts every longer delay.
const (
	bucketWidth = 10 * time.Microsecond
	bucketCount = 10_000
)

type delayHistogram [bucketCount]atomic.Int64

func (h *delayHistogram) addSample(delay time.Duration) {
	h[min(delay/bucketWidth, bucketCount-1)].Add(1)
}

// Delays describes how long the proxies held data, in one direction. On a busy machine that exceeds the configured delay.
// Percentiles are rounded up to 10 µs, and are at most 100 ms.
type Delays struct {
	// Count is the number of forwarded reads.
	Count int64         `json:"count"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
}

// TakeDelays returns the delays since the previous call.
func (n *Network) TakeDelays() (delays Delays) {
	cumulativeCounts := make([]int64, bucketCount)
	for i := range n.delays {
		delays.Count += n.delays[i].Swap(0)
		cumulativeCounts[i] = delays.Count
	}
	findPercentile := func(percent int64) time.Duration {
		index, _ := slices.BinarySearch(cumulativeCounts, (delays.Count*percent+99)/100)
		return time.Duration(index+1) * bucketWidth
	}
	if delays.Count > 0 {
		delays.P50, delays.P99 = findPercentile(50), findPercentile(99)
	}
	return delays
}
