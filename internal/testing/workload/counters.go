package workload

import (
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
)

// QueryLatencyLimit is the promised p99 of queries.
const QueryLatencyLimit = 150 * time.Millisecond

// Bucket i of a LatencyHistogram ends at firstBucketLimit * 2^(i/bucketsPerDoubling). The last also counts longer latencies.
const (
	firstBucketLimit   = 100 * time.Microsecond
	bucketsPerDoubling = 16
	bucketCount        = 20 * bucketsPerDoubling
)

// LatencyHistogram counts latencies for the progress output. The final report has exact percentiles.
type LatencyHistogram [bucketCount]int64

func (h *LatencyHistogram) addSample(latency time.Duration) {
	index := math.Ceil(bucketsPerDoubling * math.Log2(float64(max(latency, firstBucketLimit))/float64(firstBucketLimit)))
	h[min(int(index), bucketCount-1)]++
}

// FindPercentileSince returns a percentile of the samples that earlier lacks, rounded up by at most 4.5%, or 0 if there are none.
func (h *LatencyHistogram) FindPercentileSince(earlier *LatencyHistogram, percent int64) time.Duration {
	var sampleCount, cumulativeCount int64
	for i := range h {
		sampleCount += h[i] - earlier[i]
	}
	for i := range h {
		if cumulativeCount += h[i] - earlier[i]; cumulativeCount > 0 && 100*cumulativeCount >= percent*sampleCount {
			return time.Duration(float64(firstBucketLimit) * math.Exp2(float64(i)/bucketsPerDoubling))
		}
	}
	return 0
}

// Counters are running totals of the scheduled traffic.
type Counters struct {
	Queries, Edits, PermissionChanges int64
	Stale, Refused, Failed            int64
	// SlowQueries took longer than QueryLatencyLimit from their scheduled time.
	SlowQueries    int64
	QueryLatencies LatencyHistogram
	// SendDelays has the time from each query's scheduled time until the generator began it.
	SendDelays LatencyHistogram
	// ClockUncertainties has, for each move of a query to another generator's clock, by how much its interval has grown.
	ClockUncertainties LatencyHistogram
}

func (c *Counters) addCounters(other *Counters) {
	c.Queries, c.Edits, c.PermissionChanges = c.Queries+other.Queries, c.Edits+other.Edits, c.PermissionChanges+other.PermissionChanges
	c.Stale, c.Refused, c.Failed, c.SlowQueries = c.Stale+other.Stale, c.Refused+other.Refused, c.Failed+other.Failed, c.SlowQueries+other.SlowQueries
	for i := range bucketCount {
		c.QueryLatencies[i] += other.QueryLatencies[i]
		c.SendDelays[i] += other.SendDelays[i]
		c.ClockUncertainties[i] += other.ClockUncertainties[i]
	}
}

// ListCounters returns the totals so far of this generator, and then of each follower unless one has failed.
func (w *Workload) ListCounters() []Counters {
	others := notifyFollowers[Counters](&w.followers, "GetCounters", Empty{})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return append([]Counters{w.counters}, others...)
}

// GetCounters returns the totals so far of all generators.
func (w *Workload) GetCounters() (total Counters) {
	for _, c := range w.ListCounters() {
		total.addCounters(&c)
	}
	return total
}

func (w *Workload) countSendDelay(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counters.SendDelays.addSample(delay)
}

// countCall adds a completed call to *total, a field of w.counters, if it was scheduled.
func (w *Workload) countCall(total *int64, call *history.Call, isStale bool) {
	if call.Scheduled == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*total++
	w.addSampleLocked(total, call, isStale)
	if latency := call.End - call.Scheduled; total == &w.counters.Queries {
		if call.Outcome != history.OutcomeDropped {
			w.counters.QueryLatencies.addSample(latency)
		}
		if latency > QueryLatencyLimit {
			w.counters.SlowQueries++
		}
	}
	switch {
	case isStale:
		w.counters.Stale++
	case call.Outcome == history.OutcomeRefused:
		w.counters.Refused++
	case call.Outcome != history.OutcomeOK:
		w.counters.Failed++
	}
}
