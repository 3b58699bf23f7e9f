package workload

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// Measurement describes the scheduled requests of one call of MeasureTraffic.
type Measurement struct {
	// Duration includes the wait for the last requests.
	Duration time.Duration `json:"duration_ns"`
	// The latencies run from the scheduled time, and cover fresh answers and acknowledged writes.
	Queries           history.Latency `json:"queries"`
	Edits             history.Latency `json:"edits"`
	PermissionChanges history.Latency `json:"permission_changes"`
	// DegradedCount counts the other requests: stale, refused, failed or dropped.
	DegradedCount int `json:"degraded_count"`
	// HitCount is the total of all answers.
	HitCount int64 `json:"hit_count"`
}

// GetDegradedShare returns the share of requests that were stale, refused, failed or dropped.
func (m Measurement) GetDegradedShare() float64 {
	return float64(m.DegradedCount) / float64(max(m.Queries.Count+m.Edits.Count+m.PermissionChanges.Count+m.DegradedCount, 1))
}

type sampleSet struct {
	// latencies is keyed by the field of Workload.counters that counts the kind of request.
	latencies     map[*int64][]time.Duration
	degradedCount int
}

func (w *Workload) addSampleLocked(total *int64, call *history.Call, isStale bool) {
	switch {
	case w.samples == nil:
	case isStale || call.Outcome != history.OutcomeOK:
		w.samples.degradedCount++
	default:
		w.samples.latencies[total] = append(w.samples.latencies[total], call.End-call.Scheduled)
	}
}

func (w *Workload) setSamples(samples *sampleSet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = samples
}

// MeasureTraffic runs traffic for duration and waits for its requests. Like StartTraffic, it must
// not overlap other traffic.
func (w *Workload) MeasureTraffic(ctx context.Context, traffic Traffic, duration time.Duration) (Measurement, error) {
	samples := &sampleSet{latencies: map[*int64][]time.Duration{}}
	w.setSamples(samples)
	start, startHitCount := time.Now(), w.hitCount.Load()
	stop := w.StartTraffic(traffic)
	err := ctxtime.Sleep(ctx, duration)
	stop()
	w.setSamples(nil)
	return Measurement{
		Duration:          time.Since(start),
		Queries:           history.SummarizeDurations(samples.latencies[&w.counters.Queries]),
		Edits:             history.SummarizeDurations(samples.latencies[&w.counters.Edits]),
		PermissionChanges: history.SummarizeDurations(samples.latencies[&w.counters.PermissionChanges]),
		DegradedCount:     samples.degradedCount,
		HitCount:          w.hitCount.Load() - startHitCount,
	}, err
}
