package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	// DefaultStepCount finds the highest rate to within about 5%.
	DefaultStepCount = 5

	queryClientsPerCore = 16
	// The search for the highest rate begins at initialRateShare of the closed-loop rate, and moves
	// by rateFactor until one step has held and one has not.
	initialRateShare = 0.85
	rateFactor       = 1.2

	maxDegradedShare  = 0.001
	writeLatencyLimit = time.Second
)

// QueryOptions tunes RunQueries.
type QueryOptions struct {
	// StepCount is the number of open-loop measurements. The default is DefaultStepCount.
	StepCount int
	// FixedRate, if not 0, is the rate of every step, in queries a second.
	FixedRate int
}

// QueryStep is the measurement of one open-loop rate.
type QueryStep struct {
	// OfferedRate excludes second pages, which add about 3%, and probes.
	OfferedRate float64 `json:"offered_queries_per_second"`
	Held        bool    `json:"held"`
	Step
}

// QueryResult is the outcome of RunQueries.
type QueryResult struct {
	// HighestRate is the highest offered rate that held, or 0 if none did.
	HighestRate float64 `json:"highest_queries_per_second"`
	// SaturatedRate and CPURate describe Saturation. The CPU time includes the live edits.
	SaturatedRate float64     `json:"closed_loop_queries_per_second"`
	CPURate       float64     `json:"queries_per_cpu_second,omitempty"`
	MeanHitCount  float64     `json:"mean_hit_count"`
	Saturation    Step        `json:"closed_loop"`
	Steps         []QueryStep `json:"steps"`
	ServingResult
}

// RunQueries finds the highest open-loop query rate within the latency limit, with two current
// generations and the live load's edits and permission changes.
func RunQueries(ctx context.Context, config Config, options QueryOptions) (*QueryResult, error) {
	result := new(QueryResult)
	return result, runServing(ctx, config, &result.ServingResult, func(ctx context.Context, run *servingRun) error {
		if _, err := run.loadCorpus(ctx); err != nil {
			return err
		}
		if err := run.addGeneration(ctx); err != nil {
			return err
		}
		run.monitor.waitUntilIdle(ctx)
		if err := result.measureSaturation(ctx, run); err != nil {
			return err
		}
		return result.measureSteps(ctx, run, options)
	})
}

func (r *QueryResult) measureSaturation(ctx context.Context, run *servingRun) (err error) {
	traffic := workload.GetLiveTraffic(run.coreCount)
	traffic.QueriesPerSecond, traffic.QueryClientCount = 0, queryClientsPerCore*run.coreCount
	if _, err := run.measureStep(ctx, "Warming up", traffic, r.Profile.WarmUpDuration); err != nil {
		return err
	}
	if r.Saturation, err = run.measureStep(ctx, "Closed-loop queries", traffic, r.Profile.ServeDuration); err != nil {
		return err
	}
	queryCount := r.Saturation.Queries.Count
	if queryCount == 0 {
		return fmt.Errorf("no query succeeded in %s; %d requests were stale, refused or failed", r.Saturation.Duration, r.Saturation.DegradedCount)
	}
	r.SaturatedRate, r.CPURate = r.Saturation.getRate(queryCount), r.Saturation.getCPURate(queryCount)
	r.MeanHitCount = float64(r.Saturation.HitCount) / float64(queryCount)
	return nil
}

func (r *QueryResult) measureSteps(ctx context.Context, run *servingRun, options QueryOptions) error {
	traffic := workload.GetLiveTraffic(run.coreCount)
	for range cmp.Or(options.StepCount, DefaultStepCount) {
		traffic.QueriesPerSecond = cmp.Or(float64(options.FixedRate), chooseNextRate(r.Steps, initialRateShare*r.SaturatedRate))
		// The generator must not drop a query that could still meet the limit.
		traffic.MaxInFlight = max(2048, int(traffic.QueriesPerSecond*queryLatencyLimit.Seconds()))
		step, err := run.measureStep(ctx, fmt.Sprintf("%.0f queries a second", traffic.QueriesPerSecond), traffic, r.Profile.ServeDuration)
		if err != nil {
			return err
		}
		isHeld := meetsLimits(step.Measurement)
		r.Steps = append(r.Steps, QueryStep{traffic.QueriesPerSecond, isHeld, step})
		if isHeld {
			r.HighestRate = max(r.HighestRate, traffic.QueriesPerSecond)
		}
	}
	return nil
}

// meetsLimits also bounds the writes, so that a system gains nothing by starving them.
func meetsLimits(m workload.Measurement) bool {
	return m.Queries.Count > 0 && m.Queries.P99 <= queryLatencyLimit && m.GetDegradedShare() <= maxDegradedShare &&
		max(m.Edits.P99, m.PermissionChanges.P99) <= writeLatencyLimit
}

// chooseNextRate bisects between the highest rate that held and the lowest that did not.
func chooseNextRate(steps []QueryStep, initialRate float64) float64 {
	highestHeld, lowestBroken := 0.0, math.Inf(1)
	for _, step := range steps {
		if step.Held {
			highestHeld = max(highestHeld, step.OfferedRate)
		} else {
			lowestBroken = min(lowestBroken, step.OfferedRate)
		}
	}
	switch {
	case len(steps) == 0:
		return initialRate
	case math.IsInf(lowestBroken, 1):
		return highestHeld * rateFactor
	case highestHeld == 0:
		return lowestBroken / math.Pow(rateFactor, float64(len(steps)))
	default:
		return math.Sqrt(highestHeld * lowestBroken)
	}
}

// WriteText writes the result as tables. The rates come last.
func (r *QueryResult) WriteText(w io.Writer) error {
	formatStep := func(offered string, s Step, verdict string) string {
		return fmt.Sprintf("%s\t%.0f\t%s\t%s\t%s\t%.2f%%\t%s\t%s\n", offered, s.getRate(s.Queries.Count), formatDuration(s.Queries.P50),
			formatDuration(s.Queries.P99), formatDuration(s.Edits.P99), 100*s.GetDegradedShare(), s.formatBusyCores(), verdict)
	}
	text := "Offered/s\tAnswered/s\tp50\tp99\tEdit p99\tDegraded\t" + busyCoreHeadings + "\tLimits\n" + formatStep("closed loop", r.Saturation, "")
	for _, step := range r.Steps {
		text += formatStep(fmt.Sprintf("%.0f", step.OfferedRate), step.Step, map[bool]string{true: "held", false: "broken"}[step.Held])
	}
	return r.writeText(w, text+fmt.Sprintf("\nClosed loop: %.0f queries a second, %.0f per CPU-second, %.2f hits each\nHighest rate at p99 %s: %.0f queries a second\n",
		r.SaturatedRate, r.CPURate, r.MeanHitCount, queryLatencyLimit, r.HighestRate))
}
