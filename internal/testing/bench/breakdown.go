package bench

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	windowDuration = 10 * time.Second
	// A machine has finished a transfer when its files have finishedShare of their final size.
	finishedShare = 0.99
	// The generators limit a window if they begin 1% of its queries later than a sixth of the latency limit, or one has hardly a core left.
	maxGeneratorDelay     = queryLatencyLimit / 6
	minGeneratorIdleCores = 0.5
)

// Breakdown says where the time of a run went. Its times are on the clock of the history.
type Breakdown struct {
	Periods   []*Period  `json:"periods"`
	Transfers []Transfer `json:"transfers,omitempty"`
	Windows   []Window   `json:"windows,omitempty"`
	// ClockUncertainty is by how much the checker widened the queries that followers sent to the largest organization.
	ClockUncertainty history.Latency `json:"clock_uncertainty,omitzero"`
	Warnings         []Warning       `json:"warnings,omitempty"`
}

// Period is the load, one operation of a script, or one phase of a job.
type Period struct {
	Name             string             `json:"name"`
	Start            history.Time       `json:"start_ns"`
	End              history.Time       `json:"end_ns"`
	TrafficCoreCount int                `json:"traffic_cores"`
	Figures          history.Figures    `json:"figures"`
	ProfiledQueries  []tail.ClassReport `json:"profiled_queries,omitempty"`
	Machines         MachinePhase       `json:"machines"`
}

// Transfer is a load or a build, in which every machine of the cluster writes files.
type Transfer struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	// Finishes is sorted by time.
	Finishes []MachineFinish `json:"finishes"`
	// Machines covers the time until 90% had finished.
	Machines MachinePhase `json:"machines"`
}

// MachineFinish describes one machine from the start of a transfer until it had finished.
type MachineFinish struct {
	MachineFigures
	Duration time.Duration `json:"duration_ns"`
	// AddedBytes is the growth of its texts and indexes.
	AddedBytes int64 `json:"added_bytes"`
}

// findFinish returns the time by which percent of the machines had finished.
func (t *Transfer) findFinish(percent int) time.Duration {
	return t.Finishes[(len(t.Finishes)*percent+99)/100-1].Duration
}

// measureFinish follows the category of files, among those that start with categoryPrefix, that grew most in [start, end].
func measureFinish(samples []recordedSample, categoryPrefix string, start, end history.Time) (finish MachineFinish, isFound bool) {
	findIndex := func(time history.Time) int {
		index, _ := slices.BinarySearchFunc(samples, time, func(s recordedSample, time history.Time) int { return cmp.Compare(s.RunTime, time) })
		return min(index, len(samples)-1)
	}
	if len(samples) == 0 {
		return finish, false
	}
	selected := samples[max(0, findIndex(start)-1) : findIndex(end)+1]
	first, last := selected[0].FileBytes, selected[len(selected)-1].FileBytes
	var category string
	for name, size := range last {
		if strings.HasPrefix(name, categoryPrefix) && size-first[name] > last[category]-first[category] {
			category = name
		}
		if name == "texts" || strings.HasPrefix(name, "generation ") {
			finish.AddedBytes += max(0, size-first[name])
		}
	}
	if category == "" {
		return finish, false
	}
	index := slices.IndexFunc(selected, func(s recordedSample) bool {
		return float64(s.FileBytes[category]) >= finishedShare*float64(last[category])
	})
	finish.MachineFigures, _ = computeFigures(selected, selectPeriod(0, selected[index].RunTime))
	finish.Name, finish.Duration = selected[index].Machine, max(0, selected[index].RunTime-start)
	return finish, true
}

// Window is 10 s of the traffic.
type Window struct {
	Start history.Time `json:"start_ns"`
	End   history.Time `json:"end_ns"`
	// Period is the last one that had begun by the middle of the window.
	Period  string          `json:"period"`
	Figures history.Figures `json:"figures"`
	// GeneratorDelay is the p99 of the time until a query's generator began it.
	GeneratorDelay time.Duration `json:"generator_delay_p99_ns"`
	// QueryCounts has each generator's queries. Those of a late one go to the others.
	QueryCounts []int64 `json:"query_counts"`
	// GeneratorP99 is that of the worst generator's queries.
	GeneratorP99 time.Duration `json:"generator_query_p99_ns"`
	// MedianGeneratorP99 is far below GeneratorP99 if one generator is slow.
	MedianGeneratorP99 time.Duration `json:"median_generator_query_p99_ns"`
	// GeneratorIdleCores is the least of any generator, or nil without their monitors.
	GeneratorIdleCores *float64 `json:"generator_idle_cores"`
}

func (w *Window) isLimitedByGenerator() bool {
	return w.GeneratorDelay > maxGeneratorDelay || w.GeneratorIdleCores != nil && *w.GeneratorIdleCores < minGeneratorIdleCores
}

// counterSample has the counters of each generator.
type counterSample struct {
	time       history.Time
	generators []workload.Counters
}

// newWindow has no queries if the generators had none between first and last.
func newWindow(first, last counterSample) (window Window, hasQueries bool) {
	window = Window{Start: first.time, End: last.time}
	var p99s []time.Duration
	var queryCounts []int64
	var delays workload.LatencyHistogram
	for i := range min(len(first.generators), len(last.generators)) {
		before, after := &first.generators[i], &last.generators[i]
		for bucket := range delays {
			delays[bucket] += after.SendDelays[bucket] - before.SendDelays[bucket]
		}
		p99s, queryCounts = append(p99s, after.QueryLatencies.FindPercentileSince(&before.QueryLatencies, 99)), append(queryCounts, after.Queries-before.Queries)
	}
	window.GeneratorDelay, window.QueryCounts = delays.FindPercentileSince(new(workload.LatencyHistogram), 99), queryCounts
	summary := history.SummarizeDurations(p99s)
	window.MedianGeneratorP99, window.GeneratorP99 = summary.P50, summary.Max
	return window, summary.Max > 0
}

func (b *Breakdown) summarizeTraffic(report *history.Report) {
	for _, period := range b.Periods {
		period.Figures = report.SummarizePeriod(period.Start, period.End)
	}
	for i := range b.Windows {
		b.Windows[i].Figures = report.SummarizePeriod(b.Windows[i].Start, b.Windows[i].End)
	}
}
